package station

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// askForDrops has each datagram come with the number that the socket has had no room for so far.
func askForDrops(socket *net.UDPConn) error { return turnOn(socket, unix.SO_RXQ_OVFL) }

// askForStamps has each come with the time of its arrival.
func askForStamps(socket *net.UDPConn) error { return turnOn(socket, unix.SO_TIMESTAMP) }

// envelopeOf reads both from a datagram's control messages.
func envelopeOf(control []byte) (e envelope) {
	for len(control) >= unix.CmsgLen(0) {
		header, data, rest, err := unix.ParseOneSocketControlMessage(control)
		switch control = rest; {
		case err != nil:
			return e
		case header.Level != unix.SOL_SOCKET:
		case header.Type == unix.SO_RXQ_OVFL && len(data) == 4:
			e.drops = binary.NativeEndian.Uint32(data)
		case header.Type == unix.SCM_TIMESTAMP && len(data) == 16:
			e.stamp = time.Unix(int64(binary.NativeEndian.Uint64(data)), 1000*int64(binary.NativeEndian.Uint64(data[8:])))
		case header.Type == unix.SCM_TIMESTAMP && len(data) == 8: // on 32 bits, where unsigned seconds last beyond 2038
			e.stamp = time.Unix(int64(binary.NativeEndian.Uint32(data)), 1000*int64(binary.NativeEndian.Uint32(data[4:])))
		}
	}
	return e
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
