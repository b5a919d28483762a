package shard

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// inVersion returns a meter that sends a version of the frame, and is listed as before.
func (m meter) inVersion(version uint8) meter {
	m.session.Version = version
	return m
}

func (r *rig) searchFor(d time.Duration) {
	for range d / timing.ShardTick {
		r.wait(timing.ShardTick)
	}
}

// wantTrue fails unless there are so many readings, each with the payload that was sent.
func (r *rig) wantTrue(count int) {
	r.t.Helper()
	if len(r.readings) != count {
		r.t.Fatalf("%d readings, want %d", len(r.readings), count)
	}
	for _, reading := range r.delivered() {
		if !bytes.Equal(reading.Payload, payload(reading.Fcnt, 0)) {
			r.t.Fatalf("counter %d has the payload %x", reading.Fcnt, reading.Payload)
		}
	}
}

func TestFramesWaitForTheRightAppSKeyAndTheirMeterIsNamed(t *testing.T) {
	for _, profile := range everyProfile[1:] {
		for listedVersion := range uint32(3) {
			for _, first := range []uint32{0, 700} {
				t.Run(fmt.Sprintf("%v, listed as version %d, from counter %d", profile, listedVersion, first), func(t *testing.T) {
					r, m := newRig(t), newMeter(1, profile, 0).inVersion(2)
					wrong := mistyped(m)
					m.FrameVersion, wrong.FrameVersion = listedVersion, listedVersion
					r.put(wrong)
					clean := r.heard(m, first, 0)
					r.offer(clean)
					r.offer(r.heard(m, first, 0))
					r.offer(r.heard(m, first+1, 0))
					r.searchFor(2 * timing.Hold)
					r.wantTrue(0)
					if reason := r.verdictOf(clean).GetReason(); reason != api.Reason_REASON_BAD_TAG {
						t.Errorf("the reason is %v", reason)
					}
					if named := r.leader.Troubled(); len(named) != 1 || named[0].DevEui != 1 || named[0].Frames != 2 {
						t.Errorf("the leader names %v", named)
					}
					r.put(m)
					r.searchFor(2 * timing.Hold)
					r.wantTrue(2)
					if named := r.leader.Troubled(); len(named) != 0 {
						t.Errorf("with the right key, the leader names %v", named)
					}
				})
			}
		}
	}
}

func TestNoCandidateIsDeliveredUnderAWrongAppSKey(t *testing.T) {
	for _, profile := range everyProfile[1:] {
		r, m := newRig(t), newMeter(1, profile, 0).inVersion(2)
		wrong := mistyped(m)
		wrong.FrameVersion = 2
		r.put(wrong)
		r.repair(r.heard(m, 0, 0), true)
		r.wantTrue(0)
		r.put(m)
		r.repair(r.heard(m, 1, 0), false)
		r.wantTrue(1)
	}
}

// The leader checks a tag before the put that is ahead of it in the log has been applied.
func TestAProofDoesNotOutlastItsAppSKey(t *testing.T) {
	for _, removed := range []bool{false, true} {
		r, m := newRig(t), newMeter(1, frame.Lean, 0).inVersion(2)
		m.FrameVersion = 2
		r.put(m)
		if removed {
			r.leader.Execute(leader.Nobody, r.prepare(&commandpb.Command{Op: &commandpb.Command_End{End: m.refs()}}))
		}
		r.leader.Execute(leader.Nobody, r.prepare(&commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: []*api.Meter{mistyped(m).Meter}}}}))
		r.offer(r.heard(m, 0, 0))
		r.wantTrue(0)
		r.put(m)
		r.searchFor(timing.Hold)
		r.wantTrue(1)
	}
}

func TestAMeterWithAWrongAppSKeyAndNoKnownCounterIsNamedAtItsSecondFrame(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0).inVersion(2)
	wrong := mistyped(m)
	m.CounterUnknown, wrong.CounterUnknown = true, true
	r.put(wrong)
	for i := range uint32(2) {
		r.offer(r.heard(m, 371_735+i, 0))
		if r.searchFor(timing.Hold); len(r.leader.Troubled()) != int(i) {
			t.Fatalf("after frame %d, the leader names %v", i, r.leader.Troubled())
		}
	}
	r.put(m)
	r.searchFor(10 * timing.Hold)
	r.wantTrue(2)
}

func TestAMeterStaysNamedWhileItsFramesWaitThoughItGetsAnotherSession(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0).inVersion(2)
	wrong, next := mistyped(m), newMeter(1, frame.Lean, 0)
	wrong.FrameVersion, next.NwkSKey = 2, []byte("another key here")
	r.put(wrong)
	r.offer(r.heard(m, 5000, 0))
	for i, step := range []func(){
		func() { r.offer(r.heard(m, 5001, 0)) },
		func() { r.put(next) },
		func() { r.execute(&commandpb.Command{Op: &commandpb.Command_Supersede{Supersede: wrong.refs()}}) },
	} {
		if step(); i > 0 && len(r.leader.Troubled()) != 1 {
			t.Errorf("step %d cleared the name, which only a further search could bring back", i)
		}
		if r.searchFor(2 * timing.Hold); len(r.leader.Troubled()) != 1 {
			t.Errorf("after step %d, the leader names %v", i, r.leader.Troubled())
		}
	}
}

