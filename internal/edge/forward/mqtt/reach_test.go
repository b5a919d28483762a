package mqtt

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/eclipse/paho.golang/packets"
)

// countLogins starts a broker that takes every login.
func countLogins(t *testing.T) (*Broker, *atomic.Int32) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	logins := new(atomic.Int32)
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go func() {
				defer socket.Close()
				for p, err := packets.ReadPacket(socket); err == nil && p.Type == packets.CONNECT; p, err = packets.ReadPacket(socket) {
					logins.Add(1)
					_, _ = (&packets.Connack{Properties: &packets.Properties{}}).WriteTo(socket)
				}
			}()
		}
	}()
	b, err := New(Config{URL: "mqtt://" + listener.Addr().String(), Application: "a"})
	if err != nil {
		t.Fatal(err)
	}
	return b, logins
}

func TestALookMakesNoLoginBesideTheForwardersOnlySession(t *testing.T) {
	b, logins := countLogins(t)
	if err := b.Reach(t.Context()); err != nil || logins.Load() != 1 {
		t.Fatalf("with no session, it made %d logins: %v", logins.Load(), err)
	}
	probe, err := b.open(t.Context(), randomClientID(), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer probe.close()
	if err := b.Reach(t.Context()); err != nil || logins.Load() != 2 || !b.SoleLogin() {
		t.Errorf("%d logins, and the standbys are warned: %t: %v", logins.Load(), b.SoleLogin(), err)
	}
}
