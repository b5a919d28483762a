package commands_test

import (
	"context"
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

func TestSettleTakesMoreSpansThanOneCallCarries(t *testing.T) {
	const meters = 60
	s := newSite(t)
	s.transmit(s.station(s.credential("station:"+gateway), client.StationOptions{}), 0, s.register(meters)...)
	s.delivered(meters)
	crash, stop := context.WithCancel(s.ctx)
	defer stop()
	sent := 0
	_ = s.admin.NewSubscription("crashed", client.SubscribeOptions{ManualConfirm: true}).Run(crash, func(b *api.ReadingBatch) error {
		if sent += len(b.Readings); sent == meters {
			stop()
		}
		return nil
	})
	var spans []*api.Span
	s.check(s.admin.NewSubscription("crashed", client.SubscribeOptions{ToEnd: true}).Run(s.ctx, func(b *api.ReadingBatch) error {
		spans = append(spans, b.InDoubt...)
		return nil
	}))
	if len(spans) < 3 {
		t.Fatalf("only %v are in doubt", spans)
	}
	// The first and the last are each in a call of their own.
	s.check(s.admin.Settle(s.ctx, "crashed", slices.Concat(spans[:1], slices.Repeat(spans[1:2], 2*api.MaxSpansPerCall), spans[2:])...))
	s.wantInOrder("its replay", s.lines("consumers replay crashed"), 0)
}
