package shard

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/shard/record"
)

// A copy that comes under 2 s late is already thousands of counters behind, and so takes far guesses.
func TestAFloodingMetersCleanFramesAreTakenAndDelivered(t *testing.T) {
	t.Parallel()
	const perSecond, frames, lateBy, stations, shards = 1200, 10_000, 2000, 50, 96
	r, m := newRig(t), newMeter(1, frame.Full, 0)
	r.leader.Budget.SetRate(r.now, 30_000.0/shards)
	r.put(m)
	acknowledged, refused := map[uint32]bool{}, 0
	send := func(fcnt uint32) {
		report := r.heard(m, fcnt, 0)
		r.reports++
		report.Id = r.reports
		r.leader.Admit(r.now, mustTake+1, record.AppendReport(nil, report, 1+r.reports%stations, 0))
		r.commit()
		switch refusals := pop(&r.answers).Refused; {
		case len(refusals) == 0:
			acknowledged[fcnt] = true
		case refusals[0].Reason == api.RefusalReason_REFUSAL_REASON_RISK_BUDGET:
			refused++
		default:
			t.Fatalf("frame %d was refused: %v", fcnt, refusals[0].Reason)
		}
	}
	for fcnt := range uint32(frames + lateBy) {
		if fcnt < frames && fcnt%10 != 5 { // the prompt station misses a tenth
			send(fcnt)
		}
		if fcnt >= lateBy {
			send(fcnt - lateBy)
		}
		r.now += time.Second / perSecond
	}
	r.run(10 * time.Second)
	knownbug.Expect(t, "flooding-meter-spends-the-budget", func() error {
		if missing := len(acknowledged) - len(r.readings); refused > 0 || missing > 0 {
			return fmt.Errorf("%d clean copies were refused for want of risk budget, and %d acknowledged frames have no reading", refused, missing)
		}
		return nil
	})
}
