package mesh

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/lab/simulation/virtual"
)

// tap is a connection that keeps the kinds of the messages in each write.
type tap struct {
	net.Conn
	process loop.Process
	writes  [][]Kind
}

func (c *tap) Read([]byte) (int, error) {
	loop.Await(c.process, loop.NewBell())
	return 0, io.EOF
}

func (c *tap) Write(b []byte) (int, error) {
	var kinds []Kind
	afterProbe := false
	for rest := b; len(rest) > 0; rest = rest[4+binary.LittleEndian.Uint32(rest):] {
		if !afterProbe || !bytes.HasPrefix(rest[4:], []byte{0, clocks}) { // those are part of it
			kinds = append(kinds, Kind(rest[4]))
		}
		afterProbe = bytes.HasPrefix(rest[4:], []byte{0, probe})
	}
	c.writes = append(c.writes, kinds)
	return len(b), nil
}

// tapped returns a mesh with peer 2, and a function that lets time pass and returns the writes in it.
func tapped() (*Mesh, func(time.Duration) [][]Kind) {
	world := virtual.NewWorld(1)
	conn := &tap{process: world.NewProcess()}
	m := New(Config{Process: conn.process, Dial: func(context.Context, uint32) (net.Conn, error) { return conn, nil }})
	m.SetPeers([]uint32{2})
	return m, func(d time.Duration) [][]Kind {
		conn.writes = nil
		conn.process.Go(func() {}) // a process sees what was signalled from outside it only when it runs
		world.Run(d, func() bool { return false })
		return conn.writes
	}
}

const period = 80 * time.Millisecond

func TestPingsAndEnclosedMessagesShareThePulsesWrite(t *testing.T) {
	m, pass := tapped()
	pass(period)
	m.Seal(period, true)
	pass(period / 2)
	for range 10 {
		m.Enclose(2, Stray)
		m.Broadcast(Beacon, nil, false)
		m.Flush()
		if writes := pass(period / 2); len(writes) > 0 {
			t.Fatalf("between two pulses, it wrote %v", writes)
		}
		m.Seal(period, true)
		if writes := pass(period / 2); len(writes) != 1 || !slices.Equal(writes[0], []Kind{Stray, Beacon, 0, 0}) {
			t.Fatalf("a pulse wrote %v", writes)
		}
	}
}

func TestALatePulseCostsNoPingIfThePeerHasHadAnAnswer(t *testing.T) {
	m, pass := tapped()
	pass(period)
	for range 10 {
		m.Seal(timing.Ping, true)
		writes := pass(30 * time.Millisecond)
		m.Send(2, Reply)
		if writes = append(writes, pass(timing.Ping-20*time.Millisecond)...); len(writes) != 2 {
			t.Fatalf("from one pulse to the next, it wrote %v", writes)
		}
	}
	if writes := pass(21 * time.Millisecond); len(writes) != 1 {
		t.Errorf("when the pulse had stopped, and the answer was a ping's time old, it wrote %v", writes)
	}
}

func TestAnIdleNodeWritesToAPeerOnceForEachPing(t *testing.T) {
	m, pass := tapped()
	pass(timing.Ping + time.Millisecond) // so the link's own timer comes just before each pulse
	for range 10 {
		m.Seal(timing.Ping, false)
		writes := pass(timing.Ping / 2)
		m.Broadcast(Beacon, nil, false)
		m.Flush()
		if writes = append(writes, pass(timing.Ping/2)...); len(writes) != 1 || writes[0][0] != Beacon {
			t.Fatalf("from one pulse to the next, it wrote %v", writes)
		}
	}
	m.Broadcast(Beacon, nil, true)
	m.Flush()
	if writes := pass(time.Millisecond); len(writes) != 1 {
		t.Errorf("for an urgent beacon it wrote %v", writes)
	}
}

func TestANodeWithManyPeersProbesEachLessOftenButPingsItAsOften(t *testing.T) {
	m, pass := tapped()
	pass(period)
	links := map[uint32]*link{2: m.link(2)}
	for peer := range uint32(22) {
		links[peer+3] = &link{mesh: m}
	}
	m.links.Store(&links)
	m.link(2).window.quick = true
	writes := pass(15 * timing.Ping) // the silent peer is dialled again after 2 s
	if probes := len(slices.Concat(writes...)) - len(writes); len(writes) != 15 || probes != 5 {
		t.Errorf("in 1.5 s it sent %d pings and %d probes", len(writes), probes)
	}
}

func TestAnEnclosedMessageNeverWaitsLong(t *testing.T) {
	for name, c := range map[string]struct {
		patient bool
		then    func(*Mesh)
		within  time.Duration
	}{
		"the pulse is in a hurry": {false, func(*Mesh) {}, time.Millisecond},
		"another is queued":       {true, func(m *Mesh) { m.Queue(2, Reply) }, time.Millisecond},
		"it is hastened":          {true, func(m *Mesh) { m.Hasten(2) }, time.Millisecond},
		"the pulse has stopped":   {true, func(*Mesh) {}, timing.Ping},
	} {
		m, pass := tapped()
		pass(period)
		m.Seal(period, c.patient)
		pass(time.Millisecond)
		m.Enclose(2, Stray)
		c.then(m)
		m.Flush()
		if writes := pass(c.within); len(writes) != 1 || writes[0][0] != Stray {
			t.Errorf("%s: it wrote %v in %v", name, writes, c.within)
		}
	}
}

// The peer falls silent at each pulse between two pings, since at one of them the usual ping tells it in time.
func TestAPeerIsToldAtTheNextPulseThatItIsLost(t *testing.T) {
	const pulse = 10 * time.Millisecond
	for lastHeard := pulse; lastHeard <= timing.Ping; lastHeard += pulse {
		m, pass := tapped()
		pass(lastHeard)
		l := m.link(2)
		_, _ = arrivals{bytes.NewReader([]byte{0}), l}.Read(make([]byte, 1))
		var writes [][]Kind // since the pulse before, as the link's own timer may come first
		for range timing.Alive / pulse {
			if !l.toldHeard.Load() {
				t.Fatalf("last heard at %v, it was told after %v", lastHeard, l.since(&l.heard))
			}
			pass(0)
			writes = pass(pulse)
			m.Seal(pulse, true)
		}
		if writes = append(writes, pass(0)...); l.toldHeard.Load() || len(writes) != 1 {
			t.Errorf("last heard at %v, it has not been told after %v: %v", lastHeard, l.since(&l.heard), writes)
		}
	}
}
