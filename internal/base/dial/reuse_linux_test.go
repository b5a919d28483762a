package dial

import (
	"net"
	"testing"
	"time"
)

// The kernel picks a stopped node's port only by chance, so the test names it.
func TestANodeCanListenOnAPortThatAConnectionHasTaken(t *testing.T) {
	listen := func(t *testing.T, address string) net.Listener {
		l, err := net.Listen("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = l.Close() })
		return l
	}
	const anyPort = "127.0.0.77:0" // an address that no other test's connections have
	for name, toItself := range map[string]bool{"one that met itself": true, "one to another node": false} {
		t.Run(name, func(t *testing.T) {
			stopped, dialled := listen(t, anyPort), listen(t, anyPort)
			if _ = stopped.Close(); toItself {
				dialled = stopped
			}
			conn, _, err := Overlapping(t.Context(), &net.Dialer{LocalAddr: stopped.Addr()}, dialled.Addr().String(), time.Hour)
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			if toItself {
				_ = conn.Close() // as package net does, if the kernel chose the port
			}
			listen(t, stopped.Addr().String())
		})
	}
}
