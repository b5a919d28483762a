package counters

import (
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/table"
)

func TestAPreludeTakesNoRoomUntilABacklogLeavesHolesInIt(t *testing.T) {
	for _, next := range []uint32{60, 128, 300, 5000, 1 << 30} {
		w := newWorld(Limits{})
		r := w.add(0)
		w.Raise(r, next/2, 0)
		w.Raise(r, next, 0)
		for fcnt := range uint32(2000) {
			w.take(r, next+7+fcnt)
		}
		for back := range uint32(50) {
			if !w.take(r, next+6-back) {
				t.Fatalf("counter %d is closed after an import at %d", next+6-back, next)
			}
		}
		if w.gaps.Rows()+w.holes.Rows() > 0 {
			t.Errorf("an import at %d has taken %d gaps and %d rings", next, w.gaps.Rows(), w.holes.Rows())
		}
	}
}

// The long world has every open counter in a ring or a gap.
func TestAPreludeIsJustAsIfItWereWrittenOut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		short, long := newWorld(Limits{}), newWorld(Limits{})
		near := []uint32{0, rapid.SampledFrom([]uint32{0, 50, 128, 300, 5000, 70_000, math.MaxUint32 - 300}).Draw(t, "imported")}
		aCounter := func(t *rapid.T) uint32 {
			reach := rapid.SampledFrom([]int64{3, 130, 1000, 70_000}).Draw(t, "reach")
			near = append(near, uint32(min(max(0, int64(rapid.SampledFrom(near).Draw(t, "near"))+rapid.Int64Range(-reach, reach).Draw(t, "by")), math.MaxUint32)))
			return near[len(near)-1]
		}
		var r table.Row
		both := func(do func(w *world, old table.Row)) {
			old := r
			do(short, old)
			do(long, old)
			prelude{long.Sets, r}.spellOut(OpenFor)
		}
		both(func(w *world, _ table.Row) { w.Raise(w.add(0), near[1], 0) })
		take := func(t *rapid.T) {
			fcnt := aCounter(t)
			for i := range rapid.SampledFrom([]uint32{1, 2, 140}).Draw(t, "in a row") {
				both(func(w *world, r table.Row) { w.take(r, fcnt+i) })
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"take": take, "take more": take,
			"import": func(t *rapid.T) {
				next := aCounter(t)
				both(func(w *world, r table.Row) { w.Raise(r, next, 0) })
			},
			"restart": func(t *rapid.T) { short.restart(t) },
			"another EUI": func(*rapid.T) {
				both(func(w *world, old table.Row) {
					r = w.add(0)
					w.Join(r, old, 0, 0)
				})
			},
			"cold": func(*rapid.T) {
				both(func(w *world, old table.Row) {
					r = w.add(0)
					ReadStored(&codec.Cursor{Data: Store(nil, w.Sets, old, math.MaxInt)}).JoinInto(w.Sets, r, 0)
				})
			},
			"": func(t *rapid.T) {
				if err := short.Check(); err != nil {
					t.Fatal(err)
				}
				if got, want := short.copyOf(r).open(), long.copyOf(r).open(); !slices.Equal(got, want) || short.HasPassedUnused(r) != long.HasPassedUnused(r) {
					t.Fatalf("%v are open, want %v", got, want)
				}
				for _, centre := range near {
					for _, fcnt := range []uint32{centre - 1, centre, centre + 1, centre + 140} {
						if short.State(r, fcnt) != long.State(r, fcnt) || short.OpenFrom(r, fcnt) != long.OpenFrom(r, fcnt) {
							t.Fatalf("counter %d is in state %d, and %d are open from it on", fcnt, short.State(r, fcnt), short.OpenFrom(r, fcnt))
						}
					}
				}
				if got, want := short.Matching(r, 5, 256, 500, false), long.Matching(r, 5, 256, 500, false); !slices.Equal(got, want) {
					t.Fatalf("%v match, want %v", got, want)
				}
			},
		})
	})
}

// The table is always past twice its usual size, so each gap goes as soon as it may.
func TestWhatABacklogCutsOffAPreludeStaysOpenForAWeek(t *testing.T) {
	const next = 5000
	for _, back := range []uint32{100, 600, 2000} {
		w := newWorld(Limits{UsualGaps: -1, MostGaps: 100})
		w.clock = 30 * 24 * time.Hour
		r := w.add(0)
		w.Raise(r, next, w.clock)
		w.take(r, next-back)
		for fcnt := range uint32(OpenFor / time.Minute) {
			if w.clock += time.Minute; fcnt%30 > 0 {
				w.take(r, next+fcnt)
			}
		}
		if open := w.OpenFrom(r, 0) - w.OpenFrom(r, next); open != next-1 {
			t.Errorf("after a reading %d back, %d of the %d lower counters are open", back, open, next)
		}
	}
}

func TestAPreludeOutlastsItsSessionsLostCounters(t *testing.T) {
	const next = 5000
	w := newWorld(Limits{GapsOfOneSession: 2})
	r := w.add(0)
	w.Raise(r, next, 0)
	for fcnt := range uint32(4000) {
		if fcnt%30 != 29 {
			w.take(r, next+fcnt)
		}
	}
	if open := w.OpenFrom(r, 0) - w.OpenFrom(r, next); open != next || w.State(r, next+29) != Forgotten || w.State(r, next) == Open {
		t.Errorf("%d of the %d lower counters are open, and the first lost one is in state %d", open, next, w.State(r, next+29))
	}
}
