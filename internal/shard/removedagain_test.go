package shard

import (
	"bytes"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/sessions"
)

// newRemovedRig has a meter whose removal, of the rig's first minute, has been repeated an hour later.
func newRemovedRig(t *testing.T) (*rig, meter) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	m.session.AppSKey = frame.Key([]byte("a key to look for"))
	m.AppSKey = m.session.AppSKey[:]
	r.put(m)
	r.wait(time.Hour)
	r.removeAsOf(m, time.Minute)
	return r, m
}

func (r *rig) removeAsOf(m meter, at time.Duration) {
	refs := m.refs()
	refs.AtUnixMs = at.Milliseconds()
	r.execute(&commandpb.Command{Op: &commandpb.Command_End{End: refs}})
	removed := &commandpb.Meters{DevEuis: []uint64{m.DevEui}, AtUnixMs: refs.AtUnixMs}
	r.execute(&commandpb.Command{UnixMs: r.now.Milliseconds(), Op: &commandpb.Command_DestroyKeys{DestroyKeys: removed}})
}

func TestARepeatedRemovalDeliversOnlyWhatWasHeardBeforeTheFirst(t *testing.T) {
	for name, meanwhile := range map[string]func(*rig, meter){
		"nothing":         func(*rig, meter) {},
		"an election":     func(r *rig, _ meter) { r.elect() },
		"a later removal": func(r *rig, m meter) { r.removeAsOf(m, 30*time.Minute) },
		"a disabling":     (*rig).disable,
		"new keys":        (*rig).wake,
		"a stale list": func(r *rig, m meter) {
			r.execute(&commandpb.Command{Op: &commandpb.Command_Reprieve{Reprieve: m.refs()}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, m := newRemovedRig(t)
			meanwhile(r, m)
			r.offerHeard(time.Second, m, 0)
			if v := r.offerHeard(2*time.Minute, m, 2); v.Reason != api.Reason_REASON_UNKNOWN_METER || r.isInDoubt(m) || r.state.Totals().Sessions > 0 {
				t.Errorf("a frame from after the removal got %v", v)
			}
			r.checkFollower()
			r.age()
			r.offerHeard(time.Second, m, 1)
			r.wantCounters(m, 0)
			if bytes.Contains(imageBytes(t, r.state), m.AppSKey) || len(r.state.cold.Keys(frame.DevAddr(m.DevAddr))) > 0 {
				t.Error("its keys have outlasted their grace")
			}
		})
	}
}

func TestAUsualRemovalEndsARepeatedOneAtOnce(t *testing.T) {
	r, m := newRemovedRig(t)
	r.removeForGood(m)
	r.offerHeard(time.Second, m, 0)
	if r.wantCounters(m); bytes.Contains(imageBytes(t, r.state), m.AppSKey) {
		t.Error("it still has its keys")
	}
}

func TestAMeterReturnsFromARepeatedRemovalWithItsCounters(t *testing.T) {
	r, m := newRemovedRig(t)
	r.offerHeard(time.Second, m, 1)
	r.put(m)
	r.age()
	for fcnt := range uint32(3) {
		r.offerHeard(r.now, m, fcnt)
	}
	r.wantCounters(m, 1, 0, 2)
	r.checkFollower()
}

func TestErasuresThatAreRepeatedOutOfOrderCoverAllBeforeTheLast(t *testing.T) {
	for _, archiveAt := range []uint32{0, 1} {
		r, m := (&rig{t: t, archiveAt: archiveAt}).start(), newMeter(1, frame.Lean, 0)
		r.put(m)
		r.wait(time.Hour)
		r.removeForGood(m)
		for _, at := range []time.Duration{20 * time.Minute, 10 * time.Minute} {
			erase := &commandpb.Erase{DevEuis: []uint64{m.DevEui}, Sessions: m.refs().Refs, AtUnixMs: at.Milliseconds()}
			r.execute(&commandpb.Command{UnixMs: r.now.Milliseconds(), Op: &commandpb.Command_Erase{Erase: erase}})
			r.run(time.Second)
		}
		r.put(m)
		r.offerHeard(15*time.Minute, m, 0)
		r.offerHeard(25*time.Minute, m, 1)
		r.wantCounters(m, 1)
	}
}

func TestARepeatedRemovalDeliversAColdSessionsBacklog(t *testing.T) {
	for name, c := range map[string]struct {
		thawed             bool
		removedAt, tooLate time.Duration
	}{
		"removed after its lapse":  {false, 30 * day, 25 * day},
		"removed before its lapse": {false, time.Hour, 2 * time.Hour},
		"thawed in the backup":     {true, 30 * day, 25 * day},
	} {
		for _, profile := range allProfiles {
			t.Run(name+", "+profile.String(), func(t *testing.T) {
				r, m := newColdRig(t, profile)
				if c.thawed {
					r.offerHeard(0, m, 1)
				}
				r.removeAsOf(m, c.removedAt)
				r.elect()
				r.offerHeard(0, m, 2)
				r.offerHeard(0, m, 3)
				r.offerHeard(c.tooLate, m, 4)
				r.must(r.state.Check())
				r.age()
				r.offerHeard(0, m, 0)
				r.wantCounters(m, 1, 3, 2)
				if r.state.sessions.Used() > 0 || Cold(r.state).PurgeBefore() == 0 {
					t.Error("it has outlasted its grace, or the archive is not purged")
				}
			})
		}
	}
}

func TestARepeatedRemovalDeliversADisabledMetersBacklog(t *testing.T) {
	r, m := (&rig{t: t, archiveAt: 1}).start(), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.wait(time.Hour)
	r.disable(m)
	r.age()
	r.removeAsOf(m, r.now)
	r.offerHeard(time.Minute, m, 0)
	r.offerHeard(2*time.Hour, m, 1)
	r.wantCounters(m, 0)
	r.must(r.state.Check())
}

func TestAnErasureFindsTheUnlistedSessionThatARepeatedRemovalHasThawed(t *testing.T) {
	r, m := newColdRig(t, frame.Lean)
	r.removeAsOf(m, r.now)
	r.run(time.Minute)
	euis := []uint64{m.DevEui}
	r.execute(&commandpb.Command{Op: &commandpb.Command_Erase{Erase: &commandpb.Erase{DevEuis: euis}}})
	r.execute(&commandpb.Command{Op: &commandpb.Command_DestroyKeys{DestroyKeys: &commandpb.Meters{DevEuis: euis}}})
	r.execute(&commandpb.Command{Op: &commandpb.Command_Erase{Erase: &commandpb.Erase{DevEuis: euis}}})
	if row, stored := r.state.sessions.LookUp(m.refs().Refs[0]); !stored || r.state.sessions.At(row).Live() {
		t.Fatal("it had not thawed, or still has its keys")
	}
	r.now += sessions.KeepEnded + time.Hour
	r.execute(&commandpb.Command{Op: &commandpb.Command_Ends{}})
	if r.run(time.Minute); r.state.sessions.Used() > 0 {
		t.Error("a row still has its EUI")
	}
}
