package station

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// askForDrops has each datagram come with the number that the socket has had no room for so far.
func askForDrops(socket *net.UDPConn) error { return turnOn(socket, unix.SO_RXQ_OVFL) }

// dropsIn reads that number from a datagram's control message. There is none until the first drop.
func dropsIn(control []byte) (total uint32, told bool) {
	if len(control) < unix.CmsgLen(4) {
		return 0, false
	}
	header, data, _, err := unix.ParseOneSocketControlMessage(control)
	if err != nil || header.Level != unix.SOL_SOCKET || header.Type != unix.SO_RXQ_OVFL {
		return 0, false
	}
	return binary.NativeEndian.Uint32(data), true
}

// listenBeside opens another socket at the same address. Linux lets the first allow that after it has been bound.
func listenBeside(ctx context.Context, first *net.UDPConn) (*net.UDPConn, error) {
	if err := turnOn(first, unix.SO_REUSEPORT); err != nil {
		return nil, err
	}
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error { return turnOnRaw(raw, unix.SO_REUSEPORT) }}
	next, err := config.ListenPacket(ctx, "udp", first.LocalAddr().String())
	if err != nil {
		return nil, err
	}
	return next.(*net.UDPConn), nil
}

func turnOn(socket *net.UDPConn, option int) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	return turnOnRaw(raw, option)
}

func turnOnRaw(raw syscall.RawConn, option int) (err error) {
	failed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, option, 1) })
	return errors.Join(failed, err)
}
