package intake

import (
	"testing"

	"fernmoor.example/reweave/api"
)

// everyLot has one report of each.
func (r *rig) everyLot() *api.ReportBatch {
	batch := r.batch(api.Lots, 0)
	for lot, report := range batch.Reports {
		report.Frame = []byte{byte(lot)}
	}
	return batch
}

func TestClosedLotsAreRefusedAndTheReceiptSaysWhy(t *testing.T) {
	const closed = 100
	r := newRig(t, 1e9)
	s, batch := r.connect(1), r.everyLot()
	r.CloseLots(closed)
	r.admit(s, batch)
	r.Gather()
	r.CloseLots(closed / 2) // before the receipt goes
	var receipt api.Receipt
	s.flush(r.now(), &receipt, func(*api.Receipt) error { return nil })
	if len(receipt.Acked) != api.Lots-closed || receipt.ClosedLots != closed || len(receipt.Refused) != 1 || s.resting(r.now()) {
		t.Fatalf("%d were acknowledged, with %d lots closed and refusals %v", len(receipt.Acked), receipt.ClosedLots, receipt.Refused)
	}
	if refusal := receipt.Refused[0]; refusal.Reason != api.RefusalReason_REFUSAL_REASON_OVERLOADED || refusal.Ids[0] != batch.Reports[api.Lots-closed].Id {
		t.Errorf("the refusal is %v", refusal)
	}
	r.CloseLots(0)
	if answers := r.offer(s, r.everyLot()); answers[taken] != api.Lots {
		t.Errorf("with all lots open, the answers are %v", answers)
	}
}

func TestAStationThatKeepsSendingClosedLotsComesToRest(t *testing.T) {
	r := newRig(t, api.Lots)
	s := r.connect(1)
	r.CloseLots(api.Lots)
	for range 100 {
		if r.offer(s, r.everyLot())[api.RefusalReason_REFUSAL_REASON_STATION_LIMIT] > 0 {
			return
		}
	}
	t.Error("it was never slowed")
}

func TestWhatAStationHoldsBackCountsAsRefusedUpToItsRate(t *testing.T) {
	const rate = 1000
	r, refused := newRig(t, rate), 0
	r.cfg.Refused = func(_ api.RefusalReason, reports int) { refused += reports }
	s := r.connect(1)
	r.offer(s, &api.ReportBatch{HeardMore: 5}) // for its window's sake
	r.CloseLots(1)
	for _, more := range []int32{20, -20, 1 << 30} {
		r.offer(s, &api.ReportBatch{HeardMore: more})
	}
	if refused != 20+rate {
		t.Errorf("%d count as refused, want %d", refused, 20+rate)
	}
}
