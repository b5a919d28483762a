package client

import (
	"net"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/pki"
)

func TestSharedGatewaysTakeTurnsAtASilentNodeAndAllReachAnother(t *testing.T) {
	t.Parallel()
	const gateways = 3 * mostHandshakes
	silent, sound := newFakeNode(t), newFakeNode(t).serveStations(Framed, ackAll)
	var dialled journal[net.Conn]
	go func() {
		for conn, err := silent.Accept(); err == nil; conn, err = silent.Accept() {
			dialled.add(conn)
		}
	}()
	credential := must(authority.IssueFor(pki.Identity{Role: pki.Agent, Name: "all"}, []uint64{1}, []string{silent.address()}, time.Hour))
	start := func(servers ...string) *Station {
		s := must(NewStation(credential, StationOptions{Gateway: frame.EUI64(1), Servers: servers}))
		t.Cleanup(s.Close)
		return s
	}
	for range gateways {
		start(silent.address())
	}
	await.Until(t, "the first turns", func() bool { return len(dialled.all()) >= mostHandshakes })
	var others []*Station
	for range gateways {
		others = append(others, start(sound.address()))
	}
	for _, s := range others {
		check(t, s.WaitConnected(deadline(t)))
	}
	if n := len(dialled.all()); n >= gateways {
		t.Errorf("the silent node has been dialled %d times", n)
	}
}

func TestAStationStaysAwayForAsLongAsANodeAsks(t *testing.T) {
	const wait = 1500 * time.Millisecond // far more than it would by itself
	n := newFakeNode(t)
	s := must(NewStation(credentialFor("station:0000000000000001", n), StationOptions{}))
	defer s.Close()
	conn := must(n.Accept())
	must(conn.Read(make([]byte, 4096)))
	asked := time.Now()
	must(conn.Write(api.Busy(wait)))
	n.serveStations(Framed, func(*api.ReportBatch) *api.Receipt { return nil })
	check(t, s.WaitConnected(deadline(t)))
	if took := time.Since(asked); took < wait {
		t.Errorf("it was back after %v", took)
	}
}
