package search

import (
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
)

func TestFramesOfEverNewSizesCannotFillTheMemory(t *testing.T) {
	u := unusualTables{usedAt: map[*frame.Layout]time.Duration{}}
	inUse, late := frame.LayoutOf(frame.Lean, 240), frame.LayoutOf(frame.Lean, 246)
	if u.admit(inUse, false, 0) || !u.admit(inUse, true, 0) || !u.admit(inUse, false, 0) {
		t.Fatal("only a frame that may be a meter's should get new tables, and then any may use them")
	}
	for size := 239; size > 15; size-- {
		u.admit(frame.LayoutOf(frame.Lean, size), true, 0)
	}
	if u.bytes > unusualBytes || u.admit(late, true, keptIdle) || !u.admit(inUse, true, keptIdle) {
		t.Fatalf("%d tables take %d bytes", len(u.usedAt), u.bytes)
	}
	if !u.admit(late, true, 2*keptIdle) || len(u.usedAt) != 2 {
		t.Errorf("idle tables should have made room, and %d are left", len(u.usedAt))
	}
}
