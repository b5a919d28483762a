package shard

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/derived"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/passes"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/stats"
)

type lessonList []derived.Lesson

func (ls *lessonList) Learn(l *derived.Lesson) {
	kept := *l
	kept.Before, kept.After = slices.Clone(l.Before), slices.Clone(l.After)
	*ls = append(*ls, kept)
}

func (*lessonList) Flush() {}

func (*lessonList) Predicts(record.ReadingKind) bool { return true }

// recalled returns each meter's last reading, a few traces at a time.
func recalled(s *State) map[uint64][]byte {
	var lessons lessonList
	derived.Of(s).SetLearner(&lessons)
	for at := new(stats.TracePlace); derived.Of(s).Recall(at, 2); { //nolint:revive // the work is in the condition
	}
	last := map[uint64][]byte{}
	for _, l := range lessons {
		last[l.Meter] = l.After.Last()
	}
	return last
}

func TestOnlyDeliveredReadingsTeach(t *testing.T) {
	r := newRig(t)
	var lessons lessonList
	derived.Of(r.state).SetLearner(&lessons)
	m, forger := newMeter(1, frame.Lean, 0), newMeter(1, frame.Lean, 0)
	forger.session.NwkSKey[5]++
	r.put(m)
	r.offer(r.heard(m, 5, 0))
	r.offer(r.heard(m, 5, 0))          // a further copy
	r.offer(r.heard(m, 5, 9))          // another reading with that counter
	r.offer(r.heard(m, 4, 0))          // a late one, which is delivered
	r.offer(damaged(r.heard(m, 6, 0))) // never verified
	r.offer(r.heard(forger, 7, 0))
	r.offer(r.heard(m, 8, 0))
	if len(lessons) != 3 || lessons[0].Before.Known() || !lessons[1].Overtaken || !bytes.Equal(lessons[2].Before.Last(), payload(5, 0)) || !bytes.Equal(lessons[2].After.Last(), payload(8, 0)) {
		t.Errorf("the lessons are %+v", lessons)
	}
}

// keysOfLessons has the fingerprint of each lesson's keys.
type keysOfLessons struct {
	lessonList
	keys []frame.Fingerprint
}

func (k *keysOfLessons) Learn(l *derived.Lesson) { k.keys = append(k.keys, l.Keys.Fingerprint()) }

func TestLessonsHaveTheirMetersKeys(t *testing.T) {
	r, got := newRig(t), new(keysOfLessons)
	derived.Of(r.state).SetLearner(got)
	var want []frame.Fingerprint
	for i, profile := range []frame.Profile{frame.Lean, frame.Full, frame.Plain} {
		m := newMeter(uint64(1+i), profile, 0)
		r.put(m)
		r.offer(r.heard(m, 3, 0))
		want = append(want, m.session.AppSKey.Fingerprint())
	}
	if derived.Of(r.state).Recall(new(stats.TracePlace), 10); !slices.Equal(got.keys, slices.Concat(want, want)) {
		t.Errorf("the readings and then the refill had %v, want %v", got.keys, want)
	}
}

func TestTracesTravelInImagesAndEndWithTheirMeters(t *testing.T) {
	r := newRig(t)
	var meters []meter
	for i, profile := range []frame.Profile{frame.Lean, frame.Spread, frame.Strong, frame.Lean, frame.Plain} {
		meters = append(meters, newMeter(uint64(i+1), profile, 0))
		r.put(meters[i])
		r.offer(r.heard(meters[i], 3, byte(i)))
	}
	r.execute(&commandpb.Command{Op: &commandpb.Command_End{End: meters[0].refs()}})
	r.elect()
	last := recalled(r.state)
	for i, m := range meters {
		want := payload(3, byte(i))
		if i == 0 {
			want = nil
		}
		if !bytes.Equal(last[m.DevEui], want) {
			t.Errorf("meter %d: the last reading is %x, want %x", i, last[m.DevEui], want)
		}
	}
	if bytes.Contains(imageBytes(t, r.state), payload(3, 0)) {
		t.Error("a removed meter's reading is still in the state")
	}
}

func TestAFirstReadingMakesNoTable(t *testing.T) {
	r := newRig(t)
	last := newMeter(3, frame.Plain, 0)
	r.put(newMeter(2, frame.Lean, 0))
	r.put(last)
	if tables := r.state.traces.Tables(); len(tables) != 1 || tables[0].Rows() != r.state.sessions.Rows() || r.state.traces.Count() != 0 {
		t.Fatal("registering made no room for traces")
	}
	r.offer(r.heard(last, 5, 0))
	if len(r.state.traces.Tables()) != 1 || r.state.traces.Count() != 1 {
		t.Errorf("%d traces are in %d tables", r.state.traces.Count(), len(r.state.traces.Tables()))
	}
}

