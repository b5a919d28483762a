package repair_test

import (
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/shard/record"
)

func TestHintsFor(t *testing.T) {
	for _, c := range []struct {
		meters record.Prefixes
		want   repair.Hints
	}{
		{},
		{record.Prefixes{0x13: 5}, repair.Hints{AddrMask: 0xfe000000, AddrBits: 0x26000000, MostMask: 0xfe000000, MostBits: 0x26000000}},
		{record.Prefixes{0x13: 1000, 0: 1}, repair.Hints{AddrMask: 0xd8000000, AddrBits: 0, MostMask: 0xfe000000, MostBits: 0x26000000}},
		{record.Prefixes{0x13: 600, 0x12: 400, 0x7f: 1}, repair.Hints{AddrMask: 0x24000000, AddrBits: 0x24000000, MostMask: 0xfc000000, MostBits: 0x24000000}},
	} {
		if got := repair.HintsFor(&c.meters); got != c.want {
			t.Errorf("got %v, want %v", got, c.want)
		}
	}
}

func TestAnOddAddressCostsTheFleetLittleAndIsStillRepaired(t *testing.T) {
	const trials = 1000
	recovered := func(hints repair.Hints) (n int) {
		b := newBench(frame.Default(), frame.Lean, 1)
		b.hints = hints
		for range trials {
			if sent := b.send(); b.recovers(sent, b.hearModel(sent, "bytes", 1)...) {
				n++
			}
		}
		return n
	}
	alone := recovered(fleet)
	if mixed := recovered(repair.HintsFor(&record.Prefixes{0x13: 1000, 0x6c: 1})); mixed < alone-trials/100 {
		t.Errorf("recovered %d, and %d with one odd meter", alone, mixed)
	}
	if odd := recovered(repair.HintsFor(&record.Prefixes{0x13: 1, 0x6c: 1000})); odd < alone/3 {
		t.Errorf("recovered %d of the odd meter's, and %d in a fleet of its like", odd, alone)
	}
}
