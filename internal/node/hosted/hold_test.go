package hosted

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/cluster/space"
	"fernmoor.example/reweave/internal/shard/consumers"
)

func TestAHoldKeepsNoMoreThanHistoryWould(t *testing.T) {
	const day, feedBytes = 24 * time.Hour, 1 << 20
	names := consumers.New(nil)
	names.BeginHold(10)
	for name, c := range map[string]struct {
		lasted, history    time.Duration
		aged, historyBytes uint64
		filling, shut      bool
	}{
		"it lasts":            {lasted: time.Hour - 1, history: day, aged: 10},
		"a day shut":          {lasted: day, history: day, shut: true},
		"an hour":             {lasted: time.Hour, history: day},
		"a short history":     {lasted: time.Minute, history: time.Minute},
		"aged over a restart": {history: day, aged: 11},
		"a small history":     {history: day, historyBytes: 1000},
		"a filling disk":      {history: day, filling: true},
	} {
		disk := space.Disk{Total: 1 << 40, Retention: 1 << 30, Filling: c.filling}
		room, _ := disk.ShareRetention(c.historyBytes, space.FeedSizes{Live: []uint64{feedBytes}}, space.FeedSizes{})
		now := summary{at: day + c.lasted, delivered: 100, deletable: positions{Readings: c.aged}}
		if now.holdIsOver(c.history, feedBytes, room.Live) {
			t.Errorf("%s: a hold that never began is to be ended", name)
		}
		now.hold = seenHold{}.next(names.Hold(), false, day).next(names.Hold(), c.shut, now.at)
		if over := now.holdIsOver(c.history, feedBytes, room.Live); over == (name == "it lasts" || c.shut) {
			t.Errorf("%s: the hold is over: %v", name, over)
		}
	}
}
