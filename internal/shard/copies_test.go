package shard

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

// neighbour returns another meter at m's address.
func (m meter) neighbour() meter {
	other := newMeter(m.DevEui+1, m.session.Profile, 0)
	other.DevAddr, other.session.Addr = m.DevAddr, m.session.Addr
	return other
}

func TestAReadingHasOnlyAPredictionOfItsOwnSession(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Spread, 0)
	other := m.neighbour()
	r.put(m)
	r.put(other)
	for fcnt, predicted := range []meter{m, other} {
		sent := r.heard(m, uint32(fcnt), 0)
		r.leader.Try(r.now, leader.Nobody, &peerpb.Candidates{
			Candidates: []*peerpb.Candidate{{Frame: sent.Frame}}, Reports: record.AppendReport(nil, damaged(r.heard(m, uint32(fcnt), 0)), 1, 0),
			Expected: payload(9, 9), ExpectedSession: record.SessionID(predicted.Meter),
		})
		r.commit()
		if got := r.delivered()[fcnt].ExpectedPayload; len(got) > 0 != (predicted.DevEui == m.DevEui) {
			t.Errorf("with a prediction for meter %d, the reading has %x", predicted.DevEui, got)
		}
	}
}

// offerAt stores a report that a station heard at some time.
func (r *rig) offerAt(station uint64, at time.Duration, report *api.Report) *api.Report {
	r.reports++
	report.Id = r.reports
	r.leader.Admit(r.now, mustTake, record.KindOf(frame.Default(), frame.Lengths{frame.DefaultReadingLen}, report).AppendReport(nil, report, station, at.Milliseconds()))
	r.commit()
	return report
}

// tagless returns a lean report whose tag and checks are lost.
func tagless(report *api.Report) *api.Report {
	clear(report.Frame[42:])
	return report
}

// Bytes cannot tell a copy that has lost its tag from another frame with the same key stream.
func TestACopyWithNoTagSharesAVerdictOnlyIfNoOtherFrameCanHaveItsCiphertext(t *testing.T) {
	for name, c := range map[string]struct {
		station   uint64
		after     time.Duration
		frequency uint32
		batchKey  bool
		want      api.Outcome
	}{
		"on the air with the reading":        {station: 2, after: 300 * time.Millisecond, want: api.Outcome_OUTCOME_RECOVERED},
		"when the meter may have restarted":  {station: 2, after: 3 * time.Second, want: api.Outcome_OUTCOME_UNRECOVERABLE},
		"from the station that heard it":     {station: 1, want: api.Outcome_OUTCOME_UNRECOVERABLE},
		"on another channel":                 {station: 2, frequency: 200_000, want: api.Outcome_OUTCOME_UNRECOVERABLE},
		"beside a meter of the same AppSKey": {station: 2, batchKey: true, want: api.Outcome_OUTCOME_UNRECOVERABLE},
	} {
		r, m := newRig(t), newMeter(1, frame.Lean, 0)
		other := m.neighbour()
		if c.batchKey {
			other.AppSKey = m.AppSKey
		}
		r.put(m)
		r.put(other)
		r.offerAt(1, 0, r.heard(m, 0, 0))
		report := tagless(r.heard(m, 0, 0))
		report.FrequencyHz = c.frequency
		r.offerAt(c.station, c.after, report)
		r.wait(timing.HoldAtMost)
		if v := r.verdictOf(report); v.GetOutcome() != c.want {
			t.Errorf("%s: got %v", name, v)
		}
	}
}

// The report is just the one that a true copy would give, which must share the reading's verdict.
func TestACounterThatIsUsedAgainWithinASecondIsOnlyPresumedACopy(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.offerAt(1, 0, r.heard(m, 0, 0))
	ofOld, ofNew := tagless(r.heard(m, 0, 0)), tagless(r.heard(m, 0, 1))
	for i := range ofNew.Frame {
		if ofOld.Frame[i] != ofNew.Frame[i] {
			ofNew.Frame[i] = 0 // damage hides each byte in which the readings differ
		}
	}
	r.offerAt(2, 300*time.Millisecond, ofNew)
	r.wait(timing.HoldAtMost)
	if v := r.verdictOf(ofNew); v.GetOutcome() == api.Outcome_OUTCOME_RECOVERED && !v.Presumed {
		t.Error("a copy of the new reading is claimed to be the old one's")
	}
}

