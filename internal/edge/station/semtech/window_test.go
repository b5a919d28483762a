package semtech

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const defaultBuffer = 92 // datagrams

// modelPath leads to a server that takes one datagram at a time.
type modelPath struct {
	window
	now             time.Time
	roundTrip, each time.Duration
	queue           []time.Time // when the server will have taken each datagram in its buffer
	unanswered      []modelFlight
}

type modelFlight struct {
	number           uint64
	sentAt, answerAt time.Time
}

// saturate sends all that the window allows. It returns the share of the time for which the server was busy, and what its buffer lost.
func (p *modelPath) saturate(length time.Duration) (busy float64, lost int) {
	before := p.sent
	for end := p.now.Add(length); p.now.Before(end); p.now = p.now.Add(250 * time.Microsecond) {
		for ; len(p.unanswered) > 0 && !p.unanswered[0].answerAt.After(p.now); p.unanswered = p.unanswered[1:] {
			p.measure(p.unanswered[0].sentAt, p.now)
			p.pass(p.unanswered[0].number)
		}
		for len(p.queue) > 0 && !p.queue[0].After(p.now) {
			p.queue = p.queue[1:]
		}
		for p.hasRoom(p.now) {
			if len(p.queue) == defaultBuffer {
				p.enter(p.now)
				lost++
				continue
			}
			takenAt := p.now.Add(p.each)
			if len(p.queue) > 0 {
				takenAt = p.queue[len(p.queue)-1].Add(p.each)
			}
			p.queue, p.unanswered = append(p.queue, takenAt), append(p.unanswered, modelFlight{p.enter(p.now), p.now, takenAt.Add(p.roundTrip)})
		}
	}
	return float64(int(p.sent-before)-lost) * float64(p.each) / float64(length), lost
}

func TestTheWindowKeepsAServerBusyAtAnyDistanceAndFitsItsBuffer(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		r := rand.New(rand.NewPCG(seed, 0))
		p := &modelPath{window: window{mayWiden: true}, now: time.Unix(1e9, 0), each: time.Second / time.Duration(500+r.IntN(25_000))}
		trips := []time.Duration{time.Duration(r.IntN(2000)) * time.Microsecond, time.Duration(5+r.IntN(45)) * time.Millisecond}
		if seed%2 == 0 {
			slices.Reverse(trips)
		}
		for _, p.roundTrip = range trips {
			_, settling := p.saturate(2*epoch + 3*time.Second)
			busy, settled := p.saturate(time.Second)
			if lost := settling + settled; busy < 0.9 || lost > 0 {
				t.Errorf("seed %d: a server that is %v away and takes %v was busy for %.2f of the time, and lost %d", seed, p.roundTrip, p.each, busy, lost)
			}
			p.pass(p.sent)
			p.now, p.unanswered = p.now.Add(time.Second), nil // the next begins with a burst, and with what has been learned
		}
	}
}

// slowedServer is far away, and has just lost four fifths of its speed.
func slowedServer(w window) *modelPath {
	p := &modelPath{window: w, now: time.Unix(1e9, 0), roundTrip: 40 * time.Millisecond, each: time.Second / 5000}
	p.saturate(3 * time.Second)
	p.each *= 5
	return p
}

func TestTheWindowSoonFitsAServerThatHasSlowed(t *testing.T) {
	t.Parallel()
	p := slowedServer(window{mayWiden: true})
	p.saturate(time.Second)
	if takes := time.Duration(2*p.resends(p.now)) * p.each; takes > reviewEvery/2 {
		t.Errorf("one review's resends and their probes take the server %v", takes)
	}
	if busy, lost := p.saturate(2 * epoch); busy < 0.9 || lost > 0 {
		t.Errorf("after its first second, the server was busy for %.2f of the time, and lost %d", busy, lost)
	}
	p.each /= 5
	p.saturate(time.Second)
	if busy, lost := p.saturate(time.Second); busy < 0.9 || lost > 0 {
		t.Errorf("once it had recovered, it was busy for %.2f of the time, and lost %d", busy, lost)
	}
}

func TestByDefaultAServerThatSlowsLosesNothing(t *testing.T) {
	t.Parallel()
	if busy, lost := slowedServer(window{}).saturate(time.Second); busy < 0.9 || lost > 0 {
		t.Errorf("it was busy for %.2f of the time, and lost %d", busy, lost)
	}
}
