package feedserver

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/store/feed"
	"fernmoor.example/reweave/internal/store/numbering"
)

// Two accepted losses that never heard of each other begin the same era, and happen to draw the same salt.
func TestACursorOfAnotherHistoryIsRefused(t *testing.T) {
	const ours, theirs = 11, 12
	base := numbering.Base(1, 7)
	records := feed.New(t.TempDir(), feed.Options{})
	defer records.Close()
	for range 10 {
		records.Append(record.ErasedReading)
	}
	records.Renumber(numbering.Forks{{At: 2, Base: base}})
	records.Publish()
	top := &api.Topology{Histories: []*api.History{{Name: ours, Era: 1, Witnesses: []*api.Witness{{Consumer: "table", Histories: []uint64{theirs}}}}}}
	s := New(Config{Shards: evenShards(1), Topology: func() *api.Topology { return top }, Replica: func(uint32) (*Replica, error) {
		return &Replica{Readings: records.Numbered(), InTouch: func() bool { return true }, Replaced: func() bool { return false }}, nil
	}})
	for name, c := range map[string]struct {
		offset, history uint64
		consumer        string
		served          bool
	}{
		"this history's":              {base + 5, ours, "", true},
		"the other's":                 {base + 5, theirs, "", false},
		"one with no name":            {base + 5, 0, "", false},
		"one from before the loss":    {5, 0, "", true},
		"a witness's":                 {base + 5, theirs, "table", true},
		"another forwarder's":         {base + 5, theirs, "topic", false},
		"a witness's, of a third one": {base + 5, 13, "table", false},
	} {
		var sent firstBatch
		err := s.read(&api.ReadRequest{Cursors: []*api.Cursor{{Offset: c.offset, History: c.history}}, Consumer: c.consumer, FollowsSplits: true}, &sent, false)
		if served := len(sent.from) > 0; served != c.served || !served && status.Code(err) != codes.OutOfRange {
			t.Errorf("%s: served is %v, with %v", name, served, err)
		}
	}
}
