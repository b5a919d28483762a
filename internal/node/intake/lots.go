package intake

import (
	"time"

	"fernmoor.example/reweave/api"
)

// CloseLots says how many lots the cluster has closed. Receipts pass that on.
func (in *Intake) CloseLots(lots uint32) { in.closedLots.Store(lots) }

// countHeard notes how many reports a station has heard since its last batch of live ones. It is believed
// only up to its rate, and so no one station can keep lots closed. st.mu must be held.
func (in *Intake) countHeard(st *station, now time.Duration, ahead int, batch *api.ReportBatch) {
	if batch.HeardMore > 0 && in.closedLots.Load() > 0 { // they were held back in place of being refused
		in.cfg.Refused(api.RefusalReason_REFUSAL_REASON_OVERLOADED, min(int(batch.HeardMore), in.cfg.StationRate))
	}
	heard := len(batch.Reports) + int(batch.HeardMore)
	st.heard.Refill(now, float64(in.cfg.StationRate))
	if heard > 0 && st.heard.Has(float64(heard)) {
		st.heard.Spend(float64(heard))
		in.gauge.Hear(heard, ahead, in.Streams())
	}
}

// refuseForLot refuses a report if its lot is closed, and reports whether it has.
func (s *stream) refuseForLot(now time.Duration, r *api.Report) bool {
	closed := s.intake.closedLots.Load()
	if !api.LotOf(r.Frame).IsClosed(closed) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// The lot may open before the receipt goes, and the station must not take the refusal for one of all its reports.
	s.receipt.ClosedLots = max(s.receipt.ClosedLots, closed)
	s.refuse(r.Id, api.RefusalReason_REFUSAL_REASON_OVERLOADED, "", noShard, 0)
	s.answered(now, now, 1, false)
	return true
}
