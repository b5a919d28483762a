package shard

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/view"
)

// newForgetfulRig knows only its very last delivery beyond each session's digests, as other meters' readings would see to.
func newForgetfulRig(t rapid.TB) *rig {
	return (&rig{t: t, limits: view.Limits{LatestDigests: 1}}).start()
}

func TestAVerdictNamesAReadingOnlyForItsCopy(t *testing.T) {
	const last = 192
	for _, profile := range []frame.Profile{frame.Plain, frame.Lean, frame.Strong, frame.Spread} {
		for _, saved := range []uint32{last, last - 2, last - 100} {
			r, m := newRig(t), newMeter(1, profile, 0)
			r.put(m)
			for fcnt := range uint32(last + 1) {
				r.offer(r.heard(m, fcnt, 0))
			}
			want := func(what string, report *api.Report, reason api.Reason) {
				t.Helper()
				r.offer(report)
				r.wait(timing.HoldAtMost)
				if v := r.verdictOf(report); v == nil || v.Reason != reason {
					t.Errorf("%v, back to %d, %s: got %v, want %v", profile, saved, what, v, reason)
				}
			}
			want("a damaged new reading", damaged(r.heard(m, last, 1)), api.Reason_REASON_TOO_DAMAGED)
			want("a damaged copy", damaged(r.heard(m, last, 0)), api.Reason_REASON_UNSPECIFIED)
			r.elect()
			want("a new reading", r.heard(m, saved, 1), api.Reason_REASON_COUNTER_RESET)
			want("a late copy", r.heard(m, saved, 0), api.Reason_REASON_UNSPECIFIED)
			if len(r.readings) != last+1 || !r.describe(m).CounterReset {
				t.Errorf("%d readings, and %v", len(r.readings), r.describe(m))
			}
		}
	}
}

// A lost tail takes the tag, and here also the bytes in which two readings differ. Only the
// meter's later frames show that it may be no copy.
func TestALostTailIsNotTakenForAFrameThatItsMeterHasPassed(t *testing.T) {
	for _, profile := range []frame.Profile{frame.Plain, frame.Lean, frame.Strong} {
		r, m := newRig(t), newMeter(1, profile, 90)
		r.put(m)
		cut := func(fcnt uint32) *api.Report {
			report := damaged(r.heard(m, fcnt, 0))
			report.Frame[20] = r.heard(m, fcnt, 0).Frame[20]
			for i := 30; i < len(report.Frame); i++ {
				report.Frame[i] ^= 0x33
			}
			return report
		}
		for _, fcnt := range count(90, 93) {
			r.offer(r.heard(m, fcnt, 0))
		}
		latest, passed := cut(92), cut(90)
		r.offerFrom(2, latest)
		r.offerFrom(2, passed)
		r.wait(timing.HoldAtMost)
		if a, b := r.verdictOf(latest), r.verdictOf(passed); a.Fcnt != 92 || b.Reason != api.Reason_REASON_TOO_DAMAGED {
			t.Errorf("%v: %v, and %v", profile, a, b)
		}
	}
}

func TestALargeShardKeepsFewerDigestsAndSaysWhenItCannotTell(t *testing.T) {
	r, m := newForgetfulRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	for fcnt := range uint32(101) {
		r.offer(r.heard(m, fcnt, 0))
	}
	for from := uint64(2); r.state.counters.Tables()[1].Width() > 32*8; from += 1000 {
		r.register(from, from+1000)
	}
	r.elect()
	for _, c := range []struct {
		fcnt uint32
		salt byte
		want api.Reason
	}{
		{69, 0, api.Reason_REASON_UNSPECIFIED},
		{68, 0, api.Reason_REASON_COUNTER_USED},
		{67, 1, api.Reason_REASON_COUNTER_USED},
		{0, 0, api.Reason_REASON_COUNTER_USED},
		{70, 1, api.Reason_REASON_COUNTER_RESET},
	} {
		if v := r.offer(r.heard(m, c.fcnt, c.salt)); v == nil || v.Reason != c.want {
			t.Errorf("%+v: got %v", c, v)
		}
	}
}

func TestAnOldCopyOfAFirstFrameIsNoReset(t *testing.T) {
	r, m := newForgetfulRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	for fcnt := range uint32(200) {
		r.offer(r.heard(m, fcnt, 0))
	}
	r.elect()
	for fcnt := range uint32(4) {
		report := r.heard(m, fcnt, 0)
		r.offer(report)
		r.wait(timing.HoldAtMost)
		if r.verdictOf(report).GetReason() != api.Reason_REASON_COUNTER_USED {
			t.Errorf("counter %d: got %v", fcnt, r.verdictOf(report))
		}
	}
}

