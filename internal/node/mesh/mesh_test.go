package mesh

import (
	"context"
	"net"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/lab/await"
)

// peer is one of two meshes, 1 and 2, on loopback.
type peer struct {
	*Mesh
	listener net.Listener
	got      chan string
	gone     atomic.Bool
	life     context.Context
	kill     context.CancelFunc
}

func pair(t *testing.T) (peers [2]*peer) {
	for i := range peers {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		p := &peer{listener: listener, got: make(chan string, 1000)}
		p.life, p.kill = context.WithCancel(t.Context())
		p.Mesh = New(Config{
			Dial: func(ctx context.Context, to uint32) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, "tcp", peers[to-1].listener.Addr().String())
			},
			Deliver: func(_ uint32, _ Kind, body []byte) { p.got <- string(body) },
			Gone:    func(uint32) { p.gone.Store(true) },
		})
		peers[i] = p
	}
	for i, p := range peers {
		other := uint32(2 - i)
		p.SetPeers([]uint32{other})
		context.AfterFunc(p.life, func() { _ = p.listener.Close(); p.SetPeers(nil) })
		go p.accept(other)
	}
	return peers
}

func (p *peer) accept(from uint32) {
	for conn, err := p.listener.Accept(); err == nil; conn, err = p.listener.Accept() {
		context.AfterFunc(p.life, func() { _ = conn.Close() })
		go func() { _ = p.Serve(from, conn) }()
	}
}

func TestMessagesKeepTheirOrderAndADeathIsNoticed(t *testing.T) {
	peers := pair(t)
	a, b := peers[0], peers[1]
	await.Until(t, "alive both ways", func() bool { return a.Alive(2) && b.Alive(1) })
	for i := range 1000 {
		a.Send(2, 1, []byte("n"), []byte(strconv.Itoa(i)))
	}
	for i := range 1000 {
		if got := <-b.got; got != "n"+strconv.Itoa(i) {
			t.Fatalf("message %d is %q", i, got)
		}
	}
	epoch := a.Epoch(2)
	if a.gone.Load() {
		t.Fatal("a living peer was called gone")
	}
	b.kill()
	await.Until(t, "the death is noticed", func() bool { return a.gone.Load() && !a.Alive(2) && a.Epoch(2) != epoch })
}

func TestTheRoundTripGrowsWhileNoAnswerComes(t *testing.T) {
	peers := pair(t)
	a, b := peers[0], peers[1]
	if _, known := a.RoundTrip(3); known {
		t.Error("an unknown peer has a round trip")
	}
	await.Until(t, "a short round trip", func() bool {
		trip, known := a.RoundTrip(2)
		return known && trip < timing.Ping && a.Silence(2) < timing.Ping
	})
	for range cap(b.got) + 1 { // nobody takes these, so b stops reading
		a.Send(2, 1)
	}
	await.Until(t, "a long one", func() bool {
		trip, _ := a.RoundTrip(2)
		return trip > 2*timing.Ping
	})
	<-b.got
}

func TestAnOverflowChangesTheEpochAtBothEnds(t *testing.T) {
	peers := pair(t)
	a, b := peers[0], peers[1]
	await.Until(t, "alive both ways", func() bool { return a.Alive(2) && b.Alive(1) })
	sender, receiver := a.Epoch(2), b.Epoch(1)
	a.Send(2, 1, make([]byte, maxQueued))
	if a.Epoch(2) == sender {
		t.Error("a message was dropped, and the sender's epoch is the same")
	}
	await.Until(t, "the receiver's epoch changes, and messages pass again", func() bool {
		a.Send(2, 1)
		return b.Epoch(1) != receiver && len(b.got) > 0
	})
}

func TestNothingIsDeliveredFromAConnectionThatWasReplaced(t *testing.T) {
	got := make(chan string, 3)
	m := New(Config{
		Dial:    func(context.Context, uint32) (net.Conn, error) { return nil, net.ErrClosed },
		Deliver: func(_ uint32, _ Kind, body []byte) { got <- string(body) },
	})
	m.SetPeers([]uint32{2})
	defer m.SetPeers(nil)
	ended := make(chan error, 2)
	connect := func() net.Conn {
		near, far := net.Pipe()
		t.Cleanup(func() { near.Close() })
		go func() { ended <- m.Serve(2, far) }()
		return near
	}
	send := func(conn net.Conn, letter byte) {
		if _, err := conn.Write([]byte{2, 0, 0, 0, 1, letter}); err != nil {
			t.Fatal(err)
		}
	}
	old := connect()
	send(old, 'a')
	first := <-got
	send(connect(), 'c')
	second := <-got
	send(old, 'b')
	if err := <-ended; err == nil || first+second != "ac" || len(got) > 0 {
		t.Errorf("got %s%s, and %d more", first, second, len(got))
	}
}

// A leader refuses the reports that seem too old, so it would refuse all of that peer's.
func TestAFormerProcessesClockIsNotTakenForAPeers(t *testing.T) {
	m := New(Config{Dial: func(context.Context, uint32) (net.Conn, error) { return nil, net.ErrClosed }, Deliver: func(uint32, Kind, []byte) {}})
	m.SetPeers([]uint32{2})
	defer m.SetPeers(nil)
	connect := func() (tell func(upFor time.Duration)) {
		near, far := net.Pipe()
		t.Cleanup(func() { near.Close() })
		go func() {
			_ = m.Serve(2, far)
			far.Close()
		}()
		return func(upFor time.Duration) {
			for range 2 { // it takes the second, or hangs up, only once it has handled the first
				_, _ = near.Write(append([]byte{1 + clocksBytes, 0, 0, 0, 0}, appendClocks(upFor, time.Now())...))
			}
		}
	}
	former := connect()
	former(100 * time.Hour)
	connect()(time.Second)
	former(100 * time.Hour)
	if age := m.cfg.Process.Now() - m.OwnTime(2, time.Second); age > time.Hour {
		t.Errorf("what the peer has just dated seems %v old", age)
	}
}

func TestAPeerIsAliveWhileOneLongMessageArrives(t *testing.T) {
	m := New(Config{Dial: func(context.Context, uint32) (net.Conn, error) { return nil, net.ErrClosed }})
	m.SetPeers([]uint32{2})
	defer m.SetPeers(nil)
	near, far := net.Pipe()
	defer near.Close()
	go func() { _ = m.Serve(2, far) }()
	send := func(b ...byte) {
		if _, err := near.Write(b); err != nil {
			t.Fatal(err)
		}
	}
	send(2, 0, 0, 0, 0, pingHeard)
	send(0, 0, 1, 0, 1)
	await.Until(t, "silence", func() bool { return !m.Alive(2) })
	await.Until(t, "a sign of life", func() bool { send(0); return m.Alive(2) })
}
