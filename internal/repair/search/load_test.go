package search_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/leader"
)

func TestAPoolThatIsBehindSaysSoAndSendsNoCopyUnsearched(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		r.locked(func() { r.cost["quick"] = time.Millisecond })
		r.setLevel(admit.Defer)
		for range 3500 * nodes { // 3.5 s of work
			r.hear(1, r.garble(r.send(frame.Lean), 10, 11))
		}
		for _, step := range []struct{ lasts, wait time.Duration }{
			{1500 * time.Millisecond, 1500 * time.Millisecond}, {time.Second, 2500 * time.Millisecond}, {3 * time.Second, 0},
		} {
			r.wait(step.lasts)
			for _, pool := range r.pools {
				if (pool.Wait() - step.wait).Abs() > 150*time.Millisecond {
					t.Errorf("after another %v it says that searches wait %v, want %v", step.lasts, pool.Wait(), step.wait)
				}
			}
		}
		if len(r.delivered) != 3500*nodes || r.strays > 100 {
			t.Errorf("%d delivered, and %d strays", len(r.delivered), r.strays)
		}
	})
}

func TestASwampedPoolSpendsItsTimeOnCopiesThatShowAMeter(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		r.locked(func() { r.cost["quick"] = 2 * time.Millisecond }) // 1,500 a second in all
		r.setLevel(admit.Defer)
		var named [][]byte
		for step := range 160 { // 1,350 a second that show a meter, and as many that do not
			for range 135 {
				sent := r.send(frame.Lean)
				r.hear(1, r.garble(sent, 10, 11))
				r.hear(1, r.misaddressed(r.send(frame.Lean), 2))
				if step >= 120 {
					named = append(named, sent)
				}
			}
			r.wait(100 * time.Millisecond)
		}
		r.wait(6 * time.Second)
		missed := slices.DeleteFunc(slices.Clone(named), func(sent []byte) bool { return !r.delivered[string(sent)].IsZero() })
		if len(missed) > len(named)/20 || r.dropped == 0 {
			t.Errorf("missed %d of the last %d, and shed %d", len(missed), len(named), r.dropped)
		}
	})
}

func TestCopiesWaitLongerForTheirSiblingsAtEachLevel(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		var paces []leader.Pace
		for level := range admit.Refuse + 1 {
			r.setLevel(level)
			paces = append(paces, r.pools[0].Pace())
		}
		long := leader.Pace{Wait: timing.SiblingsCome, Choosy: true, Learning: true}
		if want := []leader.Pace{{Learning: true}, {Wait: 100 * time.Millisecond, Learning: true}, long, long}; !slices.Equal(paces, want) {
			t.Errorf("it asked for %v, want %v", paces, want)
		}
	})
}

func TestAPressedPoolSearchesLastWhereHistoryKnowsNoSender(t *testing.T) {
	for _, predicts := range []bool{false, true} {
		run(t, func(t *testing.T, r *rig) {
			r.setLevel(admit.Batch)
			r.predicts.Store(predicts)
			r.wait(100 * time.Millisecond)
			sent := r.send(frame.Lean)
			heard, began := r.hear(1, r.misaddressed(sent, 1)), time.Now()
			r.wait(time.Second)
			r.recovered(t, sent, heard)
			if took := r.delivered[string(sent)].Sub(began); took >= timing.SiblingsCome != predicts {
				t.Errorf("with history %t, a copy at no meter's address took %v", predicts, took)
			}
		})
	}
}

func TestALargeClusterAsksForASenderAtOnceAndSearchesIfNobodyKnows(t *testing.T) {
	for _, predicts := range []bool{false, true} {
		run(t, func(t *testing.T, r *rig) {
			r.large.Store(true)
			r.predicts.Store(predicts)
			r.wait(100 * time.Millisecond)
			sent := r.send(frame.Lean)
			heard, began := r.hear(1, r.misaddressed(sent, 1)), time.Now()
			if synctest.Wait(); r.advertised.Load() != 1 {
				t.Errorf("before any pulse, it was advertised %d times", r.advertised.Load())
			}
			r.wait(time.Second)
			r.recovered(t, sent, heard)
			if took := r.delivered[string(sent)].Sub(began); took >= timing.SiblingsCome != predicts || r.advertised.Load() != 1 {
				t.Errorf("with history %t, it took %v, and was advertised %d times", predicts, took, r.advertised.Load())
			}
		})
	}
}

func TestACopyIsAdvertisedAgainOnlyIfItsListMayHaveBeenLost(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		r.large.Store(true)
		r.hear(1, r.wrecked())
		for reroutes, want := range []int32{1, 2} {
			r.reroutes.Store(uint32(reroutes))
			if r.wait(1500 * time.Millisecond); r.advertised.Load() != want {
				t.Errorf("after %d changes of the ways it was advertised %d times", reroutes, r.advertised.Load())
			}
		}
	})
}

func TestABusyPoolRepairsWhatIsCheapFirstAndDropsNoFullSearch(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		const copies = 1500
		r.locked(func() { r.cost["full"] = 2 * time.Millisecond }) // a second's work for each pool
		r.setLevel(admit.Defer)
		for range copies {
			r.hear(1, r.garble(r.send(frame.Lean), 10, 10+hopeless))
		}
		r.wait(500 * time.Millisecond)
		sent := r.send(frame.Lean)
		h := r.hear(1, r.garble(sent, 10, 12))
		r.wait(50 * time.Millisecond)
		r.recovered(t, sent, h)
		r.locked(func() {
			if full := r.searches["full"]; full == 0 || full == copies {
				t.Errorf("%d full searches have run, so the cheap one overtook none", full)
			}
		})
		r.wait(1500 * time.Millisecond)
		r.locked(func() {
			if r.searches["full"] != copies || r.dropped > 0 {
				t.Errorf("searches %v, and %d dropped", r.searches, r.dropped)
			}
		})
	})
}