func TestOnlyTheLatestConfirmedFrameIsRepeated(t *testing.T) {
	for _, elections := range []bool{false, true} {
		r, m := newRig(t), newMeter(1, frame.Lean, 0)
		m.Confirmed, m.session.Usual.Confirmed = true, true
		r.put(m)
		r.offer(r.heard(m, 0, 0))
		r.offer(r.heard(m, 1, 0))
		if elections {
			r.elect()
		}
		for fcnt, want := range [][]byte{nil, r.delivered()[1].PhyPayload} {
			report := r.heard(m, uint32(fcnt), 0)
			r.offer(report)
			_, f, err := record.ParseVerdict(slices.Clone(r.verdicts[len(r.verdicts)-1]))
			r.must(err)
			if !bytes.Equal(f.Repeat, want) {
				t.Errorf("elections %t: counter %d is repeated as %x", elections, fcnt, f.Repeat)
			}
		}
	}
}

func TestMinutesLaterOnlyAWholeTagShowsACopy(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.offer(r.heard(m, 0, 0))
	for _, want := range []api.Outcome{api.Outcome_OUTCOME_RECOVERED, api.Outcome_OUTCOME_UNRECOVERABLE} {
		report := r.heard(m, 0, 0)
		clear(report.Frame[40:]) // which hides whatever a new reading would change
		r.offerAt(2, r.now, report)
		r.wait(time.Minute)
		if r.verdictOf(report).GetOutcome() != want {
			t.Errorf("got %v, want %v", r.verdictOf(report), want)
		}
	}
}

// With no digest left, a new reading cannot be told from a late copy. Its verdict allows both, and the meter is named if it goes on so.
func TestARestartIsNamedInALargeFleet(t *testing.T) {
	r, m := (&rig{t: t, limits: view.Limits{Digests: 1, LatestDigests: 1}}).start(), newMeter(1, frame.Lean, 0)
	r.put(m)
	for fcnt := range uint32(100) {
		r.wait(time.Minute)
		r.offerAt(1, r.now, r.heard(m, fcnt, 0))
	}
	wantUsed := func(report *api.Report) {
		if v := r.verdictOf(report); v.GetReason() != api.Reason_REASON_COUNTER_USED {
			t.Errorf("a frame under a used counter got %v", v)
		}
	}
	for fcnt := uint32(10); fcnt < 15; fcnt++ {
		wantUsed(r.offerAt(2, time.Duration(fcnt+1)*time.Minute, r.heard(m, fcnt, 0)))
	}
	if named := r.leader.Troubled(); len(named) > 0 {
		t.Errorf("a backlog of copies names %v", named)
	}
	for fcnt := uint32(90); fcnt < 95; fcnt++ {
		r.wait(time.Minute)
		wantUsed(r.offerAt(1, r.now, r.heard(m, fcnt, 1)))
	}
	if named := r.leader.Troubled(); len(named) != 1 || named[0].DevEui != m.DevEui || named[0].Reason != api.Reason_REASON_COUNTER_USED || named[0].Frames != 5 {
		t.Errorf("after five new readings under used counters, the leader names %v", named)
	}
	if r.offerAt(1, r.now, r.heard(m, 100, 1)); len(r.leader.Troubled()) > 0 {
		t.Error("it is still named after it has passed its old counter")
	}
}

// With no live report to go by, each frame of a backlog is the freshest so far.
func TestABacklogOfCopiesNamesNoMeterInAQuietShard(t *testing.T) {
	for name, quiet := range map[string]func(*rig){"an election": (*rig).elect, "two silent hours": func(r *rig) { r.wait(2 * time.Hour) }} {
		r, m := (&rig{t: t, limits: view.Limits{Digests: 1, LatestDigests: 1}}).start(), newMeter(1, frame.Lean, 0)
		r.put(m)
		for station := range uint64(2) {
			for fcnt := range uint32(20) {
				if r.offerAt(1+station, time.Duration(fcnt)*15*time.Minute, r.heard(m, fcnt, 0)); station == 0 {
					r.wait(15 * time.Minute)
				}
			}
			if named := r.leader.Troubled(); len(named) > 0 {
				t.Errorf("after %s, the leader names %v", name, named)
			}
			quiet(r)
		}
	}
}
