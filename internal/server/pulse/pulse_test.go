package pulse

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestTheNextPhaseIsOnTheGridAndNeverTheSameOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		period := time.Duration(rapid.IntRange(1, 100).Draw(t, "period")) * time.Millisecond
		phase := rapid.SampledFrom([]time.Duration{0, period / 2}).Draw(t, "phase")
		now := time.Unix(0, rapid.Int64Range(1e18, 2e18).Draw(t, "now"))
		next := nextPhase(now, period, phase)
		if wait := next.Sub(now); wait <= 0 || wait > period+period/16 || time.Duration(next.UnixNano())%period != phase {
			t.Fatalf("the phase after %v is %v", now, next)
		}
		if after := nextPhase(next.Add(-time.Microsecond), period, phase); after.Sub(next) != period {
			t.Fatalf("a timer that ends 1 µs early by the wall clock repeats its phase after %v", after.Sub(next))
		}
	})
}

func TestTheRollCallWaitsForEveryLivingNodeOfThisPulse(t *testing.T) {
	roll, opens := newRollCall(), time.Now()
	living := []uint32{1, 2, 3}
	expect := func(complete bool, when string) {
		t.Helper()
		if got := len(roll.complete) > 0; got != complete {
			t.Fatalf("complete is %v %s", got, when)
		}
	}
	roll.reopen(opens)
	roll.hear(opens.Add(-time.Millisecond), 3, living)
	for _, node := range []uint32{1, 2, 2, 9} {
		roll.hear(opens, node, living)
	}
	expect(false, "after a repeat, an unknown node, and node 3's last pulse")
	roll.hear(opens, 3, living)
	expect(true, "after all three")

	roll.reopen(opens)
	expect(false, "in the next pulse")
	roll.hear(opens, 1, living[:2])
	roll.hear(opens, 2, living[:2])
	expect(true, "with node 3 dead")
}

func TestAStrainedPeriodIsAMultipleOfTheUsualOne(t *testing.T) {
	const ms = time.Millisecond
	for usual, want := range map[time.Duration]time.Duration{20 * ms: 60 * ms, 25 * ms: 50 * ms, 80 * ms: 80 * ms} {
		strained := false
		p := New(Config{Period: usual, Strained: func() bool { return strained }})
		calm := p.period()
		strained = true
		if calm != usual || p.period() != want {
			t.Errorf("a period of %v is %v, and %v under strain", usual, calm, p.period())
		}
	}
}
