package shard

import (
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/shard/leader"
	"fernmoor.example/reweave/internal/core/shard/record"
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
		r.leader.Try(r.now, leader.Nobody, &control.Candidates{
			Candidates: []*control.Candidate{{Frame: sent.Frame}}, Reports: record.AppendReport(nil, damaged(r.heard(m, uint32(fcnt), 0)), 1, 0),
			Expected: payload(9, 9), ExpectedSession: record.SessionID(predicted.Meter),
		})
		r.commit()
		if got := r.delivered()[fcnt].ExpectedPayload; len(got) > 0 != (predicted.DevEui == m.DevEui) {
			t.Errorf("with a prediction for meter %d, the reading has %x", predicted.DevEui, got)
		}
	}
}
