package shard

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/shard/kept"
)

func TestBusyNetworksLeaveANewRangeRoom(t *testing.T) {
	const room, frames = 400_000, 40
	deliveredBeside := func(stations uint64, prefixes ...frame.DevAddr) int {
		r, m := newRig(t), inNewRange(newMeter(2, frame.Lean, 0))
		r.put(newMeter(1, frame.Lean, 0))
		for i := range uint64(3000) {
			if i%500 == 0 {
				r.elect()
				r.leader.KeptRoom, r.leader.Lengths = room, usualLength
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
	if got := deliveredBeside(1, frame.DevAddr(inNewRange(newMeter(2, frame.Lean, 0)).session.Addr.Prefix())); got != frames {
		t.Errorf("%d frames came beside a busy sender under their own prefix", got)
	}
}

// A public network has the prefix, and thousands of devices that send other lengths. The keys come after the history has gone.
func TestAWholeNetworkUnderItsPrefixLeavesANewRangeRoom(t *testing.T) {
	const room, meters, frames = 400_000, 20, 10
	for _, profile := range []frame.Profile{frame.Plain, frame.Lean} {
		r := newRig(t)
		r.put(newMeter(1, profile, 0))
		elect := func() { r.elect(); r.leader.KeptRoom, r.leader.Lengths = room, usualLength }
		elect()
		for i := range uint64(3000) {
			report := r.heardAt(inNewRange(newMeter(1000+i, frame.Plain, 0)), 1+int(i%30), 0)
			report.Crc = api.RadioCRC_RADIO_CRC_GOOD
			r.offerFrom(1+i%5, report)
		}
		before := r.state.Kept()
		for fcnt := range uint32(frames) {
			for eui := range uint64(meters) {
				r.offer(r.heard(inNewRange(newMeter(2+eui, profile, 0)), fcnt, 0))
			}
			elect()
		}
		r.run(2 * timing.HoldAtMost)
		if k := r.state.Kept(); before.Dropped == 0 || before.Bytes > room/4 || k.Bytes > room/2 {
			t.Fatalf("the strangers have left %+v, and then there is %+v", before, k)
		}
		r.wait(70 * time.Hour)
		for eui := range uint64(meters) {
			m := inNewRange(newMeter(2+eui, profile, 0))
			r.put(m)
			r.run(time.Second)
			r.wantCounters(m, count(0, frames)...)
		}
		r.checkFollower()
	}
}

func TestLookalikesLeaveTheFleetHalfOfTheRoom(t *testing.T) {
	const room = 200_000
	r := newRig(t)
	r.put(newMeter(1, frame.Lean, 0))
	for i := range uint64(4000) {
		if i%500 == 0 {
			r.elect()
			r.leader.KeptRoom, r.leader.Lengths = room, usualLength
		}
		stranger := newMeter(99, frame.Lean, 0)
		stranger.session.Addr = frame.DevAddr(0x30+i%40)<<25 + frame.DevAddr(i)
		r.offerFrom(1+i%20, r.heard(stranger, 0, 0))
	}
	if k := r.state.Kept(); k.Bytes < room/8*3 || k.Bytes > room/2 {
		t.Errorf("they have left %+v", k)
	}
}

func usualLength() frame.Lengths { return frame.Lengths{frame.DefaultReadingLen} }

// Its log is short enough for experiments/shardlogs to freeze.
func TestALookalikesRoomOutlastsAnImage(t *testing.T) {
	r := newRig(t)
	r.put(newMeter(1, frame.Lean, 0))
	r.leader.KeptRoom, r.leader.Lengths = 20_000, usualLength
	var addr frame.DevAddr
	for i := range uint64(150) {
		stranger := inNewRange(newMeter(2+i, frame.Lean, 0))
		addr = stranger.session.Addr
		r.offerFrom(1+i%20, r.heard(stranger, 0, 0))
	}
	before, _ := kept.LookalikeBytes(&r.state.kept.View, addr)
	r.elect()
	if after, _ := kept.LookalikeBytes(&r.state.kept.View, addr); before == 0 || after != before {
		t.Errorf("lookalikes took %d bytes, and now %d", before, after)
	}
}
