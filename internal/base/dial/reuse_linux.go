package dial

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// sharePort lets a node on this machine listen on whichever port the kernel gives a connection. That can be the
// very port of the stopped node that is being dialled: the socket then meets itself, and would hold it for a minute.
func sharePort(_, _ string, raw syscall.RawConn) error {
	var err error
	failed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEADDR, 1) })
	return errors.Join(failed, err)
}
