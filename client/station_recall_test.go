package client

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/await"
)

func TestARestoredClusterGetsTheRememberedReportsUnseenByTheCaller(t *testing.T) {
	const reports = 300
	memory, heard := NewMemory(1<<20), time.Now().Add(-time.Minute)
	lost := newFakeNode(t).serveStations(Framed, func(b *api.ReportBatch) *api.Receipt { return &api.Receipt{Acked: idsOf(b), ClockS: 1000} })
	first := startStation(t, StationOptions{Memory: memory}, lost)
	first.offer(0, reports, heard)
	first.expect(reports)
	first.Close()

	asking := &api.Receipt{Recall: &api.Recall{Restore: 7, SinceS: 900}}
	var offered atomic.Bool
	silent := newFakeNode(t)
	silent.hello = asking
	silent.serveStations(Framed, func(b *api.ReportBatch) *api.Receipt { offered.CompareAndSwap(false, b.Recalled); return nil })
	interrupted := startStation(t, StationOptions{Memory: memory}, silent)
	await.Until(t, "some to be on their way", offered.Load)
	interrupted.Close()

	var recalled journal[uint64]
	var answer atomic.Pointer[api.Resending]
	var refused atomic.Bool
	restored := newFakeNode(t)
	restored.hello = asking
	restored.serveStations(Framed, func(b *api.ReportBatch) *api.Receipt {
		if b.Resending != nil {
			answer.Store(b.Resending)
		}
		if b.Recalled && !refused.Swap(true) {
			return &api.Receipt{Refused: []*api.Refusal{{Ids: idsOf(b), Reason: api.RefusalReason_REFUSAL_REASON_RECOVERING, RetryAfterMs: 1}}}
		} else if b.Recalled && b.WaitedMs >= 60_000 {
			recalled.add(idsOf(b)...)
		}
		return ackAll(b)
	})
	second := startStation(t, StationOptions{Memory: memory, OnRefusal: func(r *api.Refusal) { t.Errorf("the caller hears of %v", r) }}, restored)
	second.offer(reports, reports+1, heard)
	await.Until(t, "the last answer", func() bool { return answer.Load().GetSent() == reports })
	check(t, second.Flush(deadline(t)))
	if got := recalled.all(); len(got) != reports || len(slices.Compact(slices.Sorted(slices.Values(got)))) != reports || answer.Load().Left > 0 {
		t.Errorf("%d reports came again, and the station says %v", len(got), answer.Load())
	}
	if acked := second.acked.all(); !slices.Equal(acked, []uint64{reports}) {
		t.Errorf("the caller was told of %v", acked)
	}
}

// onRecallOf7 has a station whose report 7 has been acknowledged, and is on its way again to a restored cluster.
func onRecallOf7(t *testing.T, test func(r lotRig, told *int)) {
	onLotRig(t, func(r lotRig) {
		r.options.Memory = NewMemory(1 << 20)
		r.offer(time.Minute, 7)
		r.expectSent(7)
		r.settle(r.link, &api.Receipt{Acked: []uint64{7}})
		r.link.hello.Recall = &api.Recall{Restore: 1}
		r.options.Memory.Ask(r.link.hello.Recall)
		r.expectSent(7)
		told := 0
		r.options.OnAck, r.options.OnRefusal = func([]uint64) { told++ }, func(*api.Refusal) { told++ }
		test(r, &told)
	})
}

func TestARecalledReportLeavesItsIDFree(t *testing.T) {
	for name, answer := range map[string]*api.Receipt{
		"acknowledged": {Acked: []uint64{7, 7}},
		"malformed":    {Refused: []*api.Refusal{{Ids: []uint64{7, 7}, Reason: api.RefusalReason_REFUSAL_REASON_MALFORMED}}},
	} {
		onRecallOf7(t, func(r lotRig, told *int) {
			r.offer(0, 7)
			if err := r.Offer(&api.Report{Id: 7, Frame: []byte{1}}, time.Time{}); !errors.Is(err, ErrDuplicateID) || r.Pending() != 1 {
				r.t.Fatalf("%s: %d reports are pending, and one more with that id gives %v", name, r.Pending(), err)
			}
			r.expectSent()
			if r.settle(r.link, answer); *told != 0 || r.Pending() != 1 || r.options.Memory.Owes() {
				r.t.Fatalf("%s: %d callbacks ran, and %d reports are pending", name, *told, r.Pending())
			}
			r.expectSent(7)
			if r.settle(r.link, &api.Receipt{Acked: []uint64{7}}); *told != 1 || r.Pending()+r.link.inFlight() != 0 {
				r.t.Errorf("%s: the new report's own answer ran %d callbacks", name, *told)
			}
		})
	}
}

func TestWithdrawingARecalledReportsNamesakeLeavesItOwed(t *testing.T) {
	onRecallOf7(t, func(r lotRig, told *int) {
		r.offer(0, 7)
		if !r.Withdraw(7) || r.Withdraw(7) || r.Pending() != 0 || !r.options.Memory.Owes() {
			r.t.Fatalf("%d reports are pending, and the recalled one is owed: %t", r.Pending(), r.options.Memory.Owes())
		}
		r.settle(r.link, &api.Receipt{Acked: []uint64{7}})
		if r.expectSent(); *told != 0 || r.options.Memory.Owes() {
			r.t.Errorf("%d callbacks ran, and the recalled report is owed: %t", *told, r.options.Memory.Owes())
		}
	})
}
