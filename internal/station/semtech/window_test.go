package semtech

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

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

// saturate sends all that the window allows. It returns the share of the time for which the server was busy, and its longest queue.
func (p *modelPath) saturate(length time.Duration) (busy float64, longest int) {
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
			takenAt := p.now.Add(p.each)
			if len(p.queue) > 0 {
				takenAt = p.queue[len(p.queue)-1].Add(p.each)
			}
			p.queue, p.unanswered = append(p.queue, takenAt), append(p.unanswered, modelFlight{p.enter(p.now), p.now, takenAt.Add(p.roundTrip)})
			longest = max(longest, len(p.queue))
		}
	}
	return float64(p.sent-before) * float64(p.each) / float64(length), longest
}

func TestTheWindowKeepsAServerBusyAtAnyDistanceAndFitsItsBuffer(t *testing.T) {
	t.Parallel()
	const defaultBuffer = 92
	for seed := range uint64(12) {
		r := rand.New(rand.NewPCG(seed, 0))
		p := &modelPath{now: time.Unix(1e9, 0), each: time.Second / time.Duration(500+r.IntN(25_000))}
		trips := []time.Duration{time.Duration(r.IntN(2000)) * time.Microsecond, time.Duration(5+r.IntN(45)) * time.Millisecond}
		if seed%2 == 0 {
			slices.Reverse(trips)
		}
		for _, p.roundTrip = range trips {
			_, settling := p.saturate(2*epoch + 3*time.Second)
			busy, settled := p.saturate(time.Second)
			if longest := max(settling, settled); busy < 0.9 || longest > defaultBuffer {
				t.Errorf("seed %d: a server that is %v away and takes %v was busy for %.2f of the time, with up to %d waiting", seed, p.roundTrip, p.each, busy, longest)
			}
			p.pass(p.sent)
			p.now, p.unanswered = p.now.Add(time.Second), nil // the next begins with a burst, and with what has been learned
		}
	}
}
