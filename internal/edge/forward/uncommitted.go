package forward

import (
	"context"
	"errors"
	"time"

	"fernmoor.example/reweave/api"
)

// drainedAfter is how long no batch must come, to show that the streams' buffers are empty.
const drainedAfter = 250 * time.Millisecond

// piecesOf divides a batch so that no piece has more than so many readings. The batch itself becomes the last.
func piecesOf(b *api.ReadingBatch, most int) (pieces []*api.ReadingBatch) {
	for len(b.Readings) > most {
		typed := min(len(b.Types), most)
		pieces = append(pieces, &api.ReadingBatch{Shard: b.Shard, Readings: b.Readings[:most], Types: b.Types[:typed], NextOffset: b.Readings[most].Offset, History: b.History})
		b.Readings, b.Types = b.Readings[most:], b.Types[typed:]
	}
	return append(pieces, b)
}

// uncommitted has the batches that wait for a transaction.
type uncommitted struct {
	received <-chan *api.ReadingBatch
	pieces   []*api.ReadingBatch // of one that was too large, and they come first
	// Each batch that waits, here or in the streams' buffers, has left the cluster since drainedAt.
	drainedAt time.Time
	wakes     func() bool // if set, it may end a quiet while early
}

// next returns a transaction's batches, or none after a quiet while.
func (u *uncommitted) next(ctx context.Context, readings int) (group []*api.ReadingBatch, _ error) {
	for began := time.Now(); len(u.pieces) == 0; {
		now := time.Now()
		// After a stall or a freeze, the buffers may hold more even while the channel is empty.
		if len(u.received) == 0 && passed(u.drainedAt, now) < TrustedFor/2 {
			u.drainedAt = now
		}
		select {
		case first := <-u.received:
			if readings >= leastCommit {
				return Gather(first, u.received, readings), nil
			}
			u.pieces = piecesOf(first, readings)
		case <-time.After(drainedAfter):
			if len(u.received) == 0 {
				u.drainedAt = now
			}
			if time.Since(began) >= checkIdleEvery || u.wakes != nil && u.wakes() {
				return nil, nil
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	group, u.pieces = u.pieces[:1], u.pieces[1:]
	return group, nil
}

// transaction has the readings of one Commit, which may be erased while they wait.
type transaction struct {
	rereader
	group []*api.ReadingBatch
	items []*Item // one for each reading of the group
}

// hold dates the readings of a group that left the cluster at readAt or later. None left it before it was heard.
func (r rereader) hold(group []*api.ReadingBatch, readAt time.Time) transaction {
	held, now := transaction{r, group, make([]*Item, 0, sizeOf(group))}, time.Now()
	for _, b := range group {
		for _, p := range itemsOf(b, false) {
			p.readAt = readAt
			if heard := now.Add(-now.Sub(time.UnixMilli(p.Reading.TimeUnixMs))); heard.After(readAt) && !heard.After(now) && !p.Reading.TimeUncertain {
				p.readAt = heard
			}
			held.items = append(held.items, p)
		}
	}
	return held
}

// blankErased reports whether any readings have been erased since they were read or last checked.
func (h transaction) blankErased(ctx context.Context) (some bool, _ error) {
	err := h.reread(ctx, h.items)
	items := h.items
	for _, b := range h.group {
		for i := range b.Readings {
			some, b.Readings[i] = some || b.Readings[i] != items[i].Reading, items[i].Reading
		}
		items = items[len(b.Readings):]
	}
	return some, err
}

type transactionKey struct{}

var errErasedMeanwhile = errors.New("a meter was erased while its readings were on their way, so their transaction is given up")

// MayCommit is for a StoreConn that has written the readings of a Commit, and is about to end the transaction. The store may have kept it waiting.
func MayCommit(ctx context.Context) error {
	held, _ := ctx.Value(transactionKey{}).(transaction)
	if some, err := held.blankErased(ctx); !some {
		return err
	}
	return errErasedMeanwhile
}
