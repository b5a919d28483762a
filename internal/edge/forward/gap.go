package forward

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

// A store's owner accepts a gap by deleting its cursors. The store then goes on after the readings that it has, and is moved past only
// those that the cluster no longer has. More expire while it gets going, so the owner's word holds for gapAcceptedFor.
const gapAcceptedFor = time.Minute

func (f *storer) acceptsGap() bool { return time.Since(f.gapAcceptedAt) < gapAcceptedFor }

// skipGap moves each cursor that the cluster refuses. confirmed is where the name stands.
func (f *storer) skipGap(ctx context.Context, conn StoreConn, cursors, confirmed client.Cursors) error {
	for shard, to := range confirmed {
		from := cursors[shard]
		if from >= to {
			continue
		}
		if _, err := f.firstOffset(ctx, shard, client.Cursors{shard: from}); err == nil {
			continue
		} else if status.Code(err) != codes.OutOfRange {
			return err
		}
		oldest, err := f.firstOffset(ctx, shard, nil)
		if err != nil {
			return err
		}
		if oldest > from { // or else the cursor is of a history that was given up
			to = oldest
		}
		if err := f.skip(ctx, conn, cursors, &api.Span{Shard: shard, From: from, To: to}); err != nil {
			return err
		}
	}
	return nil
}

// firstOffset returns where a reader of a shard would begin.
func (s Source) firstOffset(ctx context.Context, shard uint32, from client.Cursors) (uint64, error) {
	b, err := s.FirstBatch(ctx, shard, from)
	return b.GetNextOffset() - uint64(len(b.GetReadings())), err
}

// FirstBatch returns what a reader of a shard would get first. It takes a cursor to be of this cluster.
func (s Source) FirstBatch(ctx context.Context, shard uint32, from client.Cursors) (first *api.ReadingBatch, err error) {
	topology, err := s.Client.Topology(ctx)
	if err != nil {
		return nil, err
	}
	place, found := client.Place{Cursors: from}, errors.New("found")
	place.Adopt(topology)
	err = s.Client.ReadReadings(ctx, client.ReadOptions{Shards: []uint32{shard}, Cursors: from, Eras: place.Eras, InDoubt: true}, func(b *api.ReadingBatch) error {
		if b.Shard != shard {
			return nil
		}
		first = b
		return found
	})
	if errors.Is(err, found) {
		return first, nil
	}
	return nil, err
}

// skipLost passes the span that the operator has given up, if the store waits there. The next confirmation tells the cluster.
func (f *storer) skipLost(ctx context.Context, conn StoreConn, cursors client.Cursors) error {
	lost := f.lost
	if lost == nil || cursors[lost.Shard] < lost.From || cursors[lost.Shard] >= lost.To {
		return nil
	}
	consumer, err := f.Client.AwaitRegistration(ctx, f.Name)
	if err != nil {
		return err
	}
	if cursorsOf(consumer)[lost.Shard] < lost.To { // or else the operator has given it to `consumers skip` too
		if lost, err = f.UnreadablePart(ctx, &api.Span{Shard: lost.Shard, From: cursors[lost.Shard], To: lost.To}); err != nil {
			return fmt.Errorf("cannot skip that span: %w", err)
		} else if lost.From == lost.To {
			f.Log.Warn("nothing is skipped, since the next reading is not lost", "shard", lost.Shard, "offset", lost.From)
			return nil
		}
	}
	return f.skip(ctx, conn, cursors, lost)
}

// approach follows a session's cursor towards a span of lost readings, which may be nil.
type approach struct {
	lost    *api.Span
	cursor  uint64
	movedAt time.Time
}

// reached takes each commit's batches, and reports whether the cursor has moved into the span and stopped there.
func (a *approach) reached(committed []*api.ReadingBatch) bool {
	if a.lost == nil {
		return false
	}
	for _, b := range committed {
		if b.Shard == a.lost.Shard && b.NextOffset != a.cursor {
			a.cursor, a.movedAt = b.NextOffset, time.Now()
		}
	}
	return a.lost.From <= a.cursor && a.cursor < a.lost.To && !a.movedAt.IsZero() && time.Since(a.movedAt) >= lostAfter
}

// skip moves a store's cursor past readings that it will never get.
func (f *storer) skip(ctx context.Context, conn StoreConn, cursors client.Cursors, lost *api.Span) error {
	ctx, cancel := context.WithTimeout(ctx, StorePatience)
	defer cancel()
	if err := conn.Skip(ctx, lost); err != nil {
		return storeError{err}
	}
	f.Log.Warn("skipped lost readings", "shard", lost.Shard, "from", cursors[lost.Shard], "to", lost.To)
	cursors[lost.Shard] = lost.To
	return nil
}