// Each failed trial is risk, and a backlog comes at many times the rate for which the budget is earned.
func TestCleanFramesFarFromTheNextCounterFailNoTrials(t *testing.T) {
	r := newRig(t)
	var meters []meter
	for eui := range uint64(8) {
		meters = append(meters, newMeter(1+eui, frame.Full, 1000))
		r.put(meters[eui])
	}
	sent := 0
	for _, fcnt := range []uint32{1000, 1300, 1001, 1002, 1301, 1004} {
		r.offer(r.heard(meters[0], fcnt, 0))
		before := r.leader.Budget.Totals().FailedTrials
		for _, m := range meters[1:] {
			r.offer(r.heard(m, fcnt, 0))
		}
		if sent += len(meters); r.leader.Budget.Totals().FailedTrials > before || len(r.readings) != sent {
			t.Fatalf("counter %d failed %d trials, and %d of %d were delivered", fcnt, r.leader.Budget.Totals().FailedTrials-before, len(r.readings), sent)
		}
	}
}

func TestAFollowerHasTheBookmarksAndNoImageDoes(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	for _, fcnt := range []uint32{5, 50, 6} {
		r.offer(r.heard(m, fcnt, 0))
	}
	follower, applied := New(frame.Default(), new(memoryFeed), new(memoryFeed)), 0
	derived.Of(follower).SetLearner(new(lessonList))
	follow := func() int {
		for ; applied < len(r.log); applied++ {
			r.must(follower.Follow(r.log[applied]))
		}
		return derived.Of(follower).Bookmarks().Count()
	}
	if follow() != 1 || follower.Digest() != r.state.Digest() {
		t.Errorf("it has %d, or differs from a replica that has none", follow())
	}
	if r.execute(&commandpb.Command{Op: &commandpb.Command_End{End: m.refs()}}); follow() != 0 {
		t.Error("a removed meter's reading is still in memory")
	}
}

func TestAShortOutageLeavesBookmarksBeforeAnyReadingIsOvertaken(t *testing.T) {
	for _, backlog := range []bool{false, true} {
		r, m, stranger := newRig(t), newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
		r.put(m)
		derived.Of(r.state).SetLearner(new(lessonList))
		r.offer(r.heard(m, 0, 0))
		other := record.Report(record.AppendReport(nil, damaged(r.heard(stranger, 0, 0)), 1, 0))
		if backlog {
			other.MarkLate()
		}
		r.leader.Admit(r.now, mustTake, other)
		r.commit()
		r.offer(r.heard(m, 2, 0))
		if count := derived.Of(r.state).Bookmarks().Count(); (count == 1) != backlog {
			t.Errorf("with a backlog (%v), there are %d", backlog, count)
		}
	}
}

// A rejoining fleet outgrows the index of senders several times before its second pass.
func TestARefillEntersTheBookmarksToo(t *testing.T) {
	r := newRig(t)
	var meters []meter
	for eui := range uint64(4) {
		meters = append(meters, newMeter(1+eui, frame.Lean, 0))
		r.put(meters[eui])
	}
	var lessons lessonList
	derived.Of(r.state).SetLearner(&lessons)
	counters := []uint32{5, 50, 90}
	for _, m := range meters {
		for _, fcnt := range counters {
			r.offer(r.heard(m, fcnt, 0))
		}
	}
	lessons = nil
	for at, more := new(stats.TracePlace), true; more; {
		before := len(lessons)
		if more = derived.Of(r.state).Recall(at, len(counters)); len(lessons)-before > len(counters) {
			t.Fatalf("%d lessons at once may not fit the learner's queue", len(lessons)-before)
		}
	}
	for _, m := range meters {
		for _, fcnt := range counters {
			if !slices.ContainsFunc(lessons, func(l derived.Lesson) bool {
				return l.Meter == m.DevEui && bytes.Equal(l.After.Last(), payload(fcnt, 0))
			}) {
				t.Errorf("meter %d: reading %d was not recalled", m.DevEui, fcnt)
			}
		}
	}
}

func TestATraceFollowsACounterThatOnlySeemsToLieBehindIt(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.offer(r.heard(m, 5, 0))
	m.NextFcnt = 1<<16 - 100
	r.put(m)
	r.offer(r.heard(m, m.NextFcnt, 0))
	if last := recalled(r.state)[m.DevEui]; !bytes.Equal(last, payload(m.NextFcnt, 0)) {
		t.Errorf("its last reading is %x", last)
	}
}

func TestALiveCopyGetsASecondPassOnlyAsAnOutageEnds(t *testing.T) {
	for name, c := range map[string]struct {
		counters     []uint32
		choosy, want bool
	}{
		"a normal day":              {[]uint32{0, 1}, false, false},
		"a mere overload":           {[]uint32{0, 1}, true, false},
		"a leap":                    {[]uint32{0, 100}, false, true},
		"a backlog":                 {[]uint32{5, 1}, false, false},
		"a backlog and an overload": {[]uint32{5, 1}, true, true},
	} {
		r := newRig(t)
		r.leader.Pace = func() leader.Pace { return leader.Pace{Choosy: c.choosy} }
		var m meter
		for eui := range uint64(16) {
			m = newMeter(1+eui, frame.Lean, 0)
			r.put(m)
			for _, fcnt := range c.counters {
				r.offer(r.heard(m, fcnt, 0))
			}
		}
		before := r.state.passes.Owed()
		r.offer(damaged(r.heard(m, 101, 0)))
		if r.wait(timing.HoldAtMost); r.state.passes.Owed() > before != c.want {
			t.Errorf("%s: %d passes were owed, and then %d", name, before, r.state.passes.Owed())
		}
	}
}

