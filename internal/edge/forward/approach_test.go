package forward

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

type willingConn struct{ StoreConn }

func (willingConn) Commit(context.Context, client.Cursors, []*api.ReadingBatch) (int, error) {
	return 0, nil
}

func TestASessionEndsWhenItHasReadUpToTheSpanToBeSkipped(t *testing.T) {
	for _, c := range []struct {
		from, to uint64
		ends     bool
	}{{0, 9, false}, {0, 10, true}, {10, 15, true}, {15, 15, false}, {0, 20, false}} {
		synctest.Test(t, func(t *testing.T) {
			f := &storer{Source: Source{Counts: new(Counts)}, lost: &api.Span{Shard: 1, From: 10, To: 20}, budget: newBudget()}
			received := make(chan *api.ReadingBatch, 2)
			received <- &api.ReadingBatch{Shard: 1, NextOffset: c.to}
			received <- &api.ReadingBatch{Shard: 0, NextOffset: 12}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if err := f.write(ctx, willingConn{}, client.Cursors{1: c.from}, received); errors.As(err, new(storeError)) != c.ends {
				t.Errorf("%+v: got %v", c, err)
			}
		})
	}
}
