package shard

import (
	"errors"
	"iter"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/leader/retry"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/view"
	"fernmoor.example/reweave/internal/verify"
)

func inNewRange(m meter) meter {
	m.session.Addr += 1 << 26
	m.DevAddr = uint32(m.session.Addr)
	return m
}

// fillOthersShare sends another network's frames, in the new range, until they are no longer kept.
func (r *rig) fillOthersShare() {
	stranger := inNewRange(newMeter(99, frame.Lean, 0))
	for fcnt := uint32(0); r.state.Kept().Dropped == 0; fcnt++ {
		r.offer(r.heard(stranger, fcnt, 0))
		r.wait(time.Second)
	}
}

func TestFramesThatComeFastAreKeptOnce(t *testing.T) {
	const frames = 60_000
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	for fcnt := range uint32(frames) {
		r.offerFrom(1, r.heard(m, fcnt, 0))
	}
	if r.run(10 * time.Second); r.state.Kept().Added != frames {
		t.Errorf("%+v", r.state.Kept())
	}
}

func TestFramesOfANewRangeAreKept(t *testing.T) {
	r, early := newRig(t), inNewRange(newMeter(2, frame.Lean, 0))
	r.put(newMeter(1, frame.Lean, 0))
	r.offer(r.heard(early, 0, 0))
	r.run(2 * timing.HoldAtMost)
	r.wait(70 * time.Hour)
	r.put(early)
	r.run(time.Second)
	r.wantCounters(early, 0)
}

func TestOtherNetworksFramesAreNeverRefusedAndLeaveTheFleetItsRoom(t *testing.T) {
	const room = 40_000
	r, late := newRig(t), newMeter(2, frame.Lean, 0)
	r.leader.KeptRoom = room
	r.put(newMeter(1, frame.Lean, 0))
	r.fillOthersShare()
	if k := r.state.Kept(); k.Claimed() > room/4 {
		t.Fatalf("%+v", k)
	}
	for fcnt := range uint32(100) {
		r.offer(r.heard(late, fcnt, 0))
	}
	r.put(late)
	r.run(time.Second)
	r.wantCounters(late, count(0, 100)...)
}

func TestAHeldFrameOutlastsAnElectionAfterItsRangesFirstImport(t *testing.T) {
	for _, room := range []uint64{10_000, 1 << 30} { // the new leader has the same, or more
		holdAcrossAnElection(t, room)
	}
}

func holdAcrossAnElection(t *testing.T, room uint64) {
	r, early := newRig(t), inNewRange(newMeter(2, frame.Lean, 0))
	r.leader.KeptRoom = 10_000
	r.put(newMeter(1, frame.Lean, 0))
	r.fillOthersShare()
	added := r.state.Kept().Added
	if r.offer(r.heard(early, 0, 0)); r.state.Kept().Added != added {
		t.Fatal("the frame was to be held only")
	}
	r.put(early)
	r.elect()
	r.leader.KeptRoom = room
	r.run(2 * timing.HoldAtMost)
	r.wantCounters(early, 0)
}

func TestAFrameOfTheFleetThatFindsNoRoomIsRefused(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.leader.KeptRoom = 2000
	var taken, refused []uint32
	for fcnt := range uint32(50) {
		r.leader.Admit(r.now, mustTake+1, record.AppendReport(nil, r.heard(m, fcnt, 0), 1, 0))
		r.commit()
		if a := pop(&r.answers); len(a.Refused) == 0 {
			taken = append(taken, fcnt)
		} else if a.Refused[0].Reason == api.RefusalReason_REFUSAL_REASON_DISK_FULL {
			refused = append(refused, fcnt)
		}
	}
	r.offer(r.heard(m, 0, 0)) // a further copy needs no room
	r.run(2 * timing.HoldAtMost)
	if len(refused) == 0 || len(r.verdicts) != len(taken)+1 {
		t.Fatalf("%d were taken, %d refused, and %d judged", len(taken), len(refused), len(r.verdicts))
	}
	r.put(m)
	r.run(time.Second)
	r.wantCounters(m, taken...)
}

