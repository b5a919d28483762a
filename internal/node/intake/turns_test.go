package intake

import (
	"math"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

// hasTurn tells of a backlog, and reports whether the next round lets its first report go.
func (r *rig) hasTurn(s *stream, backlog *api.Backlog) (has bool) {
	r.admit(s, &api.ReportBatch{Backlog: backlog})
	r.GiveTurns(100*time.Millisecond, nil)
	s.flush(s.turns.readAt, new(api.Receipt), func(receipt *api.Receipt) error {
		has = receipt.Turn != nil && receipt.Turn.WaitedMs <= backlog.WaitedMs
		return nil
	})
	return has
}

func TestAStationGetsTurnsForAsLongAsItHasBacklog(t *testing.T) {
	r := newRig(t, 1e9)
	s := r.connect(1)
	for _, backlog := range []*api.Backlog{
		{Reports: 1},
		{Reports: 1000, WaitedMs: 3600e3, ApartUs: 20e3},
		{Reports: math.MaxUint32, WaitedMs: math.MaxUint64, ApartUs: math.MaxUint64},
	} {
		if !r.hasTurn(s, backlog) {
			t.Errorf("no turn for %v", backlog)
		}
	}
	if r.hasTurn(s, new(api.Backlog)) || r.turnsAsked.Load() {
		t.Error("turns go on after the backlog")
	}
}

func TestNewerBacklogWaitsWhileOlderTakesAllTheRoom(t *testing.T) {
	r := newRig(t, 1e9)
	for eui := range uint64(100) {
		r.admit(r.connect(eui), &api.ReportBatch{Backlog: &api.Backlog{Reports: 1000, WaitedMs: 7200e3, ApartUs: 20e3}})
	}
	s, backlog := r.connect(100), &api.Backlog{Reports: 1000, WaitedMs: 3600e3, ApartUs: 20e3}
	if r.hasTurn(s, backlog) {
		t.Error("it has a turn")
	}
	if r.admit(s, &api.ReportBatch{Spool: &api.Spool{UsedBytes: 99, LimitBytes: 100}}); !r.hasTurn(s, backlog) {
		t.Error("it has none though its spool is full")
	}
}

func TestANodeSaysWhenABacklogWillBeGone(t *testing.T) {
	r := newUnevenRig(t, 10)
	for elapsed := time.Duration(0); elapsed <= 2*time.Minute; elapsed, r.clock.now = elapsed+time.Second, r.clock.now+time.Second {
		if status := r.Backlog(); elapsed == 0 && status != nil || elapsed == time.Second && status.GoneInS != 0 {
			t.Errorf("after %v it says %v", elapsed, status)
		}
		for _, s := range r.streams { // an hour, at ten times the pace at which it was heard
			r.admit(s, &api.ReportBatch{Backlog: &api.Backlog{Reports: 1000, WaitedMs: uint64((time.Hour - 9*elapsed).Milliseconds()), ApartUs: 20e3}})
		}
	}
	if got := r.Backlog(); got.Stations != 10 || math.Abs(got.GoneInS-240) > 5 || math.Abs(got.OldestS-2520) > 5 {
		t.Errorf("it says %v", got)
	}
}
