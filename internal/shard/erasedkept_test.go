package shard

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
)

func (r *rig) listErasure(m meter, onlyCheck bool) {
	r.execute(&commandpb.Command{Op: &commandpb.Command_Erase{Erase: &commandpb.Erase{DevEuis: []uint64{m.DevEui}, OnlyCheck: onlyCheck}}})
}

func TestAnErasedTwinsKeptFramesDoNotGoToTheOther(t *testing.T) {
	r := newRig(t)
	gone, other := twins()
	gone.InUse = true
	r.put(other)
	r.put(gone)
	r.send(other, 10, 11)
	r.listErasure(gone, false)
	r.remove(gone)
	r.run(15 * time.Second)
	r.send(other, 12)
	r.wantCounters(other, 12)
	r.checkFollower()
}

func TestAFrameThatIsRebuiltAgainStaysErased(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	request := r.searched(m, 0, true)
	r.refusals(request.Reports)
	r.tryInVain(request)
	r.listErasure(m, false)
	r.elect()
	r.tryInVain(request)
	r.run(15 * time.Second)
	r.put(m)
	r.run(time.Second)
	r.wantCounters(m)
	r.checkFollower()
}

func TestTheCheckOfAnErasureWithholdsNothing(t *testing.T) {
	r := newRig(t)
	if r.listErasure(newMeter(1, frame.Lean, 0), true); r.state.Erased().Len() > 0 {
		t.Error("the meter is erased")
	}
}

func TestErasingAFormerEUISparesTheMetersLaterFrames(t *testing.T) {
	r := newRig(t)
	former, m := twins()
	r.put(former)
	r.remove(former)
	r.put(m)
	r.remove(m)
	r.send(m, 10, 11)
	r.listErasure(former, false)
	r.put(m)
	r.run(15 * time.Second)
	r.wantCounters(m, 10, 11)
}

// moveAllKept moves the frames that wait, which must have no sources.
func (r *rig) moveAllKept() {
	r.inject(func(w *entry.Writer) {
		for offset, stored := range r.kept {
			_, report := kept.Parse(stored)
			w.Step(&entry.Step{Code: entry.MoveFrame, Number: uint64(offset), Report: report})
		}
	})
}

// Two EUIs take turns with one address and key, or share them.
func TestAnErasureCoversJustTheKeptFramesThatMayBeItsMeters(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := (&rig{t: t, ample: true}).start()
		var (
			live, claims [2]bool
			mayBeOf      = map[uint32][2]bool{} // by the counter of each frame
			erasedFor    = map[uint32][2]bool{} // the meters that were erased after it came
		)
		// No frame verifies until the end, since the port is wrong.
		meterOf := func(i int, port uint32) meter {
			m := newMeter(1, frame.Lean, 0)
			m.DevEui, m.InUse, m.Fport = uint64(1+i), true, port
			return m
		}
		handOver := func() {
			for i := range live {
				claims[i] = live[i] || claims[i] && !live[1-i]
			}
		}
		put := func(i int, port uint32) {
			r.put(meterOf(i, port))
			live[i] = true
			for fcnt, of := range mayBeOf {
				of[i] = true
				mayBeOf[fcnt] = of
			}
		}
		for range 16 {
			switch i := rapid.IntRange(0, 1).Draw(t, "meter"); rapid.SampledFrom([]string{"send", "put", "remove", "erase", "move"}).Draw(t, "step") {
			case "send":
				fcnt := uint32(len(mayBeOf))
				r.offer(r.heard(meterOf(0, 7), fcnt, 0))
				mayBeOf[fcnt] = claims
			case "put":
				put(i, 9)
			case "move":
				if r.state.Kept().Waiting > 0 {
					r.moveAllKept()
				}
			case "erase":
				r.listErasure(meterOf(i, 9), false)
				r.erase(meterOf(i, 9))
				live[i] = false
				for fcnt := range mayBeOf {
					by := erasedFor[fcnt]
					by[i] = true
					erasedFor[fcnt] = by
				}
			default:
				r.remove(meterOf(i, 9))
				live[i] = false
			}
			handOver()
			r.wait(timing.HoldAtMost)
		}
		r.remove(meterOf(1, 9))
		r.elect()
		put(0, 7)
		r.run(2 * time.Second)
		want := slices.DeleteFunc(count(0, uint32(len(mayBeOf))), func(fcnt uint32) bool { return erasedFor[fcnt][0] || erasedFor[fcnt][1] && mayBeOf[fcnt][1] })
		r.wantCounters(meterOf(0, 7), want...)
		r.checkFollower()
	})
}

func (r *rig) try(request *peerpb.Candidates) {
	r.leader.Try(r.now, leader.Nobody, request)
	r.commit()
}

// wantOnly takes all of the shard's readings.
func (r *rig) wantOnly(m meter, fcnts ...uint32) {
	r.t.Helper()
	if !slices.EqualFunc(r.delivered(), fcnts, func(got *api.Reading, fcnt uint32) bool { return got.DevEui == m.DevEui && got.Fcnt == fcnt }) {
		r.t.Errorf("want the counters %v of meter %d, got %v", fcnts, m.DevEui, r.delivered())
	}
}

