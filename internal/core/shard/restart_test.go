package shard

import (
	"errors"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

// Sync puts a session from 0 and then with its counter, which leaves the lower ones open.
func TestASyncedMetersRestartIsToldFromItsBacklog(t *testing.T) {
	const today, next = 20_000 * api.DayMs, 371_735
	for heard, want := range map[int64]api.Reason{today + 1: api.Reason_REASON_COUNTER_RESET, today - api.DayMs: api.Reason_REASON_UNSPECIFIED} {
		r, m := newRig(t), newMeter(1, frame.Lean, next)
		r.put(newMeter(1, frame.Lean, 0))
		r.put(m)
		r.refusals(record.AppendReport(nil, r.heard(m, next, 0), 1, today))
		for fcnt := range uint32(20) {
			report := r.heard(m, fcnt, 0)
			report.Id = uint64(fcnt + 1)
			if r.refusals(record.AppendReport(nil, report, 1, heard)); r.verdictOf(report) == nil || r.verdictOf(report).Reason != want {
				t.Fatalf("counter %d got %v, want %v", fcnt, r.verdictOf(report), want)
			}
		}
		r.checkFollower()
	}
}

func TestAYoungSyncedMetersRestartIsNoticed(t *testing.T) {
	const today, next = 20_000 * api.DayMs, 8000
	r, m := newRig(t), newMeter(1, frame.Lean, next)
	r.put(newMeter(1, frame.Lean, 0))
	r.put(m)
	r.refusals(record.AppendReport(nil, r.heard(m, next, 0), 1, today))
	r.refusals(record.AppendReport(nil, r.heard(m, 0, 0), 1, today+1))
	knownbug.Expect(t, "young-synced-restart-unnoticed", func() error {
		if len(r.readings) > 1 {
			return errors.New("counter 0 was delivered")
		}
		return nil
	})
}
