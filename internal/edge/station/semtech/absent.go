package semtech

import (
	"context"
	"errors"
	"net"
	"os"
	"time"
)

// CheckPresent returns an error if there is proof that no server is at host:port: the name has no address, or
// the network refuses a gateway's empty datagram at each. Silence proves nothing, since The Things Stack
// answers only the gateways that are registered with it.
func CheckPresent(ctx context.Context, address string, gateway uint64) error {
	const refusedWithin = 500 * time.Millisecond
	all, err := resolve(ctx, address)
	for _, to := range all {
		var conn *net.UDPConn
		if conn, err = net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(to)); err != nil { // only a connected socket is told of a refusal
			continue
		}
		if _, err = conn.Write(probe(gateway).Bytes()); err == nil {
			_ = conn.SetReadDeadline(time.Now().Add(refusedWithin)) // fails only if closed
			_, err = conn.Read(make([]byte, MaxDatagram))
		}
		if conn.Close(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			return nil
		}
	}
	return err
}
