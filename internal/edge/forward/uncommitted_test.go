package forward

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

func noneErased(context.Context, *api.Span, func(*api.ReadingBatch) error) error { return nil }

// stallingConn takes so long over its first transaction.
type stallingConn struct {
	StoreConn
	stall  time.Duration
	stored []uint64
}

func (c *stallingConn) Commit(ctx context.Context, _ client.Cursors, batches []*api.ReadingBatch) (int, error) {
	time.Sleep(c.stall)
	c.stall = 0
	if err := MayCommit(ctx); err != nil {
		return 0, err
	}
	for _, b := range batches {
		for _, r := range b.Readings {
			if !r.Erased {
				c.stored = append(c.stored, r.Offset)
			}
		}
	}
	return 0, nil
}

// Readings come 0.1 s apart, and the channel has room for one. So the first is in the transaction, and the last two are still in the stream.
func TestAStoreGetsNoReadingThatWasErasedWhileItStalled(t *testing.T) {
	for _, c := range []struct {
		stall  time.Duration
		erased uint64
		stored []uint64
	}{{0, 9, []uint64{0, 1, 2, 3}}, {time.Minute, 0, nil}, {time.Minute, 1, []uint64{0, 2, 3}}, {time.Minute, 3, []uint64{0, 1, 2}}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			conn, received := &stallingConn{stall: c.stall}, make(chan *api.ReadingBatch, 1)
			f := &storer{Source: Source{Counts: new(Counts)}, budget: budget{readings: leastCommit, patience: mostPatience}}
			f.feed = func(_ context.Context, span *api.Span, handle func(*api.ReadingBatch) error) error {
				if c.stall == 0 {
					t.Errorf("%v is read again, though the store keeps up", span)
				}
				return handle(&api.ReadingBatch{Readings: []*api.Reading{{Offset: c.erased, Erased: true}}})
			}
			go func() {
				time.Sleep(time.Minute)
				for offset := range uint64(4) {
					select {
					case received <- &api.ReadingBatch{Readings: []*api.Reading{{Offset: offset}}}:
						time.Sleep(100 * time.Millisecond)
					case <-ctx.Done():
						return
					}
				}
			}()
			time.Sleep(time.Minute - time.Second)
			err := f.write(ctx, conn, client.Cursors{}, received)
			if !slices.Equal(conn.stored, c.stored) || errors.As(err, new(storeError)) != (c.stored == nil) {
				t.Errorf("%+v: it stored %v: %v", c, conn.stored, err)
			}
		})
	}
}

// A store's budget may be far above what a thin link has brought, and that above what it can bring again in time.
func TestATransactionShrinksUntilItsReadingsCanBeChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readings, perReading = 1000, 5 * time.Millisecond
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		f, conn := &storer{Source: Source{Counts: new(Counts)}, budget: newBudget()}, new(stallingConn)
		f.feed = func(ctx context.Context, span *api.Span, _ func(*api.ReadingBatch) error) error {
			select {
			case <-time.After(time.Duration(span.To-span.From) * perReading):
			case <-ctx.Done():
			}
			return ctx.Err()
		}
		for ctx.Err() == nil {
			backlog, received := new(api.ReadingBatch), make(chan *api.ReadingBatch, readings)
			for offset := len(conn.stored); offset < readings; offset++ {
				backlog.Readings = append(backlog.Readings, &api.Reading{Offset: uint64(offset)})
			}
			for _, piece := range piecesOf(backlog, leastCommit) {
				received <- piece
			}
			conn.stall = TrustedFor
			_ = f.write(ctx, conn, client.Cursors{}, received) // until it fails
		}
		if len(conn.stored) != readings {
			t.Errorf("it stored %d of %d readings", len(conn.stored), readings)
		}
	})
}

func TestOneUnansweredCheckDoesNotSlowASlowStoreForGood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBudget()
		before := b.limit()
		b.note(nil, 0, errUnchecked)
		for end := time.Now().Add(smallerFor); time.Now().Before(end); time.Sleep(2 * quickCommit) {
			b.note([]*api.ReadingBatch{{Readings: make([]*api.Reading, b.limit())}}, 2*quickCommit, nil)
		}
		if b.limit() != before {
			t.Errorf("its transactions take %d readings, and took %d before", b.limit(), before)
		}
	})
}
