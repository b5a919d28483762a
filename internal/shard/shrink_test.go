package shard

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/leader/retry"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/counters"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/store/tablefile"
	"fernmoor.example/reweave/internal/store/vfs"
)

// removeAll ends the sessions of register that are chosen.
func (r *rig) removeAll(to uint64, chosen func(eui uint64) bool) {
	refs := &commandpb.SessionRefs{}
	for eui := uint64(1); eui < to; eui++ {
		if chosen(eui) {
			refs.Refs = append(refs.Refs, newMeter(eui, frame.Lean, 0).refs().Refs...)
		}
	}
	r.execute(&commandpb.Command{Op: &commandpb.Command_End{End: refs}})
}

// sweep lets the leader go round the sessions so many times.
func (r *rig) sweep(rounds int, eachMinute func()) {
	for range 10 * rounds {
		r.wait(time.Minute)
		eachMinute()
	}
}

// above returns a meter that is registered above rows which are free, and has yet to move down.
func (r *rig) above() meter {
	r.register(1, 10)
	m := newMeter(10, frame.Lean, 0)
	r.put(m)
	r.removeAll(10, func(uint64) bool { return true })
	r.wait(sessions.KeepEnded)
	return m
}

func (r *rig) moveAndShrink(from uint32) {
	r.execute(&commandpb.Command{Op: &commandpb.Command_Bury{Bury: &commandpb.Rows{Moves: []uint32{from}}}})
	r.execute(&commandpb.Command{Op: &commandpb.Command_Bury{Bury: &commandpb.Rows{Rows: []uint32{from}, Shrink: true}}})
	if r.state.sessions.Rows() != 1 {
		r.t.Fatalf("%d rows are left", r.state.sessions.Rows())
	}
}

func TestTheRowsOfAFleetThatHasRejoinedAreGivenBack(t *testing.T) {
	t.Parallel()
	const fleet, staysIn = 6000, 30
	r, dir := newForgetfulRig(t), t.TempDir()
	tables := tablefile.New(vfs.System, dir)
	r.register(1, 1+2*fleet)
	last := newMeter(2*fleet, frame.Lean, 0)
	for _, fcnt := range []uint32{0, 100, 200} {
		r.offer(r.heard(last, fcnt, 0))
	}
	place, _ := r.state.traces.Find(2*fleet-1, frame.DefaultReadingLen)
	trace, _, _ := r.state.traces.At(place)
	trace = slices.Clone(trace)
	r.offer(r.heard(newMeter(2*fleet-1, frame.Lean, 0), 0, 0))
	r.save(tables)
	r.removeAll(1+fleet, func(eui uint64) bool { return eui%staysIn != 0 })
	r.wait(sessions.KeepEnded)
	r.sweep(8, func() {
		loaded := new(follower).reset(r.limits)
		r.must(loaded.Load(bytes.NewReader(r.save(tables)), tablefile.New(vfs.System, dir)))
		if !bytes.Equal(imageBytes(t, loaded.State), imageBytes(t, r.state)) {
			t.Fatal("a checkpoint loads as another state")
		}
	})

	s, live := r.state, fleet+fleet/staysIn
	if s.sessions.Rows() > live+fleet/staysIn || s.sessions.Used() != live || s.counters.Tables()[1].Rows() != s.sessions.Rows() || s.traces.Tables()[0].Rows() != s.sessions.Rows() {
		t.Fatalf("%d sessions take %d of %d rows", live, s.sessions.Used(), s.sessions.Rows())
	}
	if got := s.tombstones.Count(); got != fleet-fleet/staysIn {
		t.Errorf("%d tombstones", got)
	}
	now, _ := s.sessions.RowOf(record.OriginOfMeter(last.Meter))
	place, found := s.traces.Find(now, frame.DefaultReadingLen)
	if moved, _, _ := s.traces.At(place); !found || !bytes.Equal(moved, trace) {
		t.Errorf("the trace %x became %x", trace, moved)
	}
	if reason := s.counters.WhyNot(now, &counters.Frame{FCnt: 200, PHY: r.delivered()[2].PhyPayload}); reason != api.Reason_REASON_UNSPECIFIED {
		t.Errorf("a copy of its last frame is %v", reason)
	}
	r.send(last, 0, 1, 100, 199, 200, 201)
	r.wantCounters(last, 0, 100, 200, 1, 199, 201)
}

