package admin

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
)

func TestAHistoryBoundsItsGapsHoweverItsReadingsLieAcrossASplit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var listed [2][]*api.Reading
		var unlisted [2][]usedCounter
		for fcnt := range uint32(20) {
			switch shard := rapid.IntRange(0, 1).Draw(t, "shard"); rapid.SampledFrom([]string{"unlisted", "listed", "lost"}).Draw(t, "fate") {
			case "listed":
				listed[shard] = append(listed[shard], &api.Reading{Fcnt: fcnt})
			case "unlisted":
				unlisted[shard] = append(unlisted[shard], usedCounter{fcnt: fcnt})
			}
		}
		all := slices.Concat(listed[:]...)
		got := neighbours(all, usedBy(slices.Concat(endsOfRuns(listed[0], unlisted[0]), endsOfRuns(listed[1], unlisted[1])), false))
		if want := neighbours(all, slices.Concat(unlisted[:]...)); !slices.Equal(usedBy(got, false), usedBy(want, false)) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}
