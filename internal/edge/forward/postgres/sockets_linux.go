package postgres

import (
	"cmp"
	"fmt"
	"os/user"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// checkPeer keeps the password and the readings from another user's program that has taken the socket's place.
func checkPeer(conn syscall.Conn, name string) error {
	return control(conn, func(fd int) error {
		peer, err := unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED)
		if err != nil {
			return err
		}
		owner, err := user.LookupId(strconv.Itoa(int(peer.Uid)))
		if err == nil && owner.Username != name {
			err = fmt.Errorf("requirepeer names %s, but the socket is served by %s", name, owner.Username)
		}
		return err
	})
}

func setUserTimeout(conn syscall.Conn, ms int) error {
	return control(conn, func(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, ms) })
}

func control(conn syscall.Conn, use func(fd int) error) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { err = use(int(fd)) })
	return cmp.Or(closed, err)
}
