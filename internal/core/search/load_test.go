package search_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard"
)

func TestAPoolIsPressedWhileItsWorkersAreShortOfTime(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		r.locked(func() { r.cost["quick"] = time.Millisecond })
		play := func(perSecond int, d time.Duration) (pressed int) {
			for range d / (100 * time.Millisecond) {
				for range perSecond / 10 * nodes {
					r.hear(1, r.garble(r.send(frame.Lean), 10, 12))
				}
				r.wait(100 * time.Millisecond)
			}
			for _, pool := range r.pools {
				if pool.Pressed() {
					pressed++
				}
			}
			return pressed
		}
		for _, step := range []struct {
			perSecond int
			lasts     time.Duration
			pressed   int
		}{
			{600, 2 * time.Second, 0},
			{1200, time.Second, nodes},
			{600, 4 * time.Second, nodes}, // as waiting has made it
			{300, 4 * time.Second, 0},
		} {
			if pressed := play(step.perSecond, step.lasts); pressed != step.pressed {
				t.Errorf("at %d searches a second, %d pools are pressed, want %d", step.perSecond, pressed, step.pressed)
			}
		}
	})
}

func TestAPoolThatIsBehindIsOverdueAndSendsNoCopyUnsearched(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		r.locked(func() { r.cost["quick"] = time.Millisecond })
		for range 3500 * nodes { // 3.5 s of work
			r.hear(1, r.garble(r.send(frame.Lean), 10, 11))
		}
		for _, step := range []struct {
			lasts           time.Duration
			behind, overdue bool
		}{{1500 * time.Millisecond, true, false}, {time.Second, true, true}, {3 * time.Second, false, false}} {
			r.wait(step.lasts)
			for _, pool := range r.pools {
				if pool.Behind() != step.behind || pool.Pace().Choosy != step.behind || pool.Overdue() != step.overdue {
					t.Errorf("behind is %t, the pace %+v and overdue %t after another %v", pool.Behind(), pool.Pace(), pool.Overdue(), step.lasts)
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

func TestAPoolTriesTheShortWaitFirstUnlessItsNodeIsBusy(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		r.locked(func() { r.cost["quick"] = time.Millisecond })
		var waits []time.Duration
		play := func(perSecond int, d time.Duration) {
			for range d / (100 * time.Millisecond) {
				for range perSecond / 10 * nodes {
					r.hear(1, r.garble(r.send(frame.Lean), 10, 12))
				}
				r.wait(100 * time.Millisecond)
				waits = slices.Compact(append(waits, r.pools[0].Pace().Wait))
			}
		}
		play(1200, 2*time.Second)
		play(100, 5*time.Second)
		r.busy.Store(true)
		play(100, time.Second)
		const short, long = 100 * time.Millisecond, shard.SiblingsCome
		if want := []time.Duration{0, short, long, short, 0, long}; !slices.Equal(waits, want) {
			t.Errorf("it asked for waits of %v, want %v", waits, want)
		}
	})
}

func TestAPressedPoolSearchesLastWhereHistoryKnowsNoSender(t *testing.T) {
	for _, predicts := range []bool{false, true} {
		run(t, func(t *testing.T, r *rig) {
			r.busy.Store(true)
			r.predicts.Store(predicts)
			r.wait(100 * time.Millisecond)
			sent := r.send(frame.Lean)
			heard, began := r.hear(1, r.misaddressed(sent, 1)), time.Now()
			r.wait(time.Second)
			r.recovered(t, sent, heard)
			if took := r.delivered[string(sent)].Sub(began); took >= shard.SiblingsCome != predicts {
				t.Errorf("with history %t, a copy at no meter's address took %v", predicts, took)
			}
		})
	}
}
