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
			t := throttles[int(live)%len(throttles)]
			if live++; enter() {
				t.Relayed(1, 0, now)
			} else {
				t.Relayed(0, 1, now)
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

// lossyPath relays 2,000 live frames a second over a path that loses a share of all its round trips, and returns the backlog after two minutes, and how much of it has gone.
func lossyPath(loss float64, roundTrip func(sent int) time.Duration) (backlog, sent int) {
	const step, patience = 500 * time.Microsecond, 2 * time.Second
	r, now, t := rand.New(rand.NewPCG(1, 0)), time.Unix(1e9, 0), NewThrottle()
	var answers, losses []modelAnswer
	for end := now.Add(2 * time.Minute); now.Before(end); now = now.Add(step) {
		if r.Float64() < loss {
			backlog++
			t.Relayed(0, 1, now)
		} else {
			t.Relayed(1, 0, now)
		}
		for ; len(answers) > 0 && !now.Before(answers[0].at); answers = answers[1:] {
			t.answered(1, answers[0].sentAt, now)
		}
		for ; len(losses) > 0 && !now.Before(losses[0].at); losses, backlog = losses[1:], backlog+1 {
			t.lost(losses[0].sentAt, now)
		}
		for ; backlog > 0 && t.room(now) > 0; backlog, sent = backlog-1, sent+1 {
			if t.sent(1, true, now); r.Float64() < loss {
				losses = append(losses, modelAnswer{sentAt: now, at: now.Add(patience)})
			} else {
				answers = append(answers, modelAnswer{sentAt: now, at: now.Add(roundTrip(sent))})
			}
		}
	}
	return backlog, sent
}

func TestABacklogGoesFasterThanSteadyLossFillsIt(t *testing.T) {
	t.Parallel()
	for _, loss := range []float64{0.01, 0.02, 0.06, 0.15} {
		if backlog, _ := lossyPath(loss, func(int) time.Duration { return 20 * time.Millisecond }); float64(backlog) > 2000*loss {
			t.Errorf("at a loss of %v, %d frames wait", loss, backlog)
		}
	}
}

func TestHeavyLossOrAQueueStillSlowsABacklog(t *testing.T) {
	t.Parallel()
	const most = 120 * 20
	if _, sent := lossyPath(0.4, func(int) time.Duration { return 20 * time.Millisecond }); sent > most {
		t.Errorf("an overloaded path got %d frames", sent)
	}
	if _, sent := lossyPath(0.06, func(sent int) time.Duration { return time.Duration(1+sent) * 20 * time.Millisecond }); sent > most {
		t.Errorf("a growing queue got %d frames", sent)
	}
}
