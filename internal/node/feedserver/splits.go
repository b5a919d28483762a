package feedserver

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/internal/pki"
)

// errLastBatch ends one shard's part in a stream, and not the stream.
var errLastBatch = errors.New("the shard's last batch has been sent")

// children returns those of a sealed shard. Whoever has seen them sees the feeds' last ends too.
func (f *follower) children() []uint32 {
	if f.Children == nil || f.replay {
		return nil
	}
	return f.Children()
}

// atLastEnd reports whether nothing is left to send of a sealed shard but its children.
func (f *follower) atLastEnd() bool { return f.children() != nil && f.offset >= f.feed.End() }

// errMissesSplits stops every reader that does not follow splits, whichever shards it reads. A client of
// release 0.3 counts the shards once, and would wait for ever at a parent's end. It gives up on this code.
var errMissesSplits = status.Error(codes.FailedPrecondition, "the cluster's shards have been split, and this program would miss the new ones' readings: "+
	"upgrade it, and it goes on from its cursors. A program that calls the API itself must set follows_splits, and read the children that a batch names")

func (s *Server) hasSplit() bool {
	shards := s.cfg.Shards().Map
	return shards.Len() > shards.First()
}

// A reader whose streams have all ended counts for so long yet, since it may be between two nodes.
const readerLingers = 5 * time.Second

// earlierReaders are those that do not follow splits, by identity.
type earlierReaders struct {
	mu   sync.Mutex
	seen map[string]earlierReader
}

type earlierReader struct {
	streams int
	last    time.Duration
}

// admit refuses a stream that would miss a split, or notes it if it would miss the next one. The caller calls ended.
func (s *Server) admit(ctx context.Context, followsSplits bool) (ended func(), err error) {
	if followsSplits {
		return func() {}, nil
	} else if s.hasSplit() {
		return nil, errMissesSplits
	}
	id, _, _ := pki.Caller(ctx) // the gate has let it in
	count := func(streams int) {
		s.earlier.mu.Lock()
		defer s.earlier.mu.Unlock()
		s.earlier.seen[id.String()] = earlierReader{s.earlier.seen[id.String()].streams + streams, s.now()}
	}
	count(1)
	return func() { count(-1) }, nil
}

// ReadersMissingSplits names the readers that a split would stop.
func (s *Server) ReadersMissingSplits() []string {
	s.earlier.mu.Lock()
	defer s.earlier.mu.Unlock()
	maps.DeleteFunc(s.earlier.seen, func(_ string, r earlierReader) bool { return r.streams == 0 && s.now()-r.last > readerLingers })
	return slices.Sorted(maps.Keys(s.earlier.seen))
}