func TestAMeterIsNamedIfItsKeptFrameShowsThatItsLateKeysAreWrong(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0).inVersion(2)
	r.offer(r.heard(m, 0, 0))
	r.put(mistyped(m))
	if r.searchFor(timing.Hold); len(r.leader.Troubled()) != 1 {
		t.Errorf("the leader names %v", r.leader.Troubled())
	}
}

func TestAFrameThatFailsForAnotherCausePutsNoKeyInDoubt(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0).inVersion(2)
	r.put(m)
	stranger := m
	stranger.session.NwkSKey[5]++
	r.offer(r.heard(stranger, 0, 0))
	r.offer(r.heard(m, 100, 0)) // too far for a version that is not expected
	if named := r.leader.Troubled(); len(named) != 0 {
		t.Errorf("the leader names %v", named)
	}
}

func TestAMeterMayChangeItsVersionAndGoBack(t *testing.T) {
	for _, level := range []levels.Level{levels.Oldest, levels.Newest} {
		for _, from := range everyProfile[1:] {
			for _, to := range everyProfile[1:] {
				r, old := (&rig{t: t, upTo: level}).start(), newMeter(1, from, 0).inVersion(1)
				old.FrameVersion = 1
				for _, m := range []meter{old, newMeter(1, to, 0).inVersion(2), old} {
					fcnt := uint32(len(r.readings))
					r.put(old)
					r.offer(r.heard(m, fcnt, 0))
					r.put(old) // as a nightly import does
					r.elect()
					r.offer(r.heard(m, fcnt+1, 0))
					r.wantTrue(int(fcnt) + 2)
					stored, failed := r.state.sessions.At(0).Version(), r.leader.Budget.Totals().FailedTrials
					if stored != m.session.Version || failed > 0 {
						t.Errorf("level %d, %v to %v: version %d is stored as %d, and its second frame cost %d trials", level, from, to, m.session.Version, stored, failed)
					}
				}
			}
		}
	}
}

// These frames have nothing that depends on the AppSKey but their payloads.
func TestNoReadingIsDeliveredUnderAWrongAppSKey(t *testing.T) {
	for _, m := range []meter{newMeter(1, frame.Lean, 0).inVersion(1), newMeter(1, frame.Plain, 0).inVersion(2)} {
		knownbug.Expect(t, "U5", func() error {
			r := newRig(t)
			r.put(mistyped(m))
			r.offer(r.heard(m, 0, 0))
			for _, reading := range r.delivered() {
				if !bytes.Equal(reading.Payload, payload(0, 0)) {
					return fmt.Errorf("the payload %x was delivered", reading.Payload)
				}
			}
			return nil
		})
	}
}

// A network server's list names no version, and its counters are hours old, or missing.
func TestAVersionThatIsNotExpectedIsFoundAsSoonAsOneThatIs(t *testing.T) {
	const meters, listed = 200, 1000
	for name, c := range map[string]struct {
		first     uint32
		noCounter bool
	}{"a list from yesterday": {listed + 96, false}, "one from last week": {listed + 700, false}, "a backlog": {listed - 96, false}, "no counters": {20_000, true}} {
		for _, version := range []uint8{1, 2} {
			t.Run(fmt.Sprintf("%s, version %d", name, version), func(t *testing.T) {
				r := newRig(t)
				var fleet []meter
				for i := range uint64(meters) {
					m := newMeter(1+i, frame.Full, listed).inVersion(version)
					if m.FrameVersion, m.Handover = uint32(3-version), false; c.noCounter {
						m.NextFcnt, m.CounterUnknown = 0, true
					}
					r.put(m)
					fleet = append(fleet, m)
				}
				for _, m := range fleet {
					r.offer(r.heard(m, c.first, 0))
					r.offer(r.heard(m, c.first+1, 0))
				}
				r.searchFor(2 * timing.Hold)
				r.wantTrue(2 * meters)
			})
		}
	}
}

func TestALoneFarFrameOfTheOtherVersionWaitsUntilItsSearchIsPaidFor(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 1000).inVersion(2)
	r.put(m)
	lone := r.heard(m, 5000, 0)
	r.offer(lone)
	r.searchFor(2 * timing.Hold)
	if reason := r.verdictOf(lone).GetReason(); reason != api.Reason_REASON_UNCONFIRMED {
		t.Errorf("a frame that a free trial found has the reason %v", reason)
	}
	r.wantTrue(0)
	for range 15 {
		r.wait(time.Hour)
		r.searchFor(timing.Hold)
	}
	r.wantTrue(1)
}
