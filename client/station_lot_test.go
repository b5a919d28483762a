package client

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

// lotRig drives a station by hand on a fake clock. Each report's id is its lot.
type lotRig struct {
	*Station
	t *testing.T
}

func onLotRig(t *testing.T, test func(r lotRig)) {
	synctest.Test(t, func(t *testing.T) {
		s := newStation(nil, StationOptions{})
		s.link = &link{watching: true}
		test(lotRig{s, t})
	})
}

func (r lotRig) offer(age time.Duration, lots ...uint64) {
	for _, lot := range lots {
		check(r.t, r.Offer(&api.Report{Id: lot, Frame: []byte{byte(lot)}}, time.Now().Add(-age)))
	}
}

// expectSent returns how many reports the batches say that the station has heard.
func (r lotRig) expectSent(want ...uint64) (heard int) {
	r.t.Helper()
	var ids []uint64
	for b := (&batch{more: true}); b.more; ids = append(ids, b.ids...) {
		if r.nextBatch(b, time.Now()); len(b.ids) > 0 && b.trailer.WaitedMs <= api.BacklogAfterMs {
			heard += len(b.ids) + int(b.trailer.HeardMore)
		}
	}
	if !slices.Equal(ids, want) {
		r.t.Errorf("it sent %v, want %v", ids, want)
	}
	return heard
}

func TestAStationHoldsClosedLotsBackAndSaysHowManyItHeard(t *testing.T) {
	onLotRig(t, func(r lotRig) {
		r.settle(r.link, &api.Receipt{ClosedLots: 156})
		r.offer(0, 99, 100, 150, 255)
		r.offer(5*time.Second, 1)
		r.offer(time.Hour, 2)
		if heard := r.expectSent(99); heard != 5 {
			t.Errorf("it says that it heard %d live reports", heard)
		}
		r.settle(r.link, &api.Receipt{Acked: []uint64{99}, ClosedLots: 105})
		if heard := r.expectSent(100, 150); heard != 0 {
			t.Errorf("it counted %d reports again", heard)
		}
		r.settle(r.link, &api.Receipt{})
		r.expectSent(255, 1, 2)
	})
}

func TestARefusalForALotHoldsNoOtherReportBack(t *testing.T) {
	onLotRig(t, func(r lotRig) {
		r.offer(0, 200)
		r.expectSent(200)
		refusal := &api.Refusal{Ids: []uint64{200}, Reason: api.RefusalReason_REFUSAL_REASON_OVERLOADED, RetryAfterMs: 200}
		r.settle(r.link, &api.Receipt{Refused: []*api.Refusal{refusal}, ClosedLots: 100})
		r.offer(0, 1)
		r.expectSent(1)
		time.Sleep(2 * freshFor) // a node that is slow to answer is not sent more for it
		if r.expectSent(); r.liveThrottle.window != firstWindow {
			t.Errorf("the window is %v", r.liveThrottle.window)
		}
	})
}

func TestAStationThatHoldsAllItsReportsBackAsksAgain(t *testing.T) {
	onLotRig(t, func(r lotRig) {
		r.settle(r.link, &api.Receipt{ClosedLots: 100})
		r.offer(0, 200)
		for start := time.Now(); time.Since(start) < freshFor; <-r.alarm.C {
			r.expectSent()
		}
		r.expectSent(200)
	})
}

func TestBacklogMovesInALastingOverload(t *testing.T) {
	onLotRig(t, func(r lotRig) {
		knownbug.Expect(r.t, "no-deadline-for-acknowledgements", func() error {
			r.offer(time.Hour, 2)
			for end := time.Now().Add(10 * time.Minute); time.Now().Before(end); time.Sleep(freshFor / 2) {
				r.settle(r.link, &api.Receipt{ClosedLots: 1})
				var b batch
				if r.nextBatch(&b, time.Now()); len(b.ids) > 0 {
					return nil
				}
			}
			return errors.New("with one lot closed, a report was not sent in ten minutes")
		})
	})
}

func TestABatchTellsAWaitOfMonths(t *testing.T) {
	onLotRig(t, func(r lotRig) {
		const waited = 90 * 24 * time.Hour
		r.offer(waited, 1)
		var b batch
		r.nextBatch(&b, time.Now())
		if told := time.Duration(b.trailer.WaitedMs)*time.Millisecond + time.Duration(b.trailer.WaitedLongerS)*time.Second; (told - waited).Abs() >= time.Second {
			r.t.Errorf("it tells of %v", told)
		}
	})
}

func TestABatchTellsOfAWaitDuringASuspend(t *testing.T) {
	onLotRig(t, func(r lotRig) {
		r.offer(0, 1)
		r.slept, r.clockAt = r.slept-time.Hour, time.Time{}
		var b batch
		r.nextBatch(&b, time.Now())
		if told := time.Duration(b.trailer.WaitedMs) * time.Millisecond; told.Round(time.Minute) != time.Hour {
			r.t.Errorf("it tells of %v", told)
		}
	})
}
