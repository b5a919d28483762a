package client

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/store/numbering"
)

// Backups are taken and restored in any order, and every restore draws the same salt.
func TestAReaderThatRetracesGetsEachRecordOnce(t *testing.T) {
	type cluster struct {
		histories []*api.History
		forks     numbering.Forks
		records   []int
	}
	for seed := range uint64(500) {
		r, had, made := rand.New(rand.NewPCG(seed, 0)), map[int]int{}, 0
		live, backups, stored := cluster{}, []cluster{{}}, []byte("{}")
		for range 60 {
			switch r.IntN(5) {
			case 0:
				backups = append(backups, live)
			case 1:
				live = backups[r.IntN(len(backups))]
				era := uint64(len(live.histories) + 1)
				live.histories = append(slices.Clip(live.histories), &api.History{Name: r.Uint64(), Era: era})
				live.forks = append(slices.Clip(live.forks), numbering.Fork{At: uint64(len(live.records)), Base: numbering.Base(era, 7)})
			case 2, 3:
				made++
				live.records = append(slices.Clip(live.records), made)
			case 4:
				var place Place
				if err := json.Unmarshal(stored, &place); err != nil {
					t.Fatal(err)
				}
				top := &api.Topology{Histories: live.histories}
				place.Retrace(top)
				from, known := live.forks.Position(place.Cursors[0])
				if !known || !top.Shares(place.Cursors[0], place.History(0)) {
					t.Fatalf("seed %d: the cluster would refuse %+v", seed, place)
				}
				to := from + r.Uint64N(uint64(len(live.records))-from+1)
				for at := from; at < to; at++ {
					had[live.records[at]]++
					place.Move(0, live.forks.Offset(at)+1, top.HistoryAt(live.forks.Offset(at)))
				}
				if i := slices.IndexFunc(live.records[:to], func(record int) bool { return had[record] != 1 }); i >= 0 {
					t.Fatalf("seed %d: the reader has had record %d %d times", seed, i, had[live.records[i]])
				}
				stored, _ = json.Marshal(place)
			}
		}
	}
}

func TestOnlyACursorWithNoHistoryIsAdopted(t *testing.T) {
	cursor, top := numbering.Base(1, 7), &api.Topology{Histories: []*api.History{{Name: 5, Era: 1}}}
	place := Place{Cursors: Cursors{0: cursor}}
	place.Move(1, cursor, 0) // in a cluster that was restored below level 5
	if place.Adopt(top); place.History(0) != 5 || place.History(1) != 0 {
		t.Errorf("the place is %+v", place)
	}
}