func TestALiveCopyThatIsGivenUpAsAPassBeginsIsInTheNext(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.passAgain()
	for leap := range uint32(17) {
		r.offer(r.heard(m, 100*leap, 0))
	}
	r.offer(damaged(r.heard(m, 1601, 0)))
	r.wait(timing.Hold - timing.ShardTick)
	position := uint64(len(r.verdicts))
	r.leader.SecondPass().Ready(r.now)
	if r.wait(timing.ShardTick); uint64(len(r.verdicts)) != position+1 {
		t.Fatal("the copy was not given up in that tick")
	}
	r.leader.SecondPass().Ready(r.now)
	r.wait(time.Second)
	ready, _ := r.leader.SecondPass().Ready(r.now)
	if !slices.ContainsFunc(ready, func(p passes.Pass) bool { return p.ForAll && p.From <= position && position < p.To }) {
		t.Errorf("verdict %d is in none of %+v", position, ready)
	}
}

func TestThePassForLiveCopiesWaitsForTheBacklogButNotForGood(t *testing.T) {
	for name, c := range map[string]struct {
		liveEach            uint32 // damaged copies for each of the backlog's
		drains, then, reach time.Duration
		wantOwed, wantReady bool
		busyFor             time.Duration // so that the node does not ask for its passes
	}{
		"a small backlog":     {4, time.Minute, 0, passes.Reach, false, false, 0},
		"while it drains":     {1, time.Minute, 0, passes.Reach, true, false, 0},
		"once it has":         {1, time.Minute, 6 * time.Second, passes.Reach, true, true, 0},
		"with little history": {1, 2 * time.Minute, 0, time.Minute, true, true, 0},
		"on a busy node":      {1, 80 * time.Second, 0, time.Minute, true, true, 76 * time.Second},
		"if it never ends":    {1, 32 * time.Minute, 0, passes.Reach, true, true, 0},
	} {
		const every, first = 2 * time.Second, 1000
		r, m, stranger := newRig(t), newMeter(1, frame.Plain, 0), newMeter(2, frame.Plain, 0)
		r.put(m)
		r.passAgain()
		r.offer(r.heard(m, 0, 0))
		r.offer(r.heard(m, first, 0))
		r.offer(r.heard(m, first+1, 0))
		r.run(time.Second)
		var halfway uint64
		ready := func() []passes.Pass {
			all, _ := r.leader.SecondPass().Ready(r.now)
			return r.leader.SecondPass().NotAwaitingBacklog(r.now, c.reach, halfway, all)
		}
		for i := range uint32(c.drains / every) {
			r.admit(r.heard(m, 1+i, 0))
			late := record.Report(record.AppendReport(nil, damaged(r.heard(stranger, i, 0)), 1, 0))
			late.MarkLate()
			r.leader.Admit(r.now, mustTake, late)
			for j := range c.liveEach {
				r.admit(damaged(r.heard(stranger, i, byte(1+j))))
			}
			r.commit()
			if time.Duration(i)*every >= c.busyFor {
				for _, p := range ready() {
					if !p.ForAll {
						r.leader.SecondPass().Finish(p.ID)
					}
				}
			}
			r.wait(every)
		}
		r.wait(c.then)
		isReady := func() bool {
			return slices.ContainsFunc(ready(), func(p passes.Pass) bool { return p.Cause == passes.LateCopies && p.ForAll })
		}
		if isReady() != c.wantReady {
			t.Errorf("%s: it is ready: %t", name, !c.wantReady)
		}
		if halfway = passes.End; isReady() != c.wantOwed {
			t.Errorf("%s: with reports that are half of the reach old, it is ready: %t", name, !c.wantOwed)
		}
		halfway = 0
		if r.elect(); isReady() != c.wantOwed {
			t.Errorf("%s: a new leader has it: %t", name, !c.wantOwed)
		}
		r.checkFollower()
	}
}

// A sealed shard's clock stands still, and its meters are removed elsewhere, so nothing would ever drop them.
func TestASplitShardKeepsNoBookmarks(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	derived.Of(r.state).SetLearner(new(lessonList))
	r.offer(r.heard(m, 5, 0))
	r.offer(r.heard(m, 50, 0))
	_, before := derived.Of(r.state).Traces()
	r.execute(&commandpb.Command{Op: &commandpb.Command_Split{Split: &commandpb.Split{Children: []uint32{1, 2}, Range: &api.HashRange{Of: 1}}}})
	if _, after := derived.Of(r.state).Traces(); before != 1 || !r.state.sealed() || after != 0 {
		t.Errorf("it had %d, and has %d once it is split into %v", before, after, r.state.Children())
	}
}
