package shard

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/stats"
)

// pastTheNotes is more than any ring of the accounts has room for.
const pastTheNotes = 2500

func (r *rig) putFleet(count int) (fleet []meter) {
	put := new(commandpb.Put)
	for eui := range uint64(count) {
		fleet = append(fleet, newMeter(eui+1, frame.Strong, 0))
		put.Meters = append(put.Meters, fleet[eui].Meter)
	}
	r.execute(&commandpb.Command{Op: &commandpb.Command_Put{Put: put}})
	return fleet
}

// halve splits a shard, and returns a function that gives each meter's child.
func (r *rig) halve() (children []*rig, childOf func(meter) *rig) {
	whole := codec.Range{Of: 1}
	r.execute(splitOf(whole, 2, 3))
	for _, half := range r.state.TakeHalves() {
		child := &rig{t: r.t, archive: r.archive, now: r.now, appliedAt: r.now, ample: r.ample}
		child.state = half.State(&child.readings, &child.verdicts)
		child.elect()
		children = append(children, child)
	}
	return children, func(m meter) *rig { return children[whole.SideOf(uint64(m.session.Addr.NwkAddr()))] }
}

func tallyOf(shards ...*rig) *api.Tally {
	sum := new(api.Tally)
	for _, r := range shards {
		r.must(r.state.Check())
		sum.Add(r.state.Totals().Tally())
	}
	return sum
}

func TestAReadingFromBeforeTheFirstTakesBackNoLoss(t *testing.T) {
	r := newRig(t)
	fleet := r.putFleet(pastTheNotes)
	for _, fcnt := range []uint32{10, 150, 9} {
		for _, m := range fleet {
			r.bring(m, fcnt, 1, 100)
		}
		r.elect()
	}
	r.expectTally(3*len(fleet), 0, 139*len(fleet))
}

func TestALateCleanCopyTakesBackAnyRescue(t *testing.T) {
	for _, between := range []string{"nothing", "an election", "a split"} {
		r := (&rig{t: t, ample: true}).start()
		fleet, shards, shardOf := r.putFleet(pastTheNotes), []*rig{r}, func(meter) *rig { return r }
		for i, m := range fleet {
			r.rebuild(m, 0, uint64(1+i%3), 100)
			r.rebuild(m, 1, uint64(1+i%3), 101)
		}
		r.wait(timing.Hold)
		before := tallyOf(r)
		switch between {
		case "an election":
			r.elect()
		case "a split":
			shards, shardOf = r.halve()
			shards = append(shards, r)
		}
		if got := tallyOf(shards...); got.String() != before.String() {
			t.Errorf("%s changed the totals from %v to %v", between, before, got)
		}
		for fcnt := range uint32(2) {
			for _, m := range slices.Concat(fleet, fleet[:100]) {
				shardOf(m).bring(m, fcnt, 4, 100+int64(fcnt))
			}
			if got, want := tallyOf(shards...).Rescued, uint64(1-fcnt)*pastTheNotes; got != want {
				t.Errorf("after %s, %d are rescued, want %d", between, got, want)
			}
		}
		marked := 0
		for _, one := range shards {
			marked += len(one.lateCleanCopies())
		}
		if marked != 2*pastTheNotes {
			t.Errorf("after %s, %d verdicts are marked as late clean copies, want %d", between, marked, 2*pastTheNotes)
		}
	}
}

// A ledger has 128 counters. A copy from before those takes nothing back, and the figures say how far off they may then be.
func TestACleanCopyTakesBackItsRescueOrIsCountedAsUnchecked(t *testing.T) {
	for _, c := range []struct {
		countersLate uint32
		movesOn      bool // a further reading makes the last rescue leave the row, which moves the ledger on
		unchecked    uint64
	}{{127, false, 0}, {200, false, 0}, {200, true, 1}} {
		countersLate, wantUnchecked := c.countersLate, c.unchecked
		for _, between := range []string{"nothing", "an election", "a split", "a damaged copy"} {
			r := (&rig{t: t, ample: true}).start()
			fleet := r.putFleet(1 + pastTheNotes) // the others push the first one's note out of the ring
			for _, m := range fleet {
				r.rebuild(m, 0, 1, 100)
			}
			if r.rebuild(fleet[0], countersLate, 1, 100); c.movesOn {
				r.bring(fleet[0], countersLate+8, 1, 100)
			}
			r.wait(timing.Hold)
			rescued, shards, own := tallyOf(r).Rescued-1, []*rig{r}, r
			switch between {
			case "an election":
				r.elect()
			case "a split":
				children, childOf := r.halve()
				shards, own = append(children, r), childOf(fleet[0])
			case "a damaged copy":
				if r.elect(); countersLate < 128 { // repair reaches no further back
					r.rebuild(fleet[0], 0, 3, 100)
				}
			}
			own.bring(fleet[0], 1, 2, 100) // which is a reading, and no copy
			own.bring(fleet[0], 0, 2, 100)
			if got := tallyOf(shards...); got.UncheckedCopies != wantUnchecked || got.Rescued != rescued+wantUnchecked {
				t.Errorf("%d counters late, after %s, %d are rescued, and the figures are %v", countersLate, between, rescued, got)
			}
		}
	}
}

