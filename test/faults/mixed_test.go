//go:build faults && linux

package faults

import (
	"testing"
	"time"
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
