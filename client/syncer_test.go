package client

import (
	"errors"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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

func TestASyncsErrorIsNotTakenForANodes(t *testing.T) {
	for _, code := range []codes.Code{codes.Unavailable, codes.Aborted, codes.InvalidArgument} {
		t.Run(code.String(), func(t *testing.T) {
			_, c := newOneShard(t)
			failed := refusal{status.New(code, "the program's store is restarting")}
			s := c.NewSubscription("c", SubscribeOptions{Sync: func() error { return failed }})
			handle := func(*api.ReadingBatch) error { return nil }
			if err := s.Run(deadline(t), handle); !errors.Is(err, failed) {
				t.Fatalf("Run ended with %v", err)
			}
			ctx := deadline(t)
			if _, err := s.hold(ctx, 0, s.holder); err != nil {
				t.Errorf("the next Run never began: %v", err)
			}
		})
	}
}
