package shard

import (
	"bytes"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
)

func TestRefusalsDoNotDependOnWhatBecameOfEarlierCopies(t *testing.T) {
	refusals := func(explained bool) int {
		r, m := newRig(t), newMeter(1, frame.Lean, 0)
		r.put(m)
		for fcnt := range uint32(20) {
			r.offer(damaged(r.heard(m, fcnt, 0)))
			if explained {
				r.offer(r.heard(m, fcnt, 0))
			}
			r.offer(damaged(r.heard(m, fcnt, 0)))
		}
		flood := bytes.Repeat(record.AppendReport(nil, damaged(r.heard(m, 99, 0)), 1, 0), r.leader.MaxHeld)
		return r.refusals(flood)
	}
	if a, b := refusals(true), refusals(false); a != b || a == 0 {
		t.Errorf("%d are refused after copies that were explained, and %d after others", a, b)
	}
}
