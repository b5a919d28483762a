package server

import (
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/server/mesh"
)

func TestOnlyStationsWaitForANodeToMuster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mustered := make(chan struct{})
		limiter := newHandshakeLimiter(mustered)
		passes := func(protocol string) (passed bool) {
			near, far := net.Pipe()
			defer near.Close()
			go func() {
				_ = tls.Client(far, &tls.Config{ServerName: "node", NextProtos: []string{protocol}}).Handshake()
				_ = far.Close()
			}()
			_ = tls.Server(near, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
				_, err := limiter.pass(hello)
				passed = err == nil
				return nil, net.ErrClosed
			}}).HandshakeContext(t.Context())
			return passed
		}
		if !passes(mesh.Protocol) || !passes("h2") || passes(api.StationProtocol) {
			t.Error("a node that is starting must let in all but stations")
		}
		time.AfterFunc(time.Second/2, func() { close(mustered) })
		if !passes(api.StationProtocol) {
			t.Error("a station that waited was not let in")
		}
	})
}