func TestALateCopyOfAKeptFrameHasItsOwn72Hours(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.offer(r.heard(m, 0, 0))
	r.run(2 * timing.HoldAtMost)
	r.wait(71 * time.Hour)
	r.offer(r.heard(m, 0, 0))
	r.run(2 * timing.HoldAtMost)
	r.wait(71 * time.Hour)
	r.put(m)
	r.run(time.Second)
	r.wantCounters(m, 0)
}

// readThrough has the present leader read kept frames from a disk on which some are bad.
func (r *rig) readThrough(bad func(offset uint64) bool) {
	index := new(retry.Index)
	r.gather = func(round *retry.Round) {
		_ = index.Gather(round, func(offset uint64) (iter.Seq2[uint64, []byte], error) {
			if bad(offset) {
				return nil, errors.ErrUnsupported
			}
			return r.kept.read(offset)
		}, 0)
	}
}

func TestABadBlockOfKeptFramesHoldsUpOnlyItsOwn(t *testing.T) {
	for _, indexed := range []bool{false, true} {
		for _, election := range []bool{false, true} {
			r, spoilt := newRig(t), !indexed
			r.readThrough(func(offset uint64) bool { return spoilt && offset >= 50 && offset < 100 })
			fleet := []meter{newMeter(1, frame.Lean, 100), newMeter(2, frame.Lean, 100), newMeter(3, frame.Lean, 100)}
			for fcnt := range uint32(50) { // the first meter has frames on both sides of the block's end, and the second only within it
				r.offer(r.heard(fleet[2], fcnt, 0))
			}
			for fcnt := range uint32(25) {
				r.offer(r.heard(fleet[1], fcnt, 0))
			}
			for fcnt := range uint32(50) {
				r.offer(r.heard(fleet[0], fcnt, 0))
			}
			r.put(newMeter(4, frame.Lean, 0))
			r.run(2 * timing.HoldAtMost)
			spoilt = true
			for _, m := range fleet {
				r.put(m)
			}
			r.run(10 * time.Second)
			r.wantCounters(fleet[2], count(0, 50)...)
			r.wantCounters(fleet[0], count(25, 50)...)
			if got := r.leader.UnreadKept(); got != 50 {
				t.Errorf("%d frames are counted as unread", got)
			}
			if spoilt = false; election {
				r.elect()
			}
			r.run(5 * time.Second)
			r.wantCounters(fleet[1], count(0, 25)...)
			r.wantCounters(fleet[0], slices.Concat(count(25, 50), count(0, 25))...)
			if r.leader.UnreadKept() != 0 || r.due() != 0 {
				t.Errorf("%d frames are still unread, and %d addresses due", r.leader.UnreadKept(), r.due())
			}
		}
	}
}

func TestAFrameDoesNotExpireWhileItsAddressIsDue(t *testing.T) {
	for _, behind := range []time.Duration{time.Hour, kept.Overtime + time.Hour} {
		r, m := newRig(t), newMeter(1, frame.Lean, 0)
		r.offer(r.heard(m, 0, 0))
		r.run(2 * timing.HoldAtMost)
		r.wait(kept.For - time.Minute - r.now)
		r.gather = func(*retry.Round) {} // as if it were busy with other addresses
		r.put(m)
		r.wait(behind)
		r.elect()
		r.run(time.Second)
		if k := r.state.Kept(); k.Delivered != 1 || k.Waiting != 0 {
			t.Errorf("%v behind: %+v", behind, k)
		}
		r.checkFollower()
	}
}

// moveKept has the leader move the frames that wait to the feed's end, by frames that come after them and are delivered.
func (r *rig) moveKept() {
	late := newMeter(50, frame.Lean, 0)
	r.leader.KeptRoom = 40_000
	for fcnt := range uint32(100) {
		r.offer(r.heard(late, fcnt, 0))
	}
	r.put(late)
	r.run(2 * timing.HoldAtMost)
	if k := r.state.Kept(); k.First < 100 || k.Waiting == 0 {
		r.t.Fatalf("nothing was moved: %+v", k)
	}
}

func TestAMovedFrameKeepsItsTime(t *testing.T) {
	r := newRig(t)
	r.offer(r.heard(newMeter(1, frame.Lean, 0), 0, 0))
	r.wait(24 * time.Hour)
	r.offer(r.heard(newMeter(2, frame.Lean, 0), 0, 0))
	r.wait(24 * time.Hour)
	r.moveKept()
	r.elect()
	for _, want := range []uint64{1, 0} {
		r.wait(24*time.Hour + 10*time.Minute)
		r.run(5 * time.Second)
		if k := r.state.Kept(); k.Waiting != want || want > 0 && k.Oldest < 48*time.Hour {
			t.Errorf("at %v: %+v", r.now, k)
		}
	}
	r.checkFollower()
}

