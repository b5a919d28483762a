package simulation

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
)

// change is a membership change to be interrupted.
type change struct {
	name     string
	from, to []id
	// begin, if set, starts the change in place of the new placement alone.
	prepare, begin func(w *world)
}

var changes = []change{
	{name: "demote", from: trio, to: trio, begin: func(w *world) { w.node(3).kill(); w.wait(timing.Demote - 200*ms) }},
	{
		name: "promote", from: trio, to: trio,
		prepare: func(w *world) { w.node(3).kill(); w.wait(timing.Demote + time.Second) },
		begin:   func(w *world) { w.node(3).start() },
	},
	{name: "move one", from: trio, to: []id{1, 2, 4}},
	{name: "move two", from: trio, to: []id{4, 5, 3}},
	{name: "grow", from: []id{1, 2}, to: trio},
	{name: "shrink", from: trio, to: []id{2, 3}},
}

// interrupt plays c up to a random one of its steps, where a step is any node
// writing or applying a part of it. It returns how many backups each node had before.
func (c change) interrupt(w *world) (before map[id]int) {
	w.settle()
	if c.prepare != nil {
		c.prepare(w)
	}
	w.wait(w.upTo(100 * ms))
	before = map[id]int{}
	for _, n := range w.nodes {
		before[n.id], n.fsync = len(n.backups), ms+w.spell(40*ms) // uneven disks spread the steps out
	}
	steps := 1 + w.IntN(14*len(union(c.from, c.to))-28)
	w.onMilestone = func(_ *node, membership bool) {
		if membership {
			steps--
		}
	}
	if c.begin != nil {
		c.begin(w)
	} else {
		w.place(0, c.to...)
	}
	w.until(2*time.Second, func() bool { return steps <= 0 })
	w.wait(w.spell(10 * ms))
	return before
}

func union(a, b []id) []id {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b, trio))))
}

func (c change) run(t *testing.T, runs int, script func(w *world, before map[id]int)) {
	t.Run(c.name, func(t *testing.T) {
		forSeeds(t, runs, func(seed uint64) (*world, error) {
			w := newWorld(seed, newToy)
			return w, w.play(len(union(c.from, c.to)), c.from, func() { script(w, c.interrupt(w)) })
		})
	})
}

// At any step of a change, one disk goes back to any earlier step. Meanwhile the
// others may restart, and some are out of reach, so that the rest are tempted to go on.
func TestRollbackAcrossEachStepOfEachChange(t *testing.T) {
	for _, c := range changes {
		c.run(t, *seeds/3, func(w *world, before map[id]int) {
			if w.chance(0.7) { // one node is left at this step while the others go on
				w.isolate(w.anyNode().id, true, false)
				w.wait(w.upTo(400 * ms))
				w.heal()
			}
			victim := w.anyNode()
			w.end(victim)
			steps := slices.DeleteFunc(append(slices.Clone(victim.landmarks), before[victim.id]), func(i int) bool {
				return i < before[victim.id] || i >= len(victim.backups)
			})
			if len(steps) > 0 {
				victim.spoil("old", victim.backups[steps[w.IntN(len(steps))]])
			}
			powerCut := w.chance(0.5)
			for _, n := range w.nodes {
				if powerCut {
					w.end(n)
				}
				if n != victim && w.chance(0.4) {
					w.isolate(n.id, true, true)
				}
			}
			w.start(w.nodes...)
			w.wait(1500 * ms)
		})
	}
}

// While a group moves between healthy nodes, the loss of any one of them stops nothing.
func TestOneFailureDuringAMoveCostsOnlyAFailover(t *testing.T) {
	for _, c := range changes {
		if c.begin != nil || min(len(c.from), len(c.to)) < 3 {
			continue
		}
		c.run(t, *seeds/6, func(w *world, _ map[id]int) {
			[]func(*node){(*node).kill, (*node).crash, (*node).pause}[w.IntN(3)](w.anyNode())
			w.longestGap(2 * time.Second)
		})
	}
}
