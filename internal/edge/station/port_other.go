//go:build !linux

package station

import (
	"context"
	"errors"
	"net"
)

func askForDrops(*net.UDPConn) error { return errors.ErrUnsupported }

func askForStamps(*net.UDPConn) error { return errors.ErrUnsupported }

func envelopeOf([]byte) envelope { return envelope{} }

func listenBeside(context.Context, *net.UDPConn) (*net.UDPConn, error) {
	return nil, errors.ErrUnsupported
}
