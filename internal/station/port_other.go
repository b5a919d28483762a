//go:build !linux

package station

import (
	"context"
	"errors"
	"net"
)

func askForDrops(*net.UDPConn) error { return errors.ErrUnsupported }

func dropsIn([]byte) (total uint32, told bool) { return 0, false }

func listenBeside(context.Context, *net.UDPConn) (*net.UDPConn, error) {
	return nil, errors.ErrUnsupported
}
