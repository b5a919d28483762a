package shard

import (
	"errors"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

func TestBusyNetworksLeaveANewRangeRoom(t *testing.T) {
	const room, frames = 400_000, 40
	deliveredBeside := func(stations uint64, prefixes ...frame.DevAddr) int {
		r, m := newRig(t), inNewRange(newMeter(2, frame.Lean, 0))
		r.put(newMeter(1, frame.Lean, 0))
		for i := range uint64(3000) {
			if i%500 == 0 {
				r.elect()
				r.leader.KeptRoom = room
			}
			stranger := newMeter(99, frame.Lean, 0)
			stranger.session.Addr = prefixes[i%uint64(len(prefixes))]<<25 + 1
			r.offerFrom(1+i/7%stations, r.heard(stranger, uint32(i), 0))
		}
		if k := r.state.Kept(); k.Dropped == 0 || k.Bytes > room/8*3 {
			t.Fatalf("the strangers have left %+v", k)
		}
		for fcnt := range uint32(frames) {
			r.offer(r.heard(m, fcnt, 0))
		}
		r.run(2 * timing.HoldAtMost)
		r.put(m)
		r.run(time.Second)
		r.checkFollower()
		return len(r.countersOf(m))
	}
	for _, stations := range []uint64{1, 20} {
		for _, prefixes := range [][]frame.DevAddr{{0x3c}, {0x30, 0x31, 0x32, 0x33, 0x34, 0x35}} {
			if got := deliveredBeside(stations, prefixes...); got != frames {
				t.Errorf("%d frames came beside %d networks at %d stations", got, len(prefixes), stations)
			}
		}
	}
	knownbug.Expect(t, "new-range-outgrows-its-room", func() error {
		if deliveredBeside(1, frame.DevAddr(inNewRange(newMeter(2, frame.Lean, 0)).session.Addr.Prefix())) < frames {
			return errors.New("frames were dropped, since their own range had had its share")
		}
		return nil
	})
}
