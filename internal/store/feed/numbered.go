package feed

import (
	"context"
	"fmt"

	"fernmoor.example/reweave/internal/store/numbering"
)

// Numbered is a feed as consumers see it. The rest of this package counts
// records from 0 with no gap, which package numbering calls their positions.
type Numbered struct{ feed *Feed }

// Numbered returns the consumers' view of the feed.
func (f *Feed) Numbered() Numbered { return Numbered{f} }

// Renumber sets the feed's forks. It must come before any record past a new one is published.
func (f *Feed) Renumber(forks numbering.Forks) { f.forks.Store(&forks) }

// Forks returns those of every record that was published before the call.
func (n Numbered) Forks() numbering.Forks {
	if forks := n.feed.forks.Load(); forks != nil {
		return *forks
	}
	return nil
}

// End returns the offset that the next record will have.
func (n Numbered) End() uint64 {
	end := n.feed.End()
	return n.Forks().Offset(end)
}

// Search is Feed.Search, whose records have consumers' offsets.
func (n Numbered) Search(ctx context.Context, q Query) (found []Record, complete bool, err error) {
	return n.feed.Search(ctx, q)
}

// Oldest returns the first offset that is kept.
func (n Numbered) Oldest() (uint64, error) {
	oldest, err := n.feed.Oldest()
	if err == nil && oldest > n.feed.expired.Load() && n.feed.startState() == startUnasked {
		err = errStartInDoubt
	}
	return n.Forks().Offset(max(oldest, n.feed.expired.Load())), err
}

// Expired reports whether an offset has passed its age, though its file may still be there.
func (n Numbered) Expired(offset uint64) bool {
	position, known := n.Forks().Resume(offset)
	return known && position < n.feed.expired.Load()
}

// InMemory reports whether an offset can be read without the disk.
func (n Numbered) InMemory(offset uint64) bool {
	position, _ := n.Forks().Position(offset)
	f := n.feed
	f.mu.Lock()
	defer f.mu.Unlock()
	return position >= f.open.first() || len(f.tail) > 0 && position >= f.tail[0].first()
}

// NewReader returns a reader, for one goroutine.
func (n Numbered) NewReader() NumberedReader {
	reader := n.feed.impatientReader()
	reader.unpacked = n.feed.Unpacked
	return NumberedReader{n, reader}
}

// NumberedReader is a Reader of a Numbered feed.
type NumberedReader struct {
	feed Numbered
	*Reader
}

// Read is Reader.Read, but stops at a fork, and returns nothing for an offset that no record has.
func (r NumberedReader) Read(offset uint64) (Run, error) {
	position, _ := r.feed.Forks().Position(offset)
	run, err := r.Reader.Read(position)
	forks := r.feed.Forks() // again, for a fork that came just before these records
	if err != nil || forks.Offset(position) != offset {
		return Run{First: offset, End: offset}, err
	}
	run.First, run.End = offset, offset+forks.Consecutive(run.First, run.End)
	return run, nil
}

// Readable is Reader.Readable, and also passes over what has expired.
func (r NumberedReader) Readable(offset uint64) (uint64, error) {
	position, known := r.feed.Forks().Resume(offset)
	if !known {
		return 0, fmt.Errorf("offset %d is of another history", offset)
	}
	position, err := r.Reader.Readable(max(position, r.feed.feed.expired.Load()))
	return r.feed.Forks().Offset(position), err
}
