package semtech

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// bottleneck is a thin uplink or a busy server. It takes one frame at a time, and loses those that its queue has no room for.
type bottleneck struct {
	perSecond, livePerSecond float64
	queue, senders           int
	roundTrip                time.Duration
}

type modelAnswer struct {
	throttle   *Throttle
	sentAt, at time.Time
	lost       bool
}

// drain has a throttle for each sender, and an endless backlog. It returns the shares of live frames that were lost, and of the spare capacity that was used.
func (b bottleneck) drain(length time.Duration) (liveLost, used float64) {
	const step, patience = 250 * time.Microsecond, 2 * time.Second
	r, now := rand.New(rand.NewPCG(1, 0)), time.Unix(1e9, 0)
	each, freeAt := time.Duration(float64(time.Second)/b.perSecond), now
	enter := func() bool {
		if freeAt.Before(now) {
			freeAt = now
		}
		fits := freeAt.Sub(now) < time.Duration(b.queue)*each
		if fits {
			freeAt = freeAt.Add(each)
		}
		return fits
	}
	var throttles []*Throttle
	for range b.senders {
		throttles = append(throttles, NewThrottle())
	}
	var answers []modelAnswer
	var live, lost, carried float64
	for end := now.Add(length); now.Before(end); now = now.Add(step) {
		answers = slices.DeleteFunc(answers, func(a modelAnswer) bool {
			if now.Before(a.at) {
				return false
			} else if a.lost {
				a.throttle.lost(a.sentAt, now)
			} else {
				a.throttle.answered(1, a.sentAt, now)
			}
			return true
		})
		if r.Float64() < b.livePerSecond*step.Seconds() {
			if live++; !enter() {
				lost++
			}
		}
		for t := throttles[r.IntN(len(throttles))]; t.room(now) > 0; {
			if t.sent(1, true, now); enter() {
				answers, carried = append(answers, modelAnswer{t, now, freeAt.Add(b.roundTrip), false}), carried+1
			} else {
				answers = append(answers, modelAnswer{t, now, now.Add(patience), true})
			}
		}
	}
	return lost / live, carried / ((b.perSecond - b.livePerSecond) * length.Seconds())
}

func TestABacklogTakesWhatIsSpareAndLeavesLiveFramesTheirRoom(t *testing.T) {
	t.Parallel()
	for name, b := range map[string]bottleneck{
		"a thin uplink":              {perSecond: 16, livePerSecond: 4, queue: 16, senders: 1, roundTrip: 60 * time.Millisecond},
		"a satellite":                {perSecond: 60, livePerSecond: 10, queue: 60, senders: 1, roundTrip: 700 * time.Millisecond},
		"a shared agent's server":    {perSecond: 3000, livePerSecond: 2000, queue: defaultBuffer, senders: 1, roundTrip: time.Millisecond},
		"a distant one":              {perSecond: 3000, livePerSecond: 1000, queue: defaultBuffer, senders: 1, roundTrip: 40 * time.Millisecond},
		"the server of fifty agents": {perSecond: 3000, livePerSecond: 2000, queue: defaultBuffer, senders: 50, roundTrip: 20 * time.Millisecond},
	} {
		liveLost, used := b.drain(time.Minute)
		outcome := fmt.Sprintf("%s lost %.3f of its live frames, and %.2f of its spare capacity was used", name, liveLost, used)
		if t.Log(outcome); liveLost > 0.02 || used < 0.4 {
			t.Error(outcome)
		}
	}
}
