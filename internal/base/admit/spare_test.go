package admit

import (
	"math"
	"testing"
	"time"
)

// share has some kinds use one core whenever they may, and returns each one's part of the last half of the time.
func share(s *Spare, lasts time.Duration, kinds []Work, left float64) (parts [Works]float64) {
	const piece = time.Millisecond
	used, turn := 0.0, 0
	for now, end := s.earnedAt, s.earnedAt+lasts; now < end; now += piece {
		if now%pulse == 0 {
			s.update(now, used > left, false, 1)
		}
		used -= used * piece.Seconds() / 0.4 // the wait is a mean too
		for range kinds {
			turn++
			if w := kinds[turn%len(kinds)]; s.Wait(now, w) == 0 {
				s.Book(now, w, piece)
				if used += piece.Seconds() / 0.4; now >= end-lasts/2 {
					parts[w] += 2 * piece.Seconds() / lasts.Seconds()
				}
				break
			}
		}
	}
	return parts
}

func TestSpareWorkGetsWhatLiveWorkLeavesAndNeverStarves(t *testing.T) {
	var s Spare
	for _, c := range []struct{ left, least, most float64 }{{2, 0.99, 1.01}, {0.3, 0.18, 0.3}, {-1, 0.9 * leastSpare, 1.1 * leastSpare}, {2, 0.99, 1.01}} {
		if got := share(&s, 40*time.Second, []Work{Scrub}, c.left)[Scrub]; got < c.least || got > c.most {
			t.Errorf("with %v of the core left, the last kind alone got %.4f", c.left, got)
		}
	}
}

func TestScarceTimeIsDividedInTheKindsOrder(t *testing.T) {
	var kinds []Work
	var all float64
	for w := range Works {
		kinds, all = append(kinds, w), all+weights[w]
	}
	parts := share(new(Spare), 2*time.Minute, kinds, -1)
	for _, w := range kinds {
		if want := leastSpare * weights[w] / all; math.Abs(parts[w]/want-1) > 0.1 || w > 0 && weights[w] > weights[w-1] {
			t.Errorf("%v got %.4f of the core, not %.4f", w, parts[w], want)
		}
	}
}

func TestALongPieceHoldsUpNoOtherKind(t *testing.T) {
	var s Spare
	s.update(pulse, true, false, 1) // which leaves a twentieth of a core
	s.Book(pulse, Fit, time.Hour)
	s.Book(pulse, Reader, 2*time.Millisecond)
	if s.Wait(3*pulse, Reader) > 0 || s.Wait(10*time.Second, Fit) == 0 || s.Wait(time.Minute, Fit) > 0 {
		t.Errorf("the balances are %v", s.balance)
	}
}

func TestADiskThatSlowsDownTakesSpareTimeAwayAndOneThatIsSlowByNatureDoesNot(t *testing.T) {
	var g Gauge
	var now time.Duration
	for _, c := range []struct {
		wait, lasts time.Duration
		spare       bool
	}{{time.Millisecond, time.Second, true}, {300 * time.Millisecond, 2 * pulse, false}, {300 * time.Millisecond, time.Minute, true}, {time.Second, 2 * pulse, false}} {
		for end := now + c.lasts; now < end; now += pulse {
			g.Update(Signals{Now: now, IOWait: c.wait})
		}
		if share := g.Decision().SpareShare; share > 1 != c.spare {
			t.Errorf("after %v of waits of %v, the share is %.2f", c.lasts, c.wait, share)
		}
	}
}

func TestBacklogHasItsPlaceInTheOrder(t *testing.T) {
	for w := range Works {
		var s Spare
		var share float64
		for now := pulse; now < 5*time.Second; now += pulse {
			s.Book(now, w, time.Microsecond)
			share = s.update(now, false, true, 1)
		}
		if first := w == Rebuild || w == Index || w == Reader; first && share != besideBacklog || !first && share != leastSpare {
			t.Errorf("beside a backlog, %v has %.2f of the cores", w, share)
		}
	}
}
