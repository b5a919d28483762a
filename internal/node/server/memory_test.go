package server

import (
	"testing"

	"fernmoor.example/reweave/internal/cluster/space"
)

func TestHeadroomGrowsOnlyWhereItPaysAndFits(t *testing.T) {
	const mb, gb = 1 << 20, 1 << 30
	for name, c := range map[string]struct {
		heap
		memory, want uint64
	}{
		"a large fleet's import":    {heap{live: 5500 * mb, scanned: 30 * mb, churn: gb}, 64 * gb, 192 * mb},
		"its usual storm":           {heap{live: 5800 * mb, scanned: 200 * mb, churn: gb}, 16 * gb, 5800 * mb / 16},
		"its worst storm":           {heap{live: 6 * gb, scanned: 456 * mb, churn: gb}, 16 * gb, 1000 * mb},
		"twice that fleet's storm":  {heap{live: 12 * gb, scanned: 200 * mb, churn: gb}, 16 * gb, 7 * gb / 6},
		"that on a full machine":    {heap{live: 12 * gb, scanned: 200 * mb, churn: gb}, 13 * gb, 192 * mb},
		"its import":                {heap{live: 12 * gb, scanned: 30 * mb, churn: gb}, 16 * gb, 384 * mb},
		"a small fleet's flood":     {heap{live: gb, scanned: 30 * mb, churn: gb}, 16 * gb, gb},
		"that on a small machine":   {heap{live: gb, scanned: 200 * mb, churn: gb}, 2 * gb, 192 * mb},
		"a machine of unknown size": {heap{live: gb, scanned: 200 * mb, churn: gb}, 0, 192 * mb},
	} {
		if got := c.headroom(c.memory); got != c.want {
			t.Errorf("%s: %d MB, want %d", name, got/mb, c.want/mb)
		}
	}
}

func TestGarbageDoesNotPutOffItsOwnCollection(t *testing.T) {
	const mb, gb = 1 << 20, 1 << 30
	var h heap
	h.observe(6*gb, 200*mb, 0)
	want := h.headroom(16 * gb)
	for garbage := uint64(0); garbage <= want; garbage += 32 * mb {
		h.observe(6*gb, 200*mb+garbage, 32*mb)
		if got := h.headroom(16 * gb); got != want {
			t.Fatalf("%d MB of garbage raised the headroom from %d MB to %d", garbage/mb, want/mb, got/mb)
		}
	}
	h.observe(6*gb+300*mb, 500*mb, 32*mb)
	if got := h.headroom(16 * gb); got <= want {
		t.Errorf("a surge that outlived a collection left the headroom at %d MB", got/mb)
	}
}

func TestOnAFullMachineTheLimitLeavesJustTheHeadroom(t *testing.T) {
	const mb, gb = 1 << 20, 1 << 30
	const headroom, beside = 256 * mb, 100 * mb
	for _, live := range []uint64{5 * gb, 14 * gb, 60 * gb} {
		// This is memoryLimitHeapGoal in Go's runtime.
		goal := uint64(heap{live: live}.limit(headroom, beside, 0)) - beside
		goal -= goal / 100 * 3
		if left := int64(goal - live); left < headroom-mb || left > headroom+mb {
			t.Errorf("%d GB are collected after %d MB of garbage", live/gb, left/mb)
		}
	}
}

func TestOnAMachineWithRoomTheHeadroomIsNotGivenBackInEachCycle(t *testing.T) {
	const mb, gb = 1 << 20, 1 << 30
	const headroom, beside = 256 * mb, 100 * mb
	for _, live := range []uint64{5 * gb, 14 * gb, 60 * gb} {
		// This is memoryLimitGoal in Go's scavenger.
		kept := heap{live: live}.limit(headroom, beside, live) / 100 * 95
		if left := kept - beside - int64(live); left < headroom-mb || left > headroom+mb {
			t.Errorf("beside %d GB, the runtime keeps %d MB for garbage", live/gb, left/mb)
		}
	}
}

// The guards let an import or a rebuild fill a node up to a point, and a surge must not then have it killed for its garbage.
func TestGarbageFitsBesideAllThatTheGuardsAdmit(t *testing.T) {
	const mb, gb = 1 << 20, 1 << 30
	const beside = 100 * mb
	for _, memory := range []uint64{6 * gb, 16 * gb, 64 * gb} {
		for live := uint64(4 * gb); *space.SpareMemory(memory, live) > 0; live += 64 * mb {
			h := heap{live: live, scanned: 600 * mb, churn: gb}
			if limit := uint64(h.limit(h.headroom(memory), beside, space.GarbageRoom(memory, live))); limit > memory {
				t.Fatalf("with %d MB in use, a node may take %d MB of a machine's %d", live/mb, limit/mb, memory/mb)
			}
		}
	}
}