// heldCopies is searched, for a copy with an id of its own, which the shard then holds.
func (r *rig) heldCopies(m meter, fcnt uint32) *peerpb.Candidates {
	request := &peerpb.Candidates{Candidates: []*peerpb.Candidate{{Frame: r.heard(m, fcnt, 0).Frame, Likely: true, Sure: true}}}
	report := damaged(r.heard(m, fcnt, 0))
	r.offer(report)
	request.Reports = record.AppendReport(nil, report, 1, 0)
	return request
}

func TestCopiesFromBeforeAnErasureAreRepairedForNobody(t *testing.T) {
	for _, twin := range []bool{true, false} {
		r := newRig(t)
		gone, heir := twins()
		gone.InUse = true
		if r.put(heir); twin {
			r.put(gone)
		} else {
			gone = heir
		}
		held, heldElsewhere := r.heldCopies(heir, 10), r.searched(heir, 11, true)
		r.wait(time.Millisecond)
		r.listErasure(gone, false)
		r.erase(gone)
		r.put(heir)
		r.elect()
		r.wait(time.Millisecond)
		r.try(held)
		r.try(heldElsewhere)
		r.try(r.heldCopies(heir, 12))
		r.run(timing.CopiesLast)
		r.try(r.searched(heir, 13, true))
		r.wantOnly(heir, 12, 13)
		r.checkFollower()
	}
}

func TestCandidatesFromBeforeAnErasureGiveNothingAfterWaitingForALeader(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	heldElsewhere := r.searched(m, 1, true)
	r.listErasure(m, false)
	r.erase(m)
	r.put(m)
	r.wait(timing.SearchLate + timing.Try - time.Millisecond)
	r.elect()
	r.try(heldElsewhere)
	r.wait(time.Second)
	r.try(r.searched(m, 2, true))
	r.wantOnly(m, 2)
}

func TestAnErasedMetersFramesDoNotReachATwinThatComesDaysAfterItsRemoval(t *testing.T) {
	for _, after := range []time.Duration{36 * time.Hour, 73 * time.Hour} {
		r := newRig(t)
		gone, heir := twins()
		r.put(gone)
		r.remove(gone)
		r.wait(48 * time.Hour)
		r.offer(r.heard(gone, 11, 0))
		r.run(2 * timing.HoldAtMost)
		r.listErasure(gone, false)
		r.wait(after)
		if r.wait(time.Hour); after > kept.For && r.state.sessions.Used() > 0 {
			t.Error("its row has outlived its frames")
		}
		r.put(heir)
		r.offer(r.heard(heir, 12, 0))
		r.run(time.Second)
		r.wantOnly(heir, 12)
		r.checkFollower()
	}
}

func TestAnErasedMetersFrameLeavesTheDiskInFourDaysThoughItWasMoved(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.offer(r.heard(m, 0, 0))
	r.run(2 * timing.HoldAtMost)
	r.listErasure(m, false)
	r.wait(66 * time.Hour)
	r.offer(r.heard(newMeter(2, frame.Lean, 0), 0, 0))
	r.moveKept()
	moved := r.state.Kept().First
	blanked := func(offset uint64) bool {
		frames := KeptFrames(r.state)
		return offset < frames.MovedAndSpentBefore() && frames.Spent(offset)
	}
	if r.wait(5 * time.Hour); blanked(moved) {
		t.Fatal("a frame that waits may be blanked")
	}
	r.wait(2 * time.Hour)
	if k := r.state.Kept(); k.First != moved+1 || !blanked(moved) || blanked(k.First) {
		t.Errorf("of the frames %d and %d, not just the first may be blanked", moved, k.First)
	}
}

func TestAnIntactCopyFromBeforeAnErasureIsNotDeliveredByANewLeader(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.offer(r.heard(m, 0, 0))
	r.listErasure(m, false)
	r.elect()
	r.put(m)
	r.run(15 * time.Second)
	r.wantCounters(m)
}

func TestErasingAFormerEUISparesTheMetersRepairs(t *testing.T) {
	r := newRig(t)
	former, m := twins()
	r.put(former)
	r.remove(former)
	r.put(m)
	r.wait(time.Millisecond)
	held := r.heldCopies(m, 10)
	r.erase(former)
	r.try(held)
	r.wantOnly(m, 10)
}

func TestARebuiltFrameIsCoveredByJustTheErasuresAfterItsCopies(t *testing.T) {
	for _, anyKept := range []bool{false, true} {
		r, earlier, later := newRig(t), newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
		if anyKept {
			r.offer(r.heard(newMeter(3, frame.Lean, 0), 0, 0))
		}
		r.listErasure(earlier, false)
		r.wait(time.Minute)
		spared, covered := r.heldCopies(earlier, 0), r.heldCopies(later, 0)
		r.listErasure(later, false)
		r.tryInVain(spared)
		r.tryInVain(covered)
		r.elect()
		r.put(earlier)
		r.put(later)
		r.run(15 * time.Second)
		r.wantOnly(earlier, 0)
		r.checkFollower()
	}
}

// The search still has copies that have had their verdicts, and may group a later one of another frame with them.
func TestALaterCopyOfAnotherFrameRevivesNoErasedOne(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	request := r.heldCopies(m, 0)
	r.run(timing.HoldAtMost + time.Second)
	r.listErasure(m, false)
	r.wait(time.Second)
	later := r.heldCopies(m, 1)
	request.Reports = slices.Concat(later.Reports, request.Reports)
	r.tryInVain(request)
	r.tryInVain(later)
	r.run(15 * time.Second)
	r.put(m)
	r.run(time.Second)
	r.wantOnly(m, 1)
	r.checkFollower()
}
