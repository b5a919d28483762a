//go:build !linux

package spool

// ThisBoot is known only on Linux.
func ThisBoot() Boot { return Boot{} }
