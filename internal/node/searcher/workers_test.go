package searcher

import (
	"testing"
	"time"
)

func TestAShareGivesItsPartOfTheTimeAndSavesLittle(t *testing.T) {
	const step = 200 * time.Microsecond
	for _, cores := range []float64{0, 0.05, 0.6} {
		var s share
		var worked, last time.Duration
		for now := time.Hour; now < time.Hour+10*time.Second; now += step {
			allowed := s.pay(now, last, cores)
			if last = 0; allowed {
				last, worked = step, worked+step
			}
		}
		if want := time.Duration(cores * float64(10*time.Second+mostSaved)); (worked - want).Abs() > 2*step {
			t.Errorf("a share of %v cores gave %v in 10 s, want %v", cores, worked, want)
		}
	}
}
