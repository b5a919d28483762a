package tail

import (
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/store/numbering"
)

func TestOnlyTheDoubtsOfTheClustersOwnHistoriesAndShardsAreReplayed(t *testing.T) {
	const first, second = 7, 8 // two restores of one backup
	low, high := numbering.Base(1, 5), numbering.Base(1, 90_000)
	var p place
	for _, b := range []struct {
		shard           uint32
		offset, history uint64
	}{{0, high, first}, {0, low, second}, {0, low + 4, second}, {4, low, second}} {
		p.withhold(&api.ReadingBatch{Shard: b.shard, History: b.history, Readings: []*api.Reading{{Offset: b.offset, InDoubt: true}}})
	}
	for history, want := range map[uint64]doubtfulSpan{first: {0, high, high + 1, first}, second: {0, low, low + 5, second}} {
		top := &api.Topology{Shards: []*api.Placement{{}, {}, {}}, Histories: []*api.History{{Name: history, Era: 1}}}
		if got := p.mark.owed(top); !slices.Equal(got, []doubtfulSpan{want}) {
			t.Errorf("history %d owes %v, want %v", history, got, want)
		}
	}
}
