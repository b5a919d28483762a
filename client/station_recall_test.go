package client

import (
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
