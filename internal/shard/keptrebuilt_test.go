package shard

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

// searched returns what the search makes of two damaged copies of a transmission, with which it has grouped a stranger's.
func (r *rig) searched(m meter, fcnt uint32, sure bool) *peerpb.Candidates {
	request := &peerpb.Candidates{Candidates: []*peerpb.Candidate{{Frame: r.heard(m, fcnt, 0).Frame, Likely: sure, Firm: sure, Sure: sure}}}
	for station, report := range []*api.Report{r.heard(newMeter(77, m.session.Profile, 0), 3, 1), r.heard(m, fcnt, 0), r.heard(m, fcnt, 0)} {
		report.Frame[10+15*station] ^= 0x5a
		request.Reports = record.AppendReport(request.Reports, report, uint64(station), 0)
	}
	return request
}

func (r *rig) tryInVain(request *peerpb.Candidates) {
	if r.leader.Try(r.now, leader.Nobody, request) {
		r.t.Fatal("a candidate has held at once")
	}
	r.commit()
}

func (r *rig) wantRebuilt(fcnt uint32) {
	r.t.Helper()
	got := slices.DeleteFunc(r.delivered(), func(reading *api.Reading) bool { return !reading.Recovered })
	if len(got) != 1 || got[0].Fcnt != fcnt || !bytes.Equal(got[0].Payload, payload(fcnt, 0)) || len(got[0].Receptions) != 2 {
		r.t.Fatalf("the rebuilt readings are %v; %+v", got, r.state.Kept())
	}
	r.checkFollower()
}

func TestAFrameThatWasRebuiltBeforeItsKeysCameIsDelivered(t *testing.T) {
	for _, moved := range []bool{false, true} {
		r, m, other := newRig(t), newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
		r.tryInVain(r.searched(m, 0, true))
		r.tryInVain(r.searched(m, 0, true))
		r.tryInVain(r.searched(m, 1, false))
		if k := r.state.Kept(); k.Waiting != 1 {
			t.Fatalf("%+v", k)
		}
		if moved {
			r.leader.KeptRoom = 8000
			for fcnt := range uint32(20) {
				r.offer(r.heard(other, fcnt, 0))
			}
			r.put(other)
		}
		if r.run(20 * time.Second); r.state.kept.MovedSince(0) != moved {
			t.Fatal("the frame was not moved")
		}
		r.elect()
		r.put(m)
		r.run(time.Second)
		r.wantRebuilt(0)
	}
}

func TestARebuiltFrameAfterAJumpAndAChangeOfProfileIsDelivered(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Spread, 0)
	r.put(m)
	r.offer(r.heard(m, 0, 0))
	m.session.Profile = frame.Full
	r.tryInVain(r.searched(m, 41, true))
	r.run(5 * time.Second)
	r.wantRebuilt(41)
}

func TestARebuiltFrameAndItsCleanCopyGiveOneReading(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.tryInVain(r.searched(m, 0, true))
	r.offer(r.heard(m, 0, 0))
	r.put(m)
	r.run(time.Second)
	if r.wantCounters(m, 0); r.state.Kept().Waiting != 0 {
		t.Errorf("%+v", r.state.Kept())
	}
}

func TestARebuiltFrameIsNotDeliveredAfterAnErasure(t *testing.T) {
	erased, m := newRig(t), newMeter(1, frame.Lean, 0)
	erased.put(m)
	erased.remove(m)
	erased.execute(&commandpb.Command{Op: &commandpb.Command_Erase{Erase: &commandpb.Erase{DevEuis: []uint64{m.DevEui}, Sessions: m.refs().Refs}}})
	erased.tryInVain(erased.searched(m, 0, true))
	erased.wait(time.Minute)
	erased.put(m)
	if erased.run(time.Second); len(erased.readings) > 0 || erased.state.Kept().Waiting > 0 {
		t.Errorf("%+v", erased.state.Kept())
	}
}

func TestARebuiltFrameThatIsKeptAfterAnErasureGoesInTime(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.erase(m)
	r.tryInVain(r.searched(m, 0, true))
	r.wait(3*24*time.Hour + 3*time.Hour)
	if k := r.state.Kept(); k.Waiting > 0 || k.First < k.End || len(r.readings) > 0 {
		t.Errorf("%+v", k)
	}
}

func TestOnlyFramesThatCameIntactAreCountedAsExpiring(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	for fcnt := range uint32(100) {
		r.tryInVain(r.searched(m, 2*fcnt, true))
		r.offer(r.heard(m, 2*fcnt+1, 0))
		r.wait(time.Hour)
	}
	r.wait(30 * time.Minute)
	if r.elect(); r.state.Kept().Expiry.Expiring != 24 {
		t.Errorf("%+v", r.state.Kept())
	}
}

func TestRebuiltFramesLeaveRoomForCleanOnes(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.leader.KeptRoom = 8000
	for fcnt := range uint32(20) {
		r.tryInVain(r.searched(m, fcnt, true))
	}
	for fcnt := range uint32(15) {
		r.offerFrom(2, r.heard(m, 5+fcnt, 0)) // which must be kept, though a rebuilt one was dropped
	}
	if k := r.state.Kept(); k.Dropped == 0 || k.Added+k.Dropped != 35 {
		t.Errorf("%+v", k)
	}
}

func (r *rig) rebuildBeforeKeys() error {
	m := newMeter(1, frame.Lean, 0)
	r.tryInVain(r.searched(m, 0, true))
	r.put(m)
	if r.run(time.Second); len(r.readings) == 0 {
		return errors.New("its keys have come, and it has no reading")
	}
	return nil
}

func TestARebuiltFrameOfANewRangeIsKept(t *testing.T) {
	r, other := newRig(t), newMeter(2, frame.Lean, 0)
	other.DevAddr ^= 1 << 31
	r.put(other)
	r.must(r.rebuildBeforeKeys())
}

func TestAFindingFromAfterAnErasureCounts(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	reasonOf := func(fcnt uint32) api.Reason {
		r.put(m)
		report, number := r.heard(m, fcnt, 0), r.state.held.End()
		report.Frame[1] ^= 1
		r.offer(report)
		r.offer(r.heard(m, fcnt, 0))
		if r.verdictOf(report) != nil {
			t.Fatal("the copy shows its meter's address")
		}
		f := &record.Finding{EUI: m.DevEui, Session: record.SessionID(m.Meter), FCnt: fcnt, Frame: r.heard(m, fcnt, 0).Frame}
		if held := r.leader.Resolve(number, f, nil); held != nil {
			if r.leader.Resolve(number, f, nil) != nil {
				t.Error("the copy is referred twice")
			}
			r.refer(number, m, held)
		}
		r.run(time.Minute)
		return r.verdictOf(report).Reason
	}
	if reason := reasonOf(0); reason != api.Reason_REASON_UNSPECIFIED {
		t.Fatalf("with no erasure, the copy got %v", reason)
	}
	r.erase(m)
	r.wait(time.Minute)
	if reason := reasonOf(1); reason != api.Reason_REASON_UNSPECIFIED {
		t.Errorf("the copy got %v", reason)
	}
}
