package shard

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

// offerHeard offers a frame that was heard at some time of the rig's, and returns its verdict once all retries are done.
func (r *rig) offerHeard(at time.Duration, m meter, fcnt uint32) *api.Verdict {
	return r.offerEdited(func(record.Report) {}, at, m, fcnt)
}

func (r *rig) offerEdited(edit func(record.Report), at time.Duration, m meter, fcnt uint32) *api.Verdict {
	report := r.heard(m, fcnt, 0)
	r.reports++
	report.Id = r.reports
	stored := record.AppendReport(nil, report, 1, at.Milliseconds())
	edit(stored)
	r.leader.Backdate(r.now, stored, r.now.Milliseconds(), r.now.Milliseconds)
	r.leader.Admit(r.now, mustTake, stored)
	r.run(timing.HoldAtMost)
	return r.verdictOf(report)
}

func (r *rig) removeForGood(m meter) {
	r.remove(m)
	r.execute(&commandpb.Command{Op: &commandpb.Command_DestroyKeys{DestroyKeys: &commandpb.Meters{DevEuis: []uint64{m.DevEui}}}})
}

// age lets every grace end, and every row and cold record leave the memory.
func (r *rig) age() {
	for range 4 {
		r.now += 8 * day
		r.execute(&commandpb.Command{Op: &commandpb.Command_Ends{}})
		r.run(time.Second)
	}
	r.elect()
}

func (r *rig) isInDoubt(m meter) bool {
	return slices.ContainsFunc(r.leader.Troubled(), func(t *api.TroubledMeter) bool {
		return t.DevEui == m.DevEui && t.Reason == api.Reason_REASON_KEY_IN_DOUBT
	})
}

// newColdRig has a session that has delivered the counters 1 and 3, and was replaced long ago.
func newColdRig(t *testing.T, profile frame.Profile) (*rig, meter) {
	r, m := (&rig{t: t, archiveAt: 1}).start(), newMeter(1, profile, 0)
	r.put(m)
	r.send(m, 1, 3)
	r.execute(m.replacement())
	if r.age(); r.state.sessions.Used() > 0 {
		t.Fatal("it still has a row")
	}
	return r, m
}

func TestAnUnusedCounterStaysOpenForGoodAcrossARejoin(t *testing.T) {
	for _, profile := range allProfiles {
		r, m := newColdRig(t, profile)
		for _, fcnt := range []uint32{0, 1, 4, 2, 0, 4} {
			r.offerHeard(time.Hour, m, fcnt)
			r.age()
		}
		r.wantCounters(m, 1, 3, 0, 4, 2)
		if totals := r.state.Totals(); totals.Sessions > 0 || r.state.sessions.Used() > 0 {
			t.Errorf("it has not gone cold again: %v", totals)
		}
	}
}

func TestAnUnusedCounterStaysOpenForGoodAcrossARemoval(t *testing.T) {
	r, m := (&rig{t: t, archiveAt: 1}).start(), newMeter(1, frame.Lean, 0)
	for _, counters := range [][]uint32{{1, 100, 200, 300}, {1, 0, 299, 300}, {0, 2, 299}} {
		r.put(m)
		for _, fcnt := range counters {
			r.offerHeard(0, m, fcnt)
		}
		r.removeForGood(m)
		r.age()
	}
	r.wantCounters(m, 1, 100, 200, 300, 0, 299, 2)
}

func TestAFrameFromAfterItsSessionsGraceWaitsForAPut(t *testing.T) {
	for _, profile := range allProfiles {
		r, m := newColdRig(t, profile)
		if r.offerHeard(r.now, m, 4); !r.isInDoubt(m) || r.state.sessions.Used() > 0 {
			t.Fatal("one frame must name its meter, and thaw nothing")
		}
		r.offerEdited(record.Report.DoubtTime, time.Hour, m, 5)
		if v := r.offerHeard(r.now, m, 6); v.Reason != api.Reason_REASON_KEY_IN_DOUBT || !r.isInDoubt(m) || r.leader.Retrying() {
			t.Fatalf("its third frame got %v", v)
		}
		r.wantCounters(m, 1, 3)
		r.elect()
		r.execute(&commandpb.Command{Op: &commandpb.Command_Reprieve{Reprieve: m.refs()}})
		r.run(time.Minute)
		r.wantCounters(m, 1, 3, 4, 5, 6)
	}
}

