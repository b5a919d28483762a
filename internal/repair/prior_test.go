package repair_test

import (
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
)

// expecting returns c as a shard passes it on whose one meter at the address is
// `gap` counters behind the frame.
func (b *bench) expecting(sent []byte, c repair.Copy, gap uint32) repair.Copy {
	c.Counters = repair.NoMeters()
	if b.layout.NwkAddr(c.Frame) == b.layout.NwkAddr(sent) {
		c.Counters.Add(b.layout.Counter(sent) - gap)
	}
	return c
}

func (b *bench) learn(model string, copies int) {
	for range copies {
		sent := b.send()
		b.Learn(&b.hints.DamagePrior, b.layout, b.expecting(sent, b.hearModel(sent, model, 1)[0], 0), sent)
	}
}

// lone returns how many of 1,000 lone copies Quick recovers, and its wrong candidates.
func (b *bench) lone(model string, counters bool) (recovered, wrong int) {
	air := newBench(b.format, b.profile, 9)
	for range 1000 {
		sent := air.send()
		copies := air.hearModel(sent, model, 1)
		if counters {
			copies[0] = b.expecting(sent, copies[0], 0)
		}
		if b.finds(sent, copies, repair.Quick) {
			recovered++
		} else {
			wrong += len(b.candidates(copies, repair.Quick))
		}
	}
	return recovered, wrong
}

func TestCountersAndThePriorEachRecoverMoreForEachCandidate(t *testing.T) {
	for _, model := range []string{"bytes", "lost-tail"} {
		b := newBench(frame.Default(), frame.Lean, 1)
		blind, blindWrong := b.lone(model, false)
		counted, countedWrong := b.lone(model, true)
		b.learn(model, 1000)
		learnt, _ := b.lone(model, true)
		if counted <= blind || countedWrong > blindWrong || learnt < counted+20 {
			t.Errorf("%s: %d with %d wrong; with counters %d with %d wrong; with a prior %d", model, blind, blindWrong, counted, countedWrong, learnt)
		}
	}
}

func TestThePriorFollowsAChangeOfDamage(t *testing.T) {
	b := newBench(frame.Default(), frame.Lean, 2)
	fresh, _ := b.lone("symbols", true)
	b.learn("bytes", 5000)
	b.learn("symbols", 100)
	if got, _ := b.lone("symbols", true); got < fresh {
		t.Errorf("recovered %d, and %d with no prior", got, fresh)
	}
}

func TestNoPriorRulesOutAKindOfDamage(t *testing.T) {
	for model, least := range map[string]int{"bytes": 25, "symbols": 45, "scattered": 50, "lost-tail": 12} {
		for _, other := range []string{"bytes", "symbols-aligned", "scattered"} {
			b, recovered := newBench(frame.Default(), frame.Lean, 3), 0
			b.learn(other, 3000)
			for range 500 {
				if sent := b.send(); b.recovers(sent, b.expecting(sent, b.hearModel(sent, model, 1)[0], 0)) {
					recovered++
				}
			}
			if recovered < 5*least {
				t.Errorf("%s after %s: recovered %d of 500, want %d%%", model, other, recovered, least)
			}
		}
	}
}

// The meter may have been silent for long, or registered since the copy came.
func TestAShortBurstIsFoundWhateverTheRegistrySays(t *testing.T) {
	for _, p := range profiles {
		b := newBench(frame.Default(), p, 4)
		for i := range 300 {
			sent := b.send()
			c := b.expecting(sent, b.hear(sent, b.burst(b.IntN(400), 12), 9), uint32(i))
			if i%3 == 0 {
				c.Counters = repair.NoMeters()
			}
			for range i % 3 / 2 * 300 {
				c.Counters.Add(b.Uint32())
			}
			if !b.recovers(sent, c) {
				t.Errorf("%v, case %d", p, i)
			}
		}
	}
}
