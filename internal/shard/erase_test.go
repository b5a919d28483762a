package shard

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/erased"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
)

func (r *rig) erase(m meter) {
	r.execute(&commandpb.Command{Op: &commandpb.Command_End{End: m.refs()}})
	r.execute(&commandpb.Command{Op: &commandpb.Command_Erase{Erase: &commandpb.Erase{DevEuis: []uint64{m.DevEui}, Sessions: m.refs().Refs, Epoch: uint32(r.epoch())}}})
}

func (r *rig) epoch() record.Epoch { return epochNow(&r.state.parts) }

// wantWithheld takes the positions in each feed.
func (r *rig) wantWithheld(readings, verdicts []int) {
	r.t.Helper()
	r.must(r.state.Check())
	var got [2][]int
	for position, reading := range r.readings {
		if r.state.Erased().HasReading(uint64(position), reading) {
			got[0] = append(got[0], position)
		}
	}
	for position, verdict := range r.verdicts {
		if r.state.Erased().HasVerdict(uint64(position), verdict, frame.Default()) {
			got[1] = append(got[1], position)
		}
	}
	if !slices.Equal(got[0], readings) || !slices.Equal(got[1], verdicts) {
		r.t.Errorf("the readings and verdicts %v are withheld, want %v and %v", got, readings, verdicts)
	}
}

func TestAnErasureCoversAllThatTheShardHadAndNothingLater(t *testing.T) {
	r, gone, other := newRig(t), newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
	r.put(gone)
	r.put(other)
	r.offer(r.heard(gone, 0, 0))
	r.offer(r.heard(other, 0, 0))
	r.offer(damaged(r.heard(gone, 1, 0))) // these two are held, and will name no meter
	r.offer(damaged(r.heard(other, 1, 0)))
	r.erase(gone)
	r.elect()
	r.run(time.Minute)
	r.wantWithheld([]int{0}, []int{0, 2})

	r.put(gone)
	r.offer(r.heard(gone, 0, 0))
	r.offer(r.heard(gone, 2, 0))
	r.wantCounters(gone, 0, 2)
	r.wantWithheld([]int{0}, []int{0, 2})
	r.checkFollower()
}

func TestAnErasureSparesALaterVerdictWhileEarlierCopiesWait(t *testing.T) {
	r, gone, other := newRig(t), newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
	r.put(gone)
	r.put(other)
	r.offer(damaged(r.heard(other, 0, 0)))
	r.erase(gone)
	r.wait(time.Second)
	r.put(gone)
	r.offer(r.heard(gone, 0, 0))
	r.wantCounters(gone, 0)
	if r.state.Erased().HasReading(0, r.readings[0]) {
		t.Error("the later reading is withheld")
	}
	if !r.servesLastVerdict() {
		t.Error("its verdict is withheld")
	}
}

func TestFramesThatWereKeptBeforeAnErasureAreNeverDelivered(t *testing.T) {
	r, gone, other := newRig(t), newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
	r.offer(r.heard(gone, 0, 0))
	r.offer(r.heard(other, 0, 0))
	r.run(time.Minute)
	r.erase(gone)
	r.offer(r.heard(gone, 1, 0))
	r.run(time.Minute)
	r.put(gone)
	r.put(other)
	r.run(time.Minute)
	r.wantCounters(gone, 1)
	r.wantCounters(other, 0)
	if counts := r.state.kept.Counts(); counts != (kept.Counts{Added: 3, Delivered: 2, Expired: 1}) {
		t.Errorf("the kept frames are counted as %+v", counts)
	}
	r.checkFollower()
}

