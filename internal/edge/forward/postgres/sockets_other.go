//go:build !linux

package postgres

import (
	"errors"
	"syscall"
)

func checkPeer(syscall.Conn, string) error {
	return errors.New("requirepeer can be heeded only on Linux")
}

// setUserTimeout does nothing, as in libpq on systems that lack the option.
func setUserTimeout(syscall.Conn, int) error { return nil }