func TestALastFrameAfterAJumpIsDeliveredThoughItWasMoved(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Plain, 0)
	r.put(m)
	r.offer(r.heard(m, 0, 0))
	r.offer(r.heard(m, 1000, 0))
	r.idle(9 * time.Hour)
	r.moveKept()
	r.idle(8 * time.Hour)
	r.wantCounters(m, 0, 1000)
}

func TestASilentMetersAddressGetsLooksForAsLongAsItsFrameWaits(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Plain, 0)
	r.put(m)
	r.offer(r.heard(m, 0, 0))
	r.offer(r.heard(m, 1000, 0))
	r.leader.Budget = verify.NewBudget(r.now, 0)
	r.leader.Budget.Open(1 << 30) // with nothing in plain's buckets
	r.idle(60 * time.Hour)
	r.wantCounters(m, 0)
	r.leader.Budget = verify.NewBudget(r.now, 0)
	r.idle(3 * time.Hour)
	r.wantCounters(m, 0, 1000)
}

func TestFramesOfANewRangeAreKeptBehindOtherNetworks(t *testing.T) {
	r, early := newRig(t), inNewRange(newMeter(2, frame.Lean, 0))
	r.leader.KeptRoom = 40_000
	r.put(newMeter(1, frame.Lean, 0))
	r.offer(r.heard(early, 0, 0))
	r.fillOthersShare()
	r.offer(r.heard(early, 1, 0))
	r.run(2 * timing.HoldAtMost)
	r.put(early)
	r.run(time.Second)
	if len(r.readings) == 0 {
		t.Fatal("the frame that found room is lost too")
	}
	r.passAgain()
	r.wantCounters(early, 0, 1)
}

func TestAFrameWhoseKeysCameInTimeOutwaitsALeaderThatIsHoursBehind(t *testing.T) {
	for _, behind := range []time.Duration{3 * time.Hour, 2 * kept.For} {
		for _, c := range []struct{ imported, sent uint32 }{{0, 0}, {0, 500_000}, {5000, 7}} {
			r, m := newRig(t), newMeter(1, frame.Lean, c.imported)
			r.offer(r.heard(m, c.sent, 0))
			r.offer(r.heard(newMeter(2, frame.Lean, 0), 0, 0))
			r.run(2 * timing.HoldAtMost)
			r.wait(kept.For - time.Minute - r.now)
			r.gather = func(*retry.Round) {} // as if it were busy with other addresses
			r.put(m)
			r.wait(behind)
			r.elect()
			r.leader.RetryRate = 500 // so that a far search outlasts the first try
			r.run(30 * time.Second)
			if k := r.state.Kept(); k.Delivered != 1 || k.Expired != 1 {
				t.Errorf("%v behind, %+v: %+v", behind, c, k)
			}
			r.checkFollower()
		}
	}
}

// A stranger's frames come to a meter's address faster than they are searched, so that station's search there is never over.
func TestASearchThatAlwaysGetsNewFramesDoesNotStopAllExpiry(t *testing.T) {
	r, m := (&rig{t: t, limits: view.Limits{FarWraps: 256}}).start(), newMeter(1, frame.Lean, 0)
	stranger := m.clone()
	m.NwkSKey[5]++
	r.offer(r.heard(newMeter(2, frame.Lean, 0), 0, 0))
	r.put(m)
	r.leader.RetryRate = 10_000
	for fcnt := range uint32(2400) {
		if r.offer(r.heard(stranger, fcnt, 0)); fcnt == 100 {
			r.put(newMeter(3, frame.Lean, 0))
			r.wait(kept.AtMost + kept.Overtime)
		}
		r.run(40 * time.Millisecond)
	}
	first, end := r.state.kept.DuePositions()
	if k := r.state.Kept(); k.Behind > 0 || k.Expired != 102 || end-first > 400 || !r.leader.RetriesBehind() {
		t.Errorf("%d addresses are due: %+v", end-first, k)
	}
	r.checkFollower()
}
