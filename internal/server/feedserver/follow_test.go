package feedserver

import (
	"io"
	"math"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/store/feed"
)

func TestATrimMovesOnlyAReaderThatHasNotBegun(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	records := feed.New(t.TempDir())
	defer records.Close()
	for range 200 { // a block each, so over a segment
		records.Append(make([]byte, feed.MaxRecord))
	}
	records.Publish()
	image := records.Capture()
	must(image.Save(io.Discard))
	must(image.Saved())
	s := New(Config{Shards: control.Shards{Count: 1}, Replica: func(uint32) (*Replica, error) {
		return &Replica{Readings: records.Numbered(), InTouch: func() bool { return true }, Replaced: func() bool { return false }}, nil
	}})
	fromOldest := func() *follower {
		f, err := s.newFollower(0, false)
		must(err)
		must(f.seekOldest())
		return f
	}
	var last uint64
	read := func(f *follower) error {
		run, err := f.take(math.MaxUint64)
		last = run.First
		return err
	}
	begun, waiting := fromOldest(), fromOldest()
	must(read(begun))
	must(records.Trim(feed.Retention{Needed: math.MaxUint64}))
	if err := read(begun); status.Code(err) != codes.OutOfRange {
		t.Errorf("a reader that was overtaken got %v", err)
	}
	oldest, err := records.Oldest()
	must(err)
	if must(read(waiting)); last != oldest || oldest == 0 {
		t.Errorf("it began at %d, and the oldest is %d", last, oldest)
	}
}
