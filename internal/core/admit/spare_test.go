package admit

import (
	"testing"
	"time"
)

// share has some workers use one core for as long as their tickets allow, and returns each one's part of the last half of the time.
func share(s *Spare, lasts time.Duration, workers int, wait func(used float64) time.Duration) (parts []float64) {
	const piece = time.Millisecond
	parts = make([]float64, workers)
	tickets, used, turn := make([]Ticket, workers), 0.0, 0
	for now, end := s.at+pulse, s.at+lasts; now <= end; now += pulse {
		s.update(now, wait(used), 1)
		worked := time.Duration(0)
		for idle := 0; worked < pulse && idle < workers; turn = (turn + 1) % workers {
			if idle++; s.Due(tickets[turn]) {
				tickets[turn], worked, idle = s.Book(piece), worked+piece, 0
				if now > end-lasts/2 {
					parts[turn] += 2 * piece.Seconds() / lasts.Seconds()
				}
			}
		}
		used += (worked.Seconds()/pulse.Seconds() - used) * pulse.Seconds() / 0.4 // the wait is a mean too
	}
	return parts
}

func TestSpareWorkGetsWhatLiveWorkLeavesAndNeverStarves(t *testing.T) {
	var s Spare
	for _, c := range []struct{ left, least, most float64 }{{2, 0.99, 1.01}, {0.3, 0.18, 0.3}, {-1, 0.9 * leastSpare, 1.1 * leastSpare}, {2, 0.99, 1.01}} {
		const workers = 20
		for i, part := range share(&s, 40*time.Second, workers, func(used float64) time.Duration {
			if used > c.left {
				return 2 * usualWait
			}
			return 0
		}) {
			if part*workers < c.least || part*workers > c.most {
				t.Fatalf("with %v of the core left, worker %d of %d got %.4f", c.left, i, workers, part)
			}
		}
	}
}
