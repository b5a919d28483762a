package shard

import (
	"bytes"
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/record"
)

// proposal has a damaged copy of a plain frame, and for each salt a candidate with its MIC. Only 0 gives the true body.
func (r *rig) proposal(m meter, fcnt uint32, salts ...byte) *peerpb.Candidates {
	sent := r.heard(m, fcnt, 0).Frame
	request := &peerpb.Candidates{Reports: record.AppendReport(nil, damaged(r.heard(m, fcnt, 0)), 1, 0)}
	chance := float32(99)
	for _, salt := range salts {
		data := r.heard(m, fcnt, salt).Frame
		chance /= 100
		copy(data[len(data)-record.MICBytes:], sent[len(sent)-record.MICBytes:])
		request.Candidates = append(request.Candidates, &peerpb.Candidate{Frame: data, Chances: []float32{chance}, NearChance: chance, Likely: true, Sure: true})
	}
	return request
}

func (r *rig) repairs(request *peerpb.Candidates) (found bool) {
	found = r.leader.Try(r.now, leader.Nobody, request)
	r.commit()
	return found
}

func TestAPlainFrameIsRepaired(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Plain, 0)
	r.put(m)
	r.offer(r.heard(m, 0, 0))
	heard := damaged(r.heard(m, 1, 0))
	r.offer(heard)
	r.repairs(r.proposal(m, 1, 5)) // takes the counter's test
	before := r.leader.Budget.Totals().PlainFailedTrials
	if !r.repairs(r.proposal(m, 1, 9, 0, 8)) {
		t.Fatalf("the readings are %v", r.delivered())
	}
	r.run(2 * timing.Hold)
	got, verdict := r.delivered()[1], r.verdictOf(heard)
	if !got.Recovered || !bytes.Equal(got.PhyPayload, r.heard(m, 1, 0).Frame) || got.Profile != api.Profile_PROFILE_PLAIN || verdict.Outcome != api.Outcome_OUTCOME_RECOVERED {
		t.Errorf("the reading is %v, and the verdict %v", got, verdict)
	}
	if paid := r.leader.Budget.Totals().PlainFailedTrials - before; paid != 1 {
		t.Errorf("one wrong body before the match and one after it cost %d trials", paid)
	}
	if !r.repairs(r.proposal(m, 1, 7, 0)) || len(r.delivered()) != 2 || r.leader.Budget.Totals().PlainFailedTrials != before+1 {
		t.Errorf("repairing it again gave %v, after %+v", r.delivered(), r.leader.Budget.Totals())
	}
	r.checkFollower()
}

func TestNoElectionRefillsRepairsBucketAndNoCleanFrameWaitsForIt(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Plain, 0)
	r.put(m)
	r.offer(r.heard(m, 0, 0))
	var paid uint64
	for i := range 500 {
		request := r.proposal(m, uint32(1+i%20), byte(1+i/20))
		request.Candidates[0].Chances[0] = 1
		r.repairs(request)
		if paid += r.leader.Budget.Totals().PlainFailedTrials; len(r.kept) > 0 {
			t.Fatal("a wrong candidate was kept")
		}
		r.elect()
	}
	if paid < 300 || paid > 320 {
		t.Errorf("one station was charged %d trials of the bucket's 640", paid)
	}
	r.offer(r.heard(m, 1, 0))
	r.wantCounters(m, 0, 1)
}

func TestARepairMovesNoCounterThatACleanFrameCouldNot(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Plain, 0)
	r.put(m)
	r.offer(r.heard(m, 0, 0))
	if r.repairs(r.proposal(m, 40, 0)) || !r.repairs(r.proposal(m, 20, 0)) || !r.repairs(r.proposal(m, 10, 0)) {
		t.Error("a jump of 40 was believed, or one of 20 or a skipped counter was not")
	}
	if got := r.delivered(); len(got) != 3 || got[1].Fcnt != 20 || got[2].Fcnt != 10 {
		t.Errorf("the readings are %v", got)
	}
}

func TestAMisheardCopyAfterTheCleanOneCostsNoMeterInStepATrial(t *testing.T) {
	r, m, inStep := newRig(t), newMeter(1, frame.Plain, 0), newMeter(2, frame.Plain, 0)
	inStep.session.Addr, inStep.DevAddr = m.session.Addr, m.DevAddr
	r.put(m)
	r.put(inStep)
	r.offer(r.heard(m, 1, 0))
	misheard := r.heard(m, 1, 0)
	misheard.Frame[len(misheard.Frame)-2] ^= 0x18
	if paid := r.chargeFor(func() { r.offerFrom(2, misheard) }); paid != 0 || r.verdictOf(misheard).GetOutcome() != api.Outcome_OUTCOME_RECOVERED {
		t.Errorf("it cost %d trials, and its verdict is %v", paid, r.verdictOf(misheard))
	}
	r.offer(r.heard(inStep, 1, 0))
	r.wantCounters(inStep, 1)
}

func TestAnUnmodifiedMeterHasTracesForTheFirstLengthsThatItSends(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Plain, 0)
	r.put(m)
	for fcnt, u := range []struct{ port, length byte }{{0, 3}, {2, 11}, {3, 50}, {2, 11}, {2, 12}, {2, 13}, {2, 14}, {9, frame.DefaultReadingLen}} {
		data, err := frame.AppendPHYPayload(nil, &m.session, frame.Uplink{FCnt: uint32(fcnt), Header: frame.Header{Port: u.port}, Payload: make([]byte, u.length)})
		r.must(err)
		r.offer(&api.Report{Frame: data, Crc: api.RadioCRC_RADIO_CRC_GOOD})
	}
	r.elect()
	if got, want := slices.Sorted(slices.Values(r.state.traces.AppendLengths(nil, 0))), []int{11, 12, 13, frame.DefaultReadingLen, 50}; !slices.Equal(got, want) {
		t.Errorf("it has traces for %v, want %v", got, want)
	}
}
