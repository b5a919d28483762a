package forward

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

// slowStore has one shard, and may have a time limit of its own.
type slowStore struct {
	StoreConn
	perStep, perReading, limit time.Duration
	next                       uint64
}

func (*slowStore) String() string { return "slow" }
func (*slowStore) Reopened() bool { return false }

func (s *slowStore) work(ctx context.Context, readings int) error {
	takes := s.perStep + time.Duration(readings)*s.perReading
	if s.limit > 0 && takes > s.limit {
		time.Sleep(s.limit)
		return ErrTimedOut
	}
	select {
	case <-time.After(takes):
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (s *slowStore) Open(ctx context.Context, _ Source, _ Initial) (StoreConn, client.Cursors, error) {
	return s, client.Cursors{0: s.next}, s.work(ctx, 0)
}

func (s *slowStore) Commit(ctx context.Context, _ client.Cursors, batches []*api.ReadingBatch) (int, error) {
	if err := s.work(ctx, sizeOf(batches)); err != nil {
		return 0, err
	}
	for _, b := range batches {
		for _, r := range b.Readings {
			if r.Offset == s.next {
				s.next++
			}
		}
	}
	return sizeOf(batches), nil
}

func TestASlowStoreIsNotTakenForADeadOne(t *testing.T) {
	const readings = 1000
	for name, store := range map[string]*slowStore{
		"slow to answer at all": {perStep: 70 * time.Second},
		"slow for each row":     {perReading: 300 * time.Millisecond},
		"with a time limit":     {perReading: 300 * time.Millisecond, limit: time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
			defer cancel()
			f := &storer{Source: Source{Counts: new(Counts)}, store: store, budget: newBudget(), feed: noneErased}
			for ctx.Err() == nil {
				backlog, received := new(api.ReadingBatch), make(chan *api.ReadingBatch, readings)
				for offset := store.next; offset < readings; offset++ {
					backlog.Readings = append(backlog.Readings, &api.Reading{Offset: offset})
				}
				for _, piece := range piecesOf(backlog, leastCommit) {
					received <- piece
				}
				if conn, cursors, err := f.open(ctx, nil); err == nil {
					_ = f.write(ctx, conn, cursors, received) // until it fails
				}
			}
			if counted := f.Counts.forwarded.Load(); store.next != readings || counted != readings {
				t.Errorf("a store that is %s got %d readings, of which %d in order", name, counted, store.next)
			}
		})
	}
}
