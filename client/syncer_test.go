package client

import (
	"errors"
	"sync/atomic"
	"testing"

	"fernmoor.example/reweave/api"
)

func TestNothingIsConfirmedAfterASyncHasFailedOnce(t *testing.T) {
	f, c := newOneShard(t)
	var told atomic.Bool
	failed := errors.New("the disk has failed")
	s := c.NewSubscription("c", SubscribeOptions{Finish: true, Sync: func() error {
		if told.Swap(true) {
			return nil
		}
		return failed
	}})
	err := s.Run(deadline(t), func(*api.ReadingBatch) error { return nil })
	if r := must(execute(f, f.registry.Get, "c")); !errors.Is(err, failed) || r.Confirmed > 0 {
		t.Errorf("the first sync failed, and the cluster has %v: %v", r, err)
	}
}
