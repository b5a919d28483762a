//go:build !linux

package dial

import "syscall"

// sharePort does nothing, since SO_REUSEADDR means something else on other systems.
func sharePort(_, _ string, _ syscall.RawConn) error { return nil }