func TestAStrangersFramesThawNothing(t *testing.T) {
	r, m := newColdRig(t, frame.Lean)
	m.session.NwkSKey[5]++
	for fcnt := range uint32(8) {
		r.offerHeard(r.now, m, fcnt)
	}
	if r.isInDoubt(m) || r.state.sessions.Used() > 0 {
		t.Error("the cold session is named, or has a row")
	}
}

func TestARemovalDestroysColdKeys(t *testing.T) {
	for _, thawed := range []bool{false, true} {
		r, m := newColdRig(t, frame.Lean)
		if thawed {
			r.offerHeard(0, m, 1)
		}
		r.execute(&commandpb.Command{Op: &commandpb.Command_DestroyKeys{DestroyKeys: &commandpb.Meters{DevEuis: []uint64{m.DevEui}}}})
		r.offerHeard(0, m, 0)
		r.age()
		r.offerHeard(0, m, 2)
		r.wantCounters(m, 1, 3)
		if left, _ := r.cold.Page(0, nil); len(left) > 40 || Cold(r.state).PurgeBefore() == 0 {
			t.Errorf("the archive is not purged, or has more than counters: %x", left)
		}
	}
}

func TestADisabledMetersKeysLeaveTheMemoryAndAcceptNothingNew(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	m.session.AppSKey = frame.Key([]byte("a key to look for"))
	m.AppSKey = m.session.AppSKey[:]
	r.put(m)
	r.wait(time.Hour)
	r.disable(m)
	r.elect()
	r.age()
	if archived, _ := r.cold.Page(0, nil); len(archived) == 0 || bytes.Contains(append(imageBytes(t, r.state), archived...), m.AppSKey) {
		t.Fatal("the key is in an image, or in the clear in the archive")
	}
	r.offerHeard(time.Minute, m, 0) // before it was disabled
	if v := r.offerHeard(r.now, m, 1); v.Reason != api.Reason_REASON_UNKNOWN_METER || r.isInDoubt(m) || r.state.Totals().Sessions > 0 {
		t.Errorf("while it is disabled, a frame got %v", v)
	}
	r.wantCounters(m, 0)
	returned := r.now
	r.wake(m)
	r.offerHeard(returned+time.Second, m, 4)
	r.offerHeard(returned-time.Second, m, 2)
	r.age()
	r.offerHeard(returned+time.Second, m, 5)
	r.offerHeard(returned-time.Second, m, 3)
	r.wantCounters(m, 0, 1, 2, 3)
	r.checkFollower()
}

func TestARestoreLeavesColdSessionsTheirKeysAndClosesTheWitnessedCounters(t *testing.T) {
	for name, prepare := range map[string]func(*rig, meter){
		"on disk":           func(*rig, meter) {},
		"thawed":            func(r *rig, m meter) { r.offerHeard(0, m, 1) },
		"with an ended row": func(r *rig, m meter) { r.offerHeard(0, m, 1); r.now += 8 * day; r.execute(m.replacement()) },
	} {
		r, m := newColdRig(t, frame.Lean)
		prepare(r, m)
		r.state.Reopen()
		unlisted := slices.Collect(Restoring{r.state}.LiveSessions())
		Restoring{r.state}.End(unlisted)
		r.state.Close(Delivery{EUI: m.DevEui, Session: record.SessionID(m.Meter), Addr: m.DevAddr, FCnt: 2})
		r.elect()
		r.age()
		r.offerHeard(0, m, 2)
		if r.offerHeard(0, m, 0); !slices.Equal(r.countersOf(m), []uint32{1, 3, 0}) {
			t.Errorf("%s: it delivered %v", name, r.countersOf(m))
		}
	}
}

func TestAColdSessionTakesUnder200Bytes(t *testing.T) {
	r, _ := newColdRig(t, frame.Full)
	archived, err := r.cold.Page(0, nil)
	if t.Log(len(archived), "bytes"); err != nil || len(archived) >= 200 {
		t.Error("it takes more, or", err)
	}
}

func TestACommandFindsTheRecordsThatWereRecalledBeforeItAndHaveLeftTheMemorySince(t *testing.T) {
	r, m := newColdRig(t, frame.Lean)
	r.archiveAt = 0
	r.elect()
	r.execute(&commandpb.Command{Op: &commandpb.Command_DescribeFormer{DescribeFormer: m.refs()}})
	put := r.prepare(&commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: []*api.Meter{m.Meter}}}})
	r.execute(&commandpb.Command{Op: &commandpb.Command_Bury{Bury: &commandpb.Rows{SpillCold: true}}})
	r.leader.Execute(leader.Nobody, put)
	r.commit()
	r.offerHeard(0, m, 2)
	r.wantCounters(m, 1, 3, 2)
}