// The meters have no session, so their addresses are not known.
func TestMovingKeptFramesChangesNoErasure(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l, meters := new(erased.List), uint64(0)
		var waiting []uint64              // offsets
		erasedFrom := map[uint64]uint64{} // by offset: the first meter that was erased after the frame came
		for end := uint64(0); end < 40; {
			switch step := rapid.IntRange(0, 3).Draw(t, "step"); {
			case step == 0 && meters < 8:
				l, meters = l.With([]uint64{meters}, nil, erased.Ends{Kept: end}, 0, record.NoEpoch).Resolved(0, 0), meters+1
			case step <= 1 || len(waiting) == 0:
				waiting, erasedFrom[end], end = append(waiting, end), meters, end+1
			default:
				i := rapid.IntRange(0, min(len(waiting)-1, 2)).Draw(t, "frame")
				l, erasedFrom[end] = l.Moved(waiting[i], waiting[0], end+1), erasedFrom[waiting[i]]
				waiting, end = append(slices.Delete(waiting, i, i+1), end), end+1
			}
			floor := append(waiting, end)[0]
			l = erased.ReadHead(&codec.Cursor{Data: l.Forgetting(erased.Ends{Kept: floor}, erased.RememberFor).AppendHead(nil)})
			for _, offset := range waiting {
				for eui := range meters {
					if got := l.HasKept(eui, offset); got != (eui >= erasedFrom[offset]) {
						t.Fatalf("the erasure of meter %d covers the frame at %d: %t", eui, offset, got)
					}
				}
			}
		}
		if l.Forgetting(erased.Ends{Kept: 40}, erased.RememberFor).Len() > 0 {
			t.Error("an erasure outlasts all its frames")
		}
	})
}

func TestAnErasureIsForgottenOnlyWhenNothingOfItCanBeServed(t *testing.T) {
	r, gone, other := newRig(t), newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
	r.put(gone)
	r.put(other)
	r.execute(&commandpb.Command{Op: &commandpb.Command_Register{Register: "billing"}})
	r.offer(r.heard(gone, 0, 0))
	r.erase(gone)
	r.offer(r.heard(other, 0, 0))
	forget := func(aged uint64, left int) {
		t.Helper()
		r.execute(&commandpb.Command{Op: &commandpb.Command_ForgetErasures{ForgetErasures: &commandpb.Aged{Readings: aged, Verdicts: aged}}})
		r.elect()
		r.wantWithheld([]int{0}, []int{0})
		if got := r.state.Erased().Len(); got != left {
			t.Errorf("%d erasures are listed, want %d", got, left)
		}
	}
	forget(math.MaxUint64, 1) // it is too young
	r.wait(erased.RememberFor)
	forget(math.MaxUint64, 1) // its reading is unconfirmed
	r.execute(&commandpb.Command{Op: &commandpb.Command_Confirm{Confirm: &commandpb.Position{Name: "billing", Offset: 2}}})
	forget(0, 1) // it is still history
	forget(2, 0)
}

func TestAnImageForABackupHasTheLastReadingButNoFrame(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	report := r.heard(m, 7, 0)
	r.offer(report)
	if usual := imageBytes(t, r.state); !bytes.Contains(usual, payload(7, 0)) || !bytes.Contains(usual, report.Frame) {
		t.Fatal("a usual image has neither, so there is nothing to leave out")
	}
	var backup bytes.Buffer
	image := r.state.CaptureForBackup()
	r.must(image.Write(&backup))
	image.Release()
	if !bytes.Contains(backup.Bytes(), payload(7, 0)) || bytes.Contains(backup.Bytes(), report.Frame) {
		t.Error("the image lacks the meter's last reading, or has its frame")
	}
	r.state = New(frame.Default(), &r.readings, &r.verdicts)
	r.must(r.state.Read(&backup))
	r.state.Reopen()
	r.elect()
	r.offer(r.heard(m, 7, 0))
	r.offer(r.heard(m, 8, 0))
	r.wantCounters(m, 7, 8)
	r.must(r.state.Check())
}

