package shard

import (
	"fmt"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

// Sync puts a session from 0 and then with its counter, which leaves the lower ones open.
func TestASyncedMetersRestartIsToldFromItsBacklog(t *testing.T) {
	const today, next = 20_000 * api.DayMs, 371_735
	for heard, want := range map[int64]api.Reason{today + 1: api.Reason_REASON_COUNTER_RESET, today - api.DayMs: api.Reason_REASON_UNSPECIFIED} {
		r, m := synced(t, next)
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

const noon = 20_000*api.DayMs + api.DayMs/2

// synced returns a rig with a meter that sync has loaded at some counter.
func synced(t *testing.T, next uint32) (*rig, meter) {
	r, m := newRig(t), newMeter(1, frame.Lean, next)
	m.InUse = true
	r.putFromZero(m, false)
	return r, m
}

func (r *rig) putFromZero(m meter, replaces bool) {
	r.execute(&control.Command{Op: &control.Command_Put{Put: &control.Put{Meters: []*api.Meter{newMeter(1, frame.Lean, 0).Meter, m.Meter}, Replaces: []bool{replaces, replaces}}}})
}

func (r *rig) reasonAt(m meter, fcnt uint32, unixMs int64) api.Reason {
	report := r.heard(m, fcnt, 0)
	r.reports++
	report.Id = r.reports
	r.refusals(record.AppendReport(nil, report, 1, unixMs))
	r.run(timing.HoldAtMost)
	return r.verdictOf(report).Reason
}

func TestAYoungSyncedMetersRestartIsNoticed(t *testing.T) {
	for next, firstHeard := range map[uint32]uint32{800: 0, 8000: 0, 8001: 40} {
		r, m := synced(t, next)
		r.reasonAt(m, next, noon)
		r.elect()
		for fcnt := firstHeard; fcnt < firstHeard+20; fcnt++ {
			if got := r.reasonAt(m, fcnt, noon+1); got != api.Reason_REASON_COUNTER_RESET {
				t.Fatalf("after %d, counter %d got %v", next, fcnt, got)
			}
		}
		r.wantCounters(m, next)
		r.checkFollower()
	}
}

func TestABacklogOfTheSameDayIsNoRestart(t *testing.T) {
	for _, order := range [][]uint32{{8000, 0, 1, 2}, {0, 1, 8000, 2}} {
		r, m := synced(t, 8000)
		for _, fcnt := range order {
			r.reasonAt(m, fcnt, noon+1000*int64(fcnt))
		}
		r.wantCounters(m, order...)
	}
}

func TestNoClockClosesTheCountersOfAKnownMeter(t *testing.T) {
	for _, rejoined := range []bool{false, true} {
		r, m := newRig(t), newMeter(1, frame.Lean, 1000)
		if m.InUse = true; !rejoined {
			r.put(newMeter(1, frame.Lean, 0))
		}
		r.putFromZero(m, rejoined)
		r.reasonAt(m, 1000, noon)
		r.reasonAt(m, 0, noon+api.DayMs)
		r.wantCounters(m, 1000, 0)
	}
}

func TestCountersFromLongBeforeSyncAreNotLost(t *testing.T) {
	r, m := synced(t, 8000)
	for _, fcnt := range []uint32{0, 1, 8000, 3, 7998} {
		r.reasonAt(m, fcnt, noon+1000*int64(fcnt))
	}
	if totals := r.state.Totals(); len(r.readings) != 5 || totals.Losses != 1 || totals.LossesTakenBack != 0 {
		t.Errorf("of %d readings, only 7999 is lost: %v", len(r.readings), totals)
	}
}

func TestARestartWithinABacklogsReachIsNoticed(t *testing.T) {
	r, m := synced(t, 600)
	r.reasonAt(m, 600, noon)
	knownbug.Expect(t, "restart-taken-for-backlog", func() error {
		if got := r.reasonAt(m, 0, noon+api.DayMs); got != api.Reason_REASON_COUNTER_RESET {
			return fmt.Errorf("counter 0 got %v", got)
		}
		return nil
	})
}

func TestTheBacklogOfALateRejoinIsAccountedFor(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 1000)
	r.putFromZero(m, true)
	for _, fcnt := range []uint32{0, 1, 3} {
		r.reasonAt(m, fcnt, noon+1000*int64(fcnt))
	}
	if totals := r.state.Totals(); totals.Losses-totals.LossesTakenBack != 997 {
		t.Errorf("997 counters have no reading: %v", totals)
	}
}

func TestARestartBelowAnImportedCounterIsNoticedOnTheSameDay(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 600)
	r.put(m)
	r.reasonAt(m, 600, noon)
	knownbug.Expect(t, "U1-restart-or-backlog", func() error {
		if got := r.reasonAt(m, 0, noon+60_000); got != api.Reason_REASON_COUNTER_RESET {
			return fmt.Errorf("counter 0 got %v", got)
		}
		return nil
	})
}

func TestABacklogThatItsStationDatesNowIsNoRestart(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 600)
	r.put(m)
	r.reasonAt(m, 600, noon)
	knownbug.Expect(t, "U1-restart-or-backlog", func() error {
		if got := r.reasonAt(m, 10, noon+api.DayMs); got != api.Reason_REASON_COUNTER_TOO_OLD {
			return fmt.Errorf("counter 10 got %v", got)
		}
		return nil
	})
}
