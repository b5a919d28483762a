package hosted

import (
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
)

func TestEveryRangeIsTheFleetsUntilTheShardsHaveLoaded(t *testing.T) {
	const known, other frame.DevAddr = 0x26000001, 0x10000001
	var f fleet
	var prefixes record.Prefixes
	prefixes[known.Prefix()] = 1
	if f.learn(&prefixes, false, nil); !f.all.Load().covers(other) {
		t.Error("a range is left out while a shard may yet show it")
	}
	for _, current := range []bool{true, false} {
		if f.learn(&prefixes, current, nil); f.all.Load().covers(other) || !f.all.Load().covers(known) {
			t.Errorf("with the shards loaded, the ranges are %x", *f.all.Load())
		}
	}
}
