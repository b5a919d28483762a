package shard

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/shard/erased"
	"fernmoor.example/reweave/internal/core/shard/kept"
)

func (r *rig) erase(m meter) {
	r.execute(&control.Command{Op: &control.Command_End{End: m.refs()}})
	r.execute(&control.Command{Op: &control.Command_Erase{Erase: &control.Erase{DevEuis: []uint64{m.DevEui}, Sessions: m.refs().Refs}}})
}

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

func TestAKeptFrameThatIsMovedStaysErased(t *testing.T) {
	const eui, addr = 1, frame.DevAddr(0x26000001)
	before := new(erased.List).With([]uint64{eui}, map[uint64][]frame.DevAddr{eui: {addr}}, erased.Ends{Kept: 5}, 0)
	if !before.Moved(addr, 4, 10).HasKept(eui, 9) || before.Moved(addr, 5, 10).HasKept(eui, 9) || before.Moved(addr+1, 4, 10).HasKept(eui, 9) || before.HasKept(eui, 9) {
		t.Error("only the move of a frame that was erased should carry the erasure along")
	}
}

func TestAnErasureIsForgottenOnlyWhenNothingOfItCanBeServed(t *testing.T) {
	r, gone, other := newRig(t), newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
	r.put(gone)
	r.put(other)
	r.execute(&control.Command{Op: &control.Command_Register{Register: "billing"}})
	r.offer(r.heard(gone, 0, 0))
	r.erase(gone)
	r.offer(r.heard(other, 0, 0))
	forget := func(aged uint64, left int) {
		t.Helper()
		r.execute(&control.Command{Op: &control.Command_ForgetErasures{ForgetErasures: &control.Aged{Readings: aged, Verdicts: aged}}})
		r.elect()
		r.wantWithheld([]int{0}, []int{0})
		if got := r.state.Erased().Len(); got != left {
			t.Errorf("%d erasures are listed, want %d", got, left)
		}
	}
	forget(math.MaxUint64, 1) // it is too young
	r.wait(erased.RememberFor)
	forget(math.MaxUint64, 1) // its reading is unconfirmed
	r.execute(&control.Command{Op: &control.Command_Confirm{Confirm: &control.Position{Name: "billing", Offset: 2}}})
	forget(0, 1) // it is still history
	forget(2, 0)
}

func TestNoMeterIsErasedBeforeTheUpgradeIsFinal(t *testing.T) {
	r, m := newSecondLevelRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.offer(r.heard(m, 0, 0))
	r.erase(m)
	r.wantWithheld(nil, nil)
}

func TestAnImageForABackupHasNoPayloadAndNoFrame(t *testing.T) {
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
	if bytes.Contains(backup.Bytes(), payload(7, 0)) || bytes.Contains(backup.Bytes(), report.Frame) {
		t.Error("the image has the meter's last reading or frame")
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
