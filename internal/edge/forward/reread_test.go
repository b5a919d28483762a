package forward

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

func TestWhatFollowsAStallIsAgedUnlessItWasHeardSince(t *testing.T) {
	now := time.Now()
	s := stalls{now, map[uint32]stall{}}
	for _, c := range []struct {
		what            string
		after, heardAgo time.Duration
		readings, aged  int
	}{
		{"a backlog", time.Second, time.Hour, 10, 0},
		{"the first batch after a stall", time.Minute, time.Minute, 10, 10},
		{"a live one", 0, time.Second, 10, 0},
		{"one by a clock that is ahead", 0, -time.Hour, 10, 10},
		{"more than can have waited", 0, time.Minute, api.SubscriptionAhead, api.SubscriptionAhead - 30},
	} {
		now = now.Add(c.after)
		items, aged := make([]*Item, c.readings), 0
		for i := range items {
			items[i] = &Item{Reading: &api.Reading{TimeUnixMs: now.Add(-c.heardAgo).UnixMilli()}}
		}
		s.date(3, items, now, now)
		for _, p := range items {
			if IsAged(p.readAt, now) {
				aged++
			}
		}
		if aged != c.aged {
			t.Errorf("%s: %d are aged, want %d", c.what, aged, c.aged)
		}
	}
}

// haltingConn delivers one item, and then cannot have the others checked.
type haltingConn struct{ Conn }

func (haltingConn) Send(_ context.Context, items []*Item) error {
	items[0].SetFate(Delivered)
	return fmt.Errorf("the target: %w", errUnchecked)
}

func TestWhatATargetCouldNotHaveCheckedStaysAheadOfTheRest(t *testing.T) {
	var items []*Item
	for range 10 {
		items = append(items, &Item{Reading: new(api.Reading), readAt: time.Now().Add(time.Hour)})
	}
	s := &Subscriber{Source: Source{Counts: new(Counts)}, Pace: NewPace(8)}
	if rest, _ := s.sendPortion(t.Context(), haltingConn{}, items); !slices.Equal(rest, items[1:]) {
		t.Errorf("%d items are left to send, want 9", len(rest))
	}
}
