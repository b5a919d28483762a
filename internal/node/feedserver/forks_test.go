package feedserver

import (
	"context"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/meters/fanout"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/feed"
	"fernmoor.example/reweave/internal/store/numbering"
)

const ours, theirs = 11, 12

// afterALoss returns a server whose feed jumps to base. Every command ends with the given error.
func afterALoss(t *testing.T, failure error) (_ *Server, base uint64) {
	base = numbering.Base(1, 7)
	records := feed.New(t.TempDir(), feed.Options{})
	t.Cleanup(func() { records.Close() })
	for range 10 {
		records.Append(record.ErasedReading)
	}
	records.Renumber(numbering.Forks{{At: 2, Base: base}})
	records.Publish()
	top := &api.Topology{Histories: []*api.History{{Name: ours, Era: 1, Witnesses: []*api.Witness{{Consumer: "table", Histories: []uint64{theirs}}}}}}
	shards := fanout.Shards{Map: shardmap.Even(1), Execute: func(context.Context, int, *commandpb.Command) (*commandpb.Result, error) {
		return &commandpb.Result{Topology: top}, failure
	}}
	return New(Config{Shards: func() fanout.Shards { return shards }, Topology: func() *api.Topology { return top }, Replica: func(uint32) (*Replica, error) {
		return &Replica{Readings: records.Numbered(), InTouch: func() bool { return true }, Replaced: func() bool { return false }}, nil
	}}), base
}

// Two accepted losses that never heard of each other begin the same era, and happen to draw the same salt.
func TestACursorOfAnotherHistoryIsRefused(t *testing.T) {
	s, base := afterALoss(t, nil)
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

func TestANodeThatMayHaveBeenGivenUpEndsNoReader(t *testing.T) {
	s, base := afterALoss(t, status.Error(codes.Unavailable, "no leader"))
	err := s.read(&api.ReadRequest{Cursors: []*api.Cursor{{Offset: base, History: theirs}}, FollowsSplits: true}, new(firstBatch), false)
	if status.Code(err) != codes.Unavailable {
		t.Error(err)
	}
}

func TestAConfirmationNeedsANameOnlyWhereAnotherHistorysCursorsArePlaced(t *testing.T) {
	s, base := afterALoss(t, nil)
	taken := func(offset, history uint64) bool {
		return s.checkConfirmed(t.Context(), "topic", &api.Cursor{Offset: offset, History: history}) == nil
	}
	if taken(base, 0) || taken(base, theirs) || !taken(base, ours) || !taken(5, 0) {
		t.Error("a cursor is misjudged")
	}
	s.cfg.Topology().Histories[0].Witnesses = nil
	if !taken(base, 0) {
		t.Error("a cursor with no name is refused after a single restore")
	}
}

// Until its first leader has forked it, a restored feed ends at the cursor that a witness has from another restore.
func TestARestoredFeedGivesNoCursorThatItWouldRefuse(t *testing.T) {
	s, base := afterALoss(t, nil)
	end := base + 8
	s.cfg.Topology().Histories[0].Foreign = []*api.ForeignOffsets{{From: base, To: end + 1}}
	for name, request := range map[string]*api.ReadRequest{
		"the witness":  {Cursors: []*api.Cursor{{Offset: end, History: theirs}}, Consumer: "table", FollowsSplits: true},
		"a new reader": {ShardsFromNewest: []uint32{0}, FollowsSplits: true},
	} {
		var sent firstBatch
		if err := s.read(request, &sent, false); len(sent.from) > 0 || status.Code(err) != codes.Unavailable {
			t.Errorf("%s got batches from %v, and %v", name, sent.from, err)
		}
	}
}
