//go:build faults && linux

package faults

import (
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
)

// mixed has every meter send every 10 s, so that history soon repairs them.
var mixed = setup{predictable: true, lives: 60, agents: 2, meters: 10_000}

func TestMixedFleet(t *testing.T) {
	run(t, mixed, func(*rig) { time.Sleep(30 * time.Second) })
}

func TestMixedFleetThroughSingleFaults(t *testing.T) {
	s := checkpointing
	s.predictable, s.lives, s.meters = true, mixed.lives, 30_000
	run(t, s, (*rig).singleFaults)
}

func TestMixedFleetThroughOverlappingFaults(t *testing.T) { run(t, mixed, (*rig).overlappingFaults) }

func TestMixedFleetThroughMoves(t *testing.T) {
	s := mixed
	s.nodes = 4
	run(t, s, func(r *rig) {
		time.Sleep(10 * time.Second)
		r.addNode()
		r.singleFaults()
	})
}

// TestFleetBacklogNewestFirst ends a long outage of many meters at once, in which each
// station heard a different part. Every reading is owed, though with no deadline.
func TestFleetBacklogNewestFirst(t *testing.T) {
	const meters, outage = 600, 500
	run(t, setup{rate: -1, unwitnessed: true}, func(r *rig) {
		var stations []*station
		var fleet []*household
		var backlogs [][]heard
		for range 10 {
			stations = append(stations, r.handStation())
		}
		for i := range meters {
			h := r.newHousehold("a long outage", r.dice, stations)
			h.length = frame.DefaultReadingLen
			h.put(h.row())
			fleet, r.storyOf[h.eui] = append(fleet, h), h
			stations[i%len(stations)].hear(h.next(1, owed)[0])
			backlogs = append(backlogs, h.next(outage, early))
		}
		for turn := outage - 1; turn >= 0; turn-- {
			for i, h := range fleet {
				if c := backlogs[i][turn]; h.chance(0.97) || turn >= outage-2 {
					pick(h.dice, stations).offerAged(c.report(), c.origin, time.Hour)
				}
			}
			if turn == outage/2 {
				r.kill(r.shuffled()[0])
			}
		}
	})
}