func TestACopyIsPresumedJustIfItLacksItsTag(t *testing.T) {
	for _, level := range []levels.Level{levels.Oldest, levels.Newest} {
		r, m := (&rig{t: t, upTo: level}).start(), newMeter(1, frame.Lean, 0)
		r.put(m)
		withTag := func() *api.Report {
			report := r.heard(m, 0, 0)
			clear(report.Frame[10:30])
			return report
		}
		misaddressed := func(report *api.Report) *api.Report {
			report.Frame[0] ^= 0x55
			return report
		}
		presumed := map[*api.Report]bool{r.offerAt(2, 0, tagless(r.heard(m, 0, 0))): true, r.offerAt(3, 0, withTag()): false}
		presumed[r.offerAt(1, 0, r.heard(m, 0, 0))] = false
		presumed[r.offerAt(4, 0, tagless(r.heard(m, 0, 0)))] = true
		presumed[r.offerAt(5, 0, withTag())] = false

		// The meter's leader vouches for one stray, and the search passes that finding on to another.
		presumed[r.offerAt(6, 0, misaddressed(tagless(r.heard(m, 0, 0))))] = true
		presumed[r.offerAt(7, 0, misaddressed(r.heard(m, 0, 0)))] = false
		strays := r.searches[len(r.searches)-2:]
		f, _ := r.leader.Consider(m.session.Addr.NwkAddr(), strays[0].Report)
		r.leader.Resolve(strays[0].Number, f, strays[0].Report.Frame())
		r.leader.Resolve(strays[1].Number, f, nil)
		r.wait(timing.HoldAtMost)
		for report, want := range presumed {
			if v := r.verdictOf(report); v.GetDevEui() != m.DevEui || v.Reason != api.Reason_REASON_UNSPECIFIED || v.Presumed != want {
				t.Errorf("at level %d: %v", level, v)
			}
		}
		if totals := r.state.Totals(); slices.Max(totals.Unrecoverable) > 0 {
			t.Errorf("at level %d: %v", level, totals)
		}
		r.checkFollower()
	}
}

// Its bytes are just those that a restarted meter's next reading would leave. So its verdict is of that copy alone.
func TestALateCopyThatHasLostItsTagCallsNoReadingLost(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.offerAt(1, 0, r.heard(m, 0, 0))
	late := r.offerAt(2, 3*time.Second, tagless(r.heard(m, 0, 0)))
	r.wait(timing.HoldAtMost)
	if v := r.verdictOf(late); v.GetReason() != api.Reason_REASON_TOO_DAMAGED || v.DevEui != 0 || v.Session != 0 || len(v.RebuiltFrame) > 0 {
		t.Errorf("its verdict names a transmission: %v", v)
	}
	if got := tallyOf(r); got.Delivered != 1 || got.Missing() > 0 {
		t.Errorf("the figures are %v", got)
	}
}

func TestAReadingNamesOnlyItsOwnCopiesAsReceptions(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	other := m.neighbour()
	r.put(m)
	r.put(other)
	stranger, own := r.offerAt(1, 0, tagless(r.heard(other, 0, 0))), r.offerAt(2, 0, damaged(r.heard(m, 0, 0)))
	r.leader.Try(r.now, leader.Nobody, &peerpb.Candidates{
		Candidates: []*peerpb.Candidate{{Frame: r.heard(m, 0, 0).Frame}}, Reports: slices.Concat(r.searches[0].Report, r.searches[1].Report),
	})
	r.wait(0)
	r.wait(timing.HoldAtMost)
	if got := r.delivered()[0].Receptions; len(got) != 1 || got[0].Report.Id != own.Id || r.verdictOf(stranger).DevEui != 0 {
		t.Errorf("the reading has the receptions %v, and the stranger's verdict is %v", got, r.verdictOf(stranger))
	}
}

// A damaged address may be that of a meter with another length. That is only the reason to give if nothing explains the copy.
func TestADamagedCopyThatSeemsOfAWrongLengthIsSearchedAndExplained(t *testing.T) {
	r, m, other := newRig(t), newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
	r.leader.SparseBelow, m.ReadingBytes = 100, 11
	r.put(m)
	r.put(other)
	sent, report := r.heardAt(m, 11, 0), r.heardAt(m, 11, 0)
	report.Frame[0] = byte(other.DevAddr)
	r.offerAmong(frame.Lengths{11, 40}, report)
	if len(r.searches) != 1 || r.searches[0].Reason != api.Reason_REASON_WRONG_LENGTH {
		t.Fatalf("the searches are %v", r.searches)
	}
	r.leader.Resolve(r.searches[0].Number, &record.Finding{EUI: m.DevEui, Frame: sent.Frame}, nil)
	r.commit()
	if v := r.verdictOf(report); v.GetOutcome() != api.Outcome_OUTCOME_RECOVERED || !slices.Equal(v.RebuiltFrame, sent.Frame) {
		t.Errorf("got %v", v)
	}
}

func TestARemovedMetersDamagedFrameHasNoWrongLength(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.leader.SparseBelow, m.ReadingBytes = 100, 11
	r.put(m)
	r.put(newMeter(2, frame.Lean, 0)) // which keeps the prefix in use
	r.execute(&commandpb.Command{Op: &commandpb.Command_End{End: m.refs()}})
	for _, lengths := range []frame.Lengths{{11}, {40}} {
		report := damaged(r.heardAt(m, 11, 0))
		r.offerAmong(lengths, report)
		r.wait(timing.HoldAtMost)
		if v := r.verdictOf(report); v == nil || v.Reason == api.Reason_REASON_WRONG_LENGTH {
			t.Errorf("among the lengths %v: got %v", lengths, v)
		}
	}
}
