package mesh

import (
	"testing"
	"time"
)

// flood offers backlog without end to a link of some speed, beside fresh traffic. It returns
// the longest that anything waited behind it, and how much of it was taken in a second.
func flood(bytesPerSecond, fresh float64, trip time.Duration) (longest time.Duration, rate float64) {
	const piece, step, length = 256 << 10, 100 * time.Millisecond, 30 * time.Second
	var w window
	var busyUntil time.Duration
	var echoes []position // when each comes, and its probe's time
	send := func(now time.Duration, bytes float64) {
		w.queued += int64(bytes)
		busyUntil = max(busyUntil, now) + time.Duration(bytes/bytesPerSecond*float64(time.Second))
		longest = max(longest, busyUntil-now)
	}
	for now := time.Duration(0); now < length; now += step {
		for ; len(echoes) > 0 && echoes[0].at <= now; echoes = echoes[1:] {
			w.echoed(time.Duration(echoes[0].bytes), now)
		}
		send(now, fresh*step.Seconds())
		for range 48 {
			if w.admit(piece, now, trip) {
				send(now, piece)
				rate += piece / length.Seconds()
			}
		}
		w.probed(now)
		echoes = append(echoes, position{busyUntil + trip, int64(now)})
	}
	return longest, rate
}

func TestABacklogFillsASlowLinkButNotItsQueue(t *testing.T) {
	for _, speed := range []float64{1e6, 5e6, 30e6} {
		for _, trip := range []time.Duration{200 * time.Millisecond, 400 * time.Millisecond} {
			longest, rate := flood(speed, speed/4, trip)
			if spare := speed * 3 / 4; longest > time.Second || rate < 0.8*spare {
				t.Errorf("%.0f bytes a second, %v: a wait of %v, and %.0f of %.0f spare were used", speed, trip, longest, rate, spare)
			}
		}
	}
}

func TestABacklogAlwaysMoves(t *testing.T) {
	if _, rate := flood(30e6, 10e6, 2*time.Second); rate < 100e3 {
		t.Errorf("beside heavy traffic on a very long link it gets %.0f bytes a second", rate)
	}
	if _, rate := flood(1e9, 0, time.Millisecond); rate < 125e6 {
		t.Errorf("on a quick link it gets only %.0f bytes a second", rate)
	}
}

func TestABusyPeerOnAQuickLinkIsSentAllItsBacklog(t *testing.T) {
	var w window
	w.probed(time.Second)
	w.echoed(time.Second, time.Second+time.Millisecond)
	for range 100 {
		if !w.admit(leastWindow, 2*time.Second, time.Second) {
			t.Fatalf("it was dropped after %d bytes", w.queued)
		}
		w.queued += leastWindow
	}
}