func TestAProofThatIsOnItsWayFollowsItsSession(t *testing.T) {
	r := newRig(t)
	m := r.above()
	r.leader.Execute(leader.Nobody, commandpb.Encode(&commandpb.Command{Op: &commandpb.Command_Bury{Bury: &commandpb.Rows{Moves: []uint32{9}}}}))
	report := r.heard(m, 0, 0)
	r.admit(report)
	r.commit()
	if v := r.verdictOf(report); v.GetOutcome() != api.Outcome_OUTCOME_CLEAN || !r.state.sessions.Holds(0, record.SessionID(m.Meter)) {
		t.Errorf("the verdict is %v", v)
	}
	r.send(m, 0)
	r.wantCounters(m, 0)
	r.checkFollower()
}

func TestKeptFramesAreDeliveredThoughTheirSessionMovesMeanwhile(t *testing.T) {
	for _, p := range allProfiles {
		r := newRig(t)
		r.register(1, 10)
		r.removeAll(10, func(uint64) bool { return true })
		r.wait(sessions.KeepEnded - time.Hour)
		m := newMeter(10, p, 100)
		for fcnt := range uint32(100) {
			r.offer(r.heard(m, fcnt, 0))
		}
		r.elect()
		r.leader.RetryRate = 0
		r.put(m)
		r.wait(time.Hour + 10*time.Minute)
		r.leader.RetryRate = 1
		r.wait(time.Second) // for a few trials of the first frames
		r.wait(time.Second)
		r.wantCounters(m)
		r.moveAndShrink(9)
		r.leader.RetryRate = 60_000
		r.run(time.Second)
		r.wantCounters(m, count(0, 100)...)
		r.checkFollower()
	}
}

func TestEachSessionIsListedOnceWhileRowsMove(t *testing.T) {
	t.Parallel()
	const fleet = 30_000
	r := newRig(t)
	for from := uint64(1); from < 2*fleet; from += fleet / 3 {
		r.register(from, from+fleet/3)
	}
	r.removeAll(1+fleet, func(uint64) bool { return true })
	r.wait(sessions.KeepEnded)
	listed, request := map[uint64]int{}, &api.ListMetersRequest{}
	for more := true; more; more = request.From != 0 {
		page := r.state.ListSessions(request)
		for _, s := range page.Sessions {
			listed[s.Trouble.DevEui]++
		}
		request.From = page.Next
		r.sweep(2, func() {})
	}
	if most := slices.Max(slices.Collect(maps.Values(listed))); len(listed) != fleet || most != 1 || r.state.sessions.Rows() != fleet {
		t.Errorf("%d were listed, up to %d times, and there are %d rows", len(listed), most, r.state.sessions.Rows())
	}
}

func TestAKeptFramesProofFollowsItsSession(t *testing.T) {
	r := newRig(t)
	m := r.above()
	report := record.AppendReport(nil, r.heard(m, 0, 0), 1, 0)
	r.inject(func(w *entry.Writer) {
		w.Step(&entry.Step{Code: entry.KeepFrame, Report: report})
		w.Command(commandpb.Encode(&commandpb.Command{Op: &commandpb.Command_Bury{Bury: &commandpb.Rows{Moves: []uint32{9}}}}))
		w.Step(&entry.Step{Code: entry.DeliverFrame, Proof: entry.Proof{Session: 9, Usual: r.state.sessions.At(9).Usual()}, Report: report})
	})
	if r.state.Kept().Delivered != 1 || !r.state.sessions.Holds(0, record.SessionID(m.Meter)) {
		t.Errorf("%+v", r.state.Kept())
	}
	r.wantCounters(m, 0)
}

func TestTracesOfOtherLengthsMoveToo(t *testing.T) {
	const long = 2 * frame.DefaultReadingLen
	r := newRig(t)
	r.above()
	r.state.traces.Edit(9, long, frame.DefaultReadingLen).Push(7, readingOf(7, long))
	r.moveAndShrink(9)
	place, found := r.state.traces.Find(0, long)
	if trace, _, _ := r.state.traces.At(place); !found || !bytes.Equal(trace.Last(), readingOf(7, long)) {
		t.Errorf("the trace is %x", trace)
	}
}

func TestAFarSearchsFindFollowsItsSession(t *testing.T) {
	r := newRig(t)
	m := r.above()
	m.session.Profile = frame.Spread
	gather := r.gather
	var slow *retry.Round
	r.gather = func(round *retry.Round) { slow = round }
	r.offer(r.heard(m, 5000, 0))
	r.run(time.Second)
	r.moveAndShrink(9)
	r.gather = gather
	gather(slow)
	r.run(time.Minute)
	r.wantCounters(m, 5000)
}