func TestAChildTakesBackEveryLossOfItsMeters(t *testing.T) {
	for seed := range uint64(3) {
		r, random := newRig(t), rand.New(rand.NewPCG(seed, 0))
		fleet, skipped := r.putFleet(pastTheNotes), make([]uint32, pastTheNotes)
		for i, m := range fleet {
			if skipped[i] = 1; i < 10 {
				skipped[i] += random.Uint32N(1000)
			}
			r.bring(m, 200, 1, 100)
			r.bring(m, 201+skipped[i], 1, 100)
		}
		children, childOf := r.halve()
		for i, m := range fleet {
			for n := range skipped[i] {
				childOf(m).bring(m, 201+n, 2, 100)
			}
		}
		if got := tallyOf(append(children, r)...); got.Lost != 0 {
			t.Errorf("with seed %d, the totals are %v", seed, got)
		}
	}
}

// A meter is removed, and added again with the same keys, under either of two EUIs.
func TestAGapCountsOnceThroughRemovals(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r, m, seen := newRig(t), newMeter(1, frame.Strong, 0), map[uint32]bool{}
		r.put(m)
		for range rapid.IntRange(1, 20).Draw(t, "steps") {
			fcnt := rapid.Uint32Range(0, 600).Draw(t, "counter")
			r.bring(m, fcnt, 1, 100)
			seen[fcnt] = true
			if rapid.IntRange(0, 3).Draw(t, "removal") == 0 {
				r.execute(&commandpb.Command{Op: &commandpb.Command_End{End: m.refs()}})
				m.DevEui = rapid.Uint64Range(1, 2).Draw(t, "EUI")
				r.put(m)
			}
			sorted := slices.Sorted(maps.Keys(seen))
			r.expectTally(len(seen), 0, int(sorted[len(sorted)-1]-sorted[0])+1-len(seen))
		}
	})
}

func TestTheWorstServedHaveTheRescuesOfTheirLastCounters(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r, m, rescued := (&rig{t: t, ample: true}).start(), newMeter(1, frame.Strong, 0), map[uint32]bool{}
		r.put(m)
		var next uint32
		for range rapid.IntRange(1, 60).Draw(t, "steps") {
			fcnt := uint32(max(0, int(next)+rapid.IntRange(-100, 100).Draw(t, "step")))
			next = max(next, fcnt+1)
			if _, delivered := rescued[fcnt]; delivered || rapid.Bool().Draw(t, "clean") {
				r.bring(m, fcnt, 1, 100)
				rescued[fcnt] = false
			} else {
				r.rebuild(m, fcnt, 1, 100)
				rescued[fcnt] = true
			}
			var want uint32
			listed := r.state.ListSessions(new(api.ListMetersRequest)).Sessions[0]
			for fcnt, is := range rescued {
				if is && fcnt+128 >= listed.Info.NextFcnt {
					want++
				}
			}
			if listed.Trouble.Recovered != want {
				t.Fatalf("%d are rescued, want %d", listed.Trouble.Recovered, want)
			}
		}
	})
}

func TestTheWorstServedOfALargeShardAreFoundInOneRound(t *testing.T) {
	r := newRig(t)
	put := new(commandpb.Put)
	const meters = 200_000
	for eui := range uint64(meters) {
		if put.Meters = append(put.Meters, newMeter(eui+1, frame.Strong, 0).Meter); len(put.Meters) == 5000 {
			r.execute(&commandpb.Command{Op: &commandpb.Command_Put{Put: put}})
			put.Meters = nil
		}
	}
	for i := range uint64(stats.WorstListed) {
		m := newMeter((i+1)*meters/stats.WorstListed, frame.Strong, 0)
		r.bring(m, 0, 1, 100)
		r.bring(m, 2, 1, 100)
	}
	for range stats.SurveyCalls - 1 {
		Worst(r.state)
	}
	if worst := Worst(r.state); len(worst) != stats.WorstListed {
		t.Errorf("only %d were found", len(worst))
	}
}

func TestCountersThatAPutPassedAreLostOnTheDaysTheyWereDue(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Strong, 0)
	slot := func(i uint32) time.Time { return newYear.Add(time.Duration(i)*time.Hour - 150*time.Minute) }
	r.putEvery(m, time.Hour, slot(9))
	m.NextFcnt = 10
	r.putEvery(m, time.Hour, slot(9))
	r.hearAt(m, 0, slot(0))
	today := api.DayOf(newYear.UnixMilli())
	if got, _, _ := r.missingAt(slot(9), &api.AccountsRequest{}); !maps.Equal(got, map[uint32]uint64{today - 1: 2, today: 7}) {
		t.Errorf("the missing by day are %v", got)
	}
}
