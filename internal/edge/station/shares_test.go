package station

import (
	"errors"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/internal/edge/station/spool"
)

func TestNoSpoolIsFullWhileTheSharedRoomIsNot(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		const room = 1 << 30
		r := sharedRoom{fixed: room}
		for range rapid.IntRange(1, 30).Draw(t, "gateways") { // as after a restart, with some gateways yet to be heard
			r.add(new(counters)).counts.reported.Store(rapid.Uint64Range(0, 1000).Draw(t, "heard"))
		}
		left := int64(room * 2 / 5)
		for _, s := range r.shares {
			has := rapid.Int64Range(0, left).Draw(t, "spooled")
			left -= has
			s.counts.cluster.spoolBytes.Store(has)
			s.counts.cluster.opened.Store(true)
		}
		_ = r.divide(time.Now()) // a fixed room is not measured
		var sum int64
		for _, s := range r.shares {
			limit, err := s.allowance().measure()
			if has := s.counts.cluster.spoolBytes.Load(); err != nil || limit < has+64<<10 {
				t.Fatalf("a spool of %d bytes may have %d: %v", has, limit, err)
			}
			sum += limit
		}
		if sum > room {
			t.Fatalf("together they may have %d bytes", sum)
		}
	})
}

func TestASpoolHasNoShareUntilItsSizeIsKnown(t *testing.T) {
	t.Parallel()
	r := sharedRoom{fixed: 100 << 20}
	size := r.add(new(counters)).allowance()
	r.add(new(counters))
	_ = r.divide(time.Now()) // a fixed room is not measured
	if _, err := size.measure(); !errors.Is(err, errUndivided) || size.most != r.fixed {
		t.Errorf("it is opened with %d bytes, and then measured: %v", size.most, err)
	}
}

func TestAFloodLeavesEachGatewayThePartThatItsTrafficEarns(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		const room = 64 << 20
		r, now, total := sharedRoom{fixed: room}, time.Now(), uint64(0)
		for range rapid.IntRange(2, 30).Draw(t, "gateways") {
			counts, heard := new(counters), rapid.Uint64Range(0, 10_000_000).Draw(t, "heard")
			counts.cluster.opened.Store(true)
			r.add(counts).counts.reported.Store(heard)
			total += heard
		}
		flooded := r.shares[0]
		for range 100 {
			_ = r.divide(now) // a fixed room is not measured
			grown := max(flooded.bytes.Load()-flooded.counts.cluster.spoolBytes.Load(), 0)
			frames := uint64(grown/spool.UsualReportBytes + 1)
			flooded.counts.cluster.spoolBytes.Add(grown)
			flooded.counts.reported.Add(frames)
			total += frames
		}
		_ = r.divide(now)
		sum := flooded.bytes.Load()
		for _, s := range r.shares[1:] {
			due := room / 2 * (1/float64(len(r.shares)) + float64(s.counts.reported.Load())/float64(total))
			if sum += s.bytes.Load(); float64(s.bytes.Load()) < 0.99*due || sum > room {
				t.Fatalf("a gateway that is due %.0f bytes may have %d, and all so far %d", due, s.bytes.Load(), sum)
			}
		}
	})
}