func TestAnImageForABackupLacksAnErasedMetersLastReading(t *testing.T) {
	erasures := map[string]func(*rig, meter){
		"erased": func(r *rig, m meter) {
			r.execute(&commandpb.Command{Op: &commandpb.Command_End{End: m.refs()}})
			r.execute(&commandpb.Command{Op: &commandpb.Command_Erase{Erase: &commandpb.Erase{DevEuis: []uint64{m.DevEui}, Sessions: m.refs().Refs}}})
		},
		"erased by a restore": func(r *rig, m meter) {
			r.must(Restoring{r.state}.RepeatErasures([]*backuppb.ErasureRecord{{UnixMs: 1, DevEuis: []uint64{m.DevEui}}}))
		},
	}
	for how, erase := range erasures {
		r, m := newRig(t), newMeter(1, frame.Lean, 0)
		r.put(m)
		r.offer(r.heard(m, 7, 0))
		erase(r, m)
		var backup bytes.Buffer
		image := r.state.CaptureForBackup()
		r.must(image.Write(&backup))
		if image.Release(); bytes.Contains(backup.Bytes(), payload(7, 0)) {
			t.Errorf("the image has the last reading of a meter that was %s", how)
		}
	}
}

func TestALateCopyBringsNoErasedFrameBack(t *testing.T) {
	r, gone := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(gone)
	sent := r.heard(gone, 0, 0)
	r.offer(sent)
	r.execute(&commandpb.Command{Op: &commandpb.Command_End{End: gone.refs()}})
	r.leader.Execute(1, r.prepare(&commandpb.Command{Op: &commandpb.Command_Erase{Erase: &commandpb.Erase{DevEuis: []uint64{gone.DevEui}, Sessions: gone.refs().Refs}}}))
	late := []*api.Report{r.heard(gone, 0, 0), damaged(r.heard(gone, 0, 0)), r.heard(gone, 0, 0), damaged(r.heard(gone, 0, 0))}
	r.admit(late[0]) // before the erasure is applied
	r.admit(late[1])
	r.commit()
	r.offer(late[2])
	r.offer(late[3])
	for h := range r.state.held.From(0) { // as a group of the search would
		r.leader.Resolve(h.Number, &record.Finding{EUI: gone.DevEui, Session: record.SessionID(gone.Meter), Frame: sent.Frame}, nil)
		r.refer(h.Number, gone, h.Report)
	}
	r.run(time.Minute)
	for _, report := range late {
		if v := r.verdictOf(report); v.DevEui != 0 || len(v.RebuiltFrame)+len(v.PhyPayload) > 0 {
			t.Errorf("after the erasure: %v", v)
		}
	}
}

func TestARepeatedErasureStillCoversTheFirstOnesAddresses(t *testing.T) {
	r, gone := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(gone)
	r.offer(damaged(r.heard(gone, 0, 0)))
	r.run(time.Minute)
	r.erase(gone)
	r.execute(&commandpb.Command{Op: &commandpb.Command_Erase{Erase: &commandpb.Erase{DevEuis: []uint64{gone.DevEui}}}})
	r.wantWithheld(nil, []int{0})
	r.checkFollower()
}

// refer asks a meter's leader about a held copy.
func (r *rig) refer(number uint64, m meter, report record.Report) {
	if f, _ := r.leader.Consider(m.session.Addr.NwkAddr(), report); f != nil {
		r.leader.Resolve(number, f, report.Frame())
	}
}

func TestNoLeaderVouchesForAMeterThatIsBeingErased(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.offer(r.heard(m, 0, 0))
	vouches := func() bool {
		f, _ := r.leader.Consider(m.session.Addr.NwkAddr(), record.AppendReport(nil, damaged(r.heard(m, 0, 0)), 2, 0))
		return f != nil
	}
	if r.remove(m); !vouches() {
		t.Error("a removed meter's copy is not explained")
	}
	if r.listErasure(m, false); vouches() {
		t.Error("an erased meter's frame is given to another shard")
	}
}
