package station

import (
	"errors"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestNoSpoolIsFullWhileTheSharedRoomIsNot(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		const room = 1 << 30
		gateways, relays := rapid.IntRange(1, 30).Draw(t, "gateways"), rapid.Bool().Draw(t, "relays")
		kinds := map[int64]func(*counters) *outboxCounters{4: func(c *counters) *outboxCounters { return &c.cluster }}
		if relays {
			kinds = map[int64]func(*counters) *outboxCounters{3: kinds[4], 1: func(c *counters) *outboxCounters { return &c.server }}
		}
		r := sharedRoom{fixed: room, relays: relays}
		for range gateways { // as after a restart, with some gateways yet to be heard
			r.add(new(counters)).counts.reported.Store(rapid.Uint64Range(0, 1000).Draw(t, "heard"))
		}
		for quarters, of := range kinds {
			left := room / 4 * quarters * 2 / 5
			for _, s := range r.shares {
				has := rapid.Int64Range(0, left).Draw(t, "spooled")
				left -= has
				of(s.counts).spoolBytes.Store(has)
				of(s.counts).opened.Store(true)
			}
		}
		_ = r.divide(time.Now()) // a fixed room is not measured
		var sum int64
		for quarters, of := range kinds {
			for _, s := range r.shares {
				limit, err := s.allow(quarters).measure()
				if has := of(s.counts).spoolBytes.Load(); err != nil || limit < has+64<<10 {
					t.Fatalf("a spool of %d bytes may have %d: %v", has, limit, err)
				}
				sum += limit
			}
		}
		if sum > room {
			t.Fatalf("together they may have %d bytes", sum)
		}
	})
}

func TestASpoolHasNoShareUntilItsSizeIsKnown(t *testing.T) {
	t.Parallel()
	r := sharedRoom{fixed: 100 << 20}
	size := r.add(new(counters)).allow(4)
	r.add(new(counters))
	_ = r.divide(time.Now()) // a fixed room is not measured
	if _, err := size.measure(); !errors.Is(err, errUndivided) || size.most != r.fixed {
		t.Errorf("it is opened with %d bytes, and then measured: %v", size.most, err)
	}
}
