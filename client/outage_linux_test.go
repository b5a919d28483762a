//go:build integration

package client

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"fernmoor.example/reweave/api"
)

// powerCut is a listener whose first connection vanishes in mid-handshake, with
// no word to the other end. That needs root.
type powerCut struct {
	net.Listener
	t   *testing.T
	cut bool
}

func (p *powerCut) Accept() (net.Conn, error) {
	if !p.cut {
		p.cut = true
		conn := must(p.Listener.Accept()).(*net.TCPConn)
		must(conn.Read(make([]byte, 1<<16)))
		time.Sleep(300 * time.Millisecond) // for a delayed acknowledgement
		check(p.t, must(conn.SyscallConn()).Control(func(fd uintptr) {
			check(p.t, unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_REPAIR, 1))
		}))
		conn.Close()
	}
	return p.Listener.Accept()
}

// The test counts nothing in time but this: TCP's default first probe comes after 15 s.
func TestAStationFindsANodeThatLostPowerInMidHandshake(t *testing.T) {
	node := newFakeNode(t)
	node.Listener = &powerCut{Listener: node.Listener, t: t}
	node.serveStations(Framed, func(*api.ReportBatch) *api.Receipt { return nil })
	ready := make(chan struct{}, 1)
	s := must(NewStation(credentialFor("station:00800000a0001234", node), StationOptions{OnConnection: func(_ string, err error) {
		if err == nil {
			ready <- struct{}{}
		}
	}}))
	defer s.Close()
	began := time.Now()
	select {
	case <-ready:
		t.Log("connected after", time.Since(began))
	case <-time.After(10 * time.Second):
		t.Error("the station still waits for a handshake that the node has forgotten")
	}
}
