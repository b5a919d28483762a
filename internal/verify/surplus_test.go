package verify

import (
	"math"
	"testing"
	"time"
)

// Whatever is taken from the surplus, and from the buckets that it refills, was earned or was there at the start.
func TestTheSurplusAddsNothingToTheCap(t *testing.T) {
	const perSecond, lasts = 2500, 24 * time.Hour
	b := NewBudget(0, perSecond)
	saved := func() (sum float64) {
		for _, p := range append(b.tagged[:], b.plain.risk[:]...) {
			sum += p.level
		}
		return sum + b.surplus.plain + b.surplus.far
	}
	opening, taken := saved(), 0.0
	for now := time.Duration(0); now <= lasts; now += time.Second {
		b.SetRate(now, perSecond)
		b.ShareSurplus(now)
		if now/time.Hour%2 == 0 {
			b.SaveForFar(now)
		} else if now/time.Minute%2 == 0 {
			b.TakeForFar(now, 0.5)
		}
		if now%time.Minute == 0 {
			taken += b.surplus.far + b.plain.risk[imported].level
			b.surplus.far, b.plain.risk[imported].level = 0, 0
		}
	}
	income := PaidOut * RiskPerTransmission * perSecond * lasts.Seconds()
	if used := (taken + saved() - opening) / income; used > 1+1e-9 || used < 0.99 {
		t.Errorf("%v of the income was spent or saved", used)
	}
}

func TestALeaderThatWasPausedKeepsNoSurplusOfThatTime(t *testing.T) {
	b := NewBudget(0, 2500)
	b.SetRate(24*time.Hour, 0)
	if b.ShareSurplus(24 * time.Hour); b.surplus.far > 0 {
		t.Errorf("it has saved %g", b.surplus.far)
	}
}

func TestALeaderThatIsPausedStopsEarning(t *testing.T) {
	b, earned := NewBudget(0, 0), 0.0
	for i := range b.tagged {
		b.tagged[i].level = 0
	}
	b.Earn(0, 2500, time.Second)
	b.ShareSurplus(time.Minute)
	b.Earn(time.Minute, 2500, time.Second)
	b.Earn(time.Minute+time.Second/2, 2500, time.Second)
	for i := range b.tagged {
		earned += b.tagged[i].level
	}
	if seconds := earned / (0.68 * 2500 * RiskPerTransmission); math.Abs(seconds-1.5) > 1e-6 {
		t.Errorf("it has earned for %v s", seconds)
	}
}

func TestAStartAddsNoMoreRiskWithManyShards(t *testing.T) {
	for first := 1; first <= 1024; first++ {
		for shards := first; shards <= 1024; shards *= 2 {
			b, risk := NewBudget(0, 0), 0.0
			b.Open(first)
			if shards > first {
				b.SetPart(shards)
				b.SetPart(first) // as while it waits for a snapshot
			}
			for i := range b.tagged {
				risk += float64(shards) * b.tagged[i].level
			}
			if want := 3.2e-11 * float64(min(shards, 48)); math.Abs(risk/want-1) > 1e-9 || !b.Solvent() {
				t.Fatalf("with %d shards that were %d, a start adds %g, and they are solvent: %t", shards, first, risk, b.Solvent())
			}
		}
	}
}

// All of it can be spent within one later year.
func TestManyShardsSaveNoMoreForPlainThanFew(t *testing.T) {
	const years = 30 * 365 * 24 * time.Hour
	for _, c := range []struct{ shards, times int }{{48, 1}, {96, 1}, {384, 1}, {1024, 1}, {1024, 10}} {
		open := func() *Budget {
			b := NewBudget(0, 0)
			b.Open(c.shards)
			return b
		}
		wantAtMost := func(when string, b *Budget) (openings float64) {
			for i := range b.plain.risk {
				openings += b.plain.risk[i].level / plainOpening / groundsCount * float64(c.shards) / float64(c.times)
			}
			if openings > fundedShards+0.01 {
				t.Errorf("%+v, %s: the cluster has saved the opening balances of %.1f shards", c, when, openings)
			}
			return openings
		}
		b, next, rate := open(), open(), float64(c.times)*LeastTraffic/float64(c.shards)
		b.SetRate(0, rate)
		next.RestorePlain(b.AppendPlain(nil, 0), years, years)
		wantAtMost("after an election", next)
		for now := years; now < years+1000*time.Hour; now += time.Hour {
			b.SetRate(now, rate)
			b.ShareSurplus(now)
		}
		if saved := wantAtMost("with the surplus", b); saved < fundedShards-0.01 {
			t.Errorf("%+v saved only %.1f", c, saved)
		}
	}
}
