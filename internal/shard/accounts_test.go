package shard

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/stats"
)

const dayMs = 24 * 3600 * 1000

// bring stores a clean copy that a station heard on a day.
func (r *rig) bring(m meter, fcnt uint32, station uint64, day int64) {
	r.leader.Admit(r.now, leader.Nobody, record.AppendReport(nil, r.heard(m, fcnt, 0), station, day*dayMs))
	r.commit()
}

// rebuild offers the search's answer for a damaged copy.
func (r *rig) rebuild(m meter, fcnt uint32, station uint64, day int64) {
	sent := r.heard(m, fcnt, 0).Frame
	reports := record.AppendReport(nil, damaged(r.heard(m, fcnt, 0)), station, day*dayMs)
	if !r.leader.Try(r.now, leader.Nobody, &peerpb.Candidates{Reports: reports, Candidates: []*peerpb.Candidate{{Frame: sent, Likely: true}}}) {
		r.t.Fatalf("counter %d was not verified", fcnt)
	}
	r.commit()
}

// lateCleanCopies returns the counter of each verdict that is marked as one.
func (r *rig) lateCleanCopies() (fcnts []uint32) {
	for _, stored := range r.verdicts {
		if _, f, _ := record.ParseVerdict(stored); record.IsLateCleanCopy(stored) {
			fcnts = append(fcnts, f.FCnt)
		}
	}
	return fcnts
}

// expectTally also checks that each way of dividing the readings adds up to the totals.
func (r *rig) expectTally(delivered, rescued, lost int) {
	r.t.Helper()
	total, accounts := r.state.Totals().Tally(), r.state.Accounts(&api.AccountsRequest{})
	if got := [3]int{int(total.Delivered), int(total.Rescued), int(total.Lost)}; got != [3]int{delivered, rescued, lost} {
		r.t.Fatalf("delivered, rescued and lost are %v, want %d, %d and %d", got, delivered, rescued, lost)
	}
	var byType, byStation api.Tally
	for _, a := range accounts.Types {
		byType.Add(a.Tally)
	}
	for _, a := range accounts.Stations {
		byStation.Add(a.Tally)
	}
	if byType.String() != total.String() || byStation.String() != total.String() {
		r.t.Fatalf("the totals are %v, the types' %v and the stations' %v", total, &byType, &byStation)
	}
}

func TestARescueWaitsForACleanCopy(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Strong, 0)
	r.put(m)
	r.rebuild(m, 0, 1, 100)
	r.rebuild(m, 1, 1, 100)
	r.rebuild(m, 2, 1, 100)
	r.bring(m, 0, 2, 100)
	r.offer(damaged(r.heard(m, 1, 0)))
	r.expectTally(3, 0, 0)
	r.wait(timing.Hold)
	r.expectTally(3, 2, 0)
	r.elect()
	r.wait(time.Hour)
	r.bring(m, 1, 2, 101)
	r.bring(m, 1, 3, 101)
	r.expectTally(3, 1, 0)
	if marked := r.lateCleanCopies(); !slices.Equal(marked, []uint32{0, 1}) {
		t.Errorf("the late clean copies are of the counters %v", marked)
	}
	if worst := Worst(r.state); len(worst) != 1 || worst[0].Recovered != 1 {
		t.Errorf("the worst served are %v", worst)
	}
}

// Whatever the order, the lost readings are the holes between each meter's lowest and highest.
func TestLossesAreTheGapsInCounters(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRig(t)
		meters := []meter{newMeter(1, frame.Strong, 0), newMeter(2, frame.Strong, 0)}
		meters[1].Type = new("gas")
		seen := []map[uint32]bool{{}, {}}
		r.put(meters[0])
		r.put(meters[1])
		span := rapid.SampledFrom([]uint32{20, 600}).Draw(t, "span")
		for range rapid.IntRange(1, 40).Draw(t, "steps") {
			i, fcnt := rapid.IntRange(0, 1).Draw(t, "meter"), rapid.Uint32Range(0, span).Draw(t, "counter")
			before := len(r.readings)
			r.bring(meters[i], fcnt, rapid.Uint64Range(1, 3).Draw(t, "station"), rapid.Int64Range(1, 20).Draw(t, "day"))
			if len(r.readings) > before {
				seen[i][fcnt] = true
			}
			if rapid.IntRange(0, 9).Draw(t, "election") == 0 {
				r.elect()
			}
			lost := 0
			for _, counters := range seen {
				if sorted := slices.Sorted(maps.Keys(counters)); len(sorted) > 0 {
					lost += int(sorted[len(sorted)-1]-sorted[0]) + 1 - len(sorted)
				}
			}
			r.expectTally(len(seen[0])+len(seen[1]), 0, lost)
		}
	})
}

func TestALateReadingIsTakenFromTheAccountsThatLostIt(t *testing.T) {
	r, m, other := newRig(t), newMeter(1, frame.Strong, 0), newMeter(2, frame.Strong, 0)
	r.put(m)
	r.put(other)
	r.bring(other, 0, 9, 100)
	r.bring(other, 2, 9, 100)
	r.bring(m, 50, 7, 100) // those before its first were not ours to lose
	r.bring(m, 54, 8, 101)
	r.bring(m, 51, 9, 100)
	r.expectTally(5, 0, 3)
	for _, a := range r.state.Accounts(&api.AccountsRequest{}).Stations {
		if want := map[uint64]uint64{8: 2, 9: 1}[a.Station]; a.Tally.Lost != want {
			t.Errorf("station %d lost %d, want %d", a.Station, a.Tally.Lost, want)
		}
	}
	m.NextFcnt = 60 // as a network server tells it
	r.put(m)
	r.expectTally(5, 0, 8)
	r.bring(m, 59, 9, 101)
	r.expectTally(6, 0, 7)
}

func TestOldDaysAreMergedAndNothingIsDropped(t *testing.T) {
	t.Parallel()
	const stations, days, bookRows = 1000, 12, 8192
	r, m := newRig(t), newMeter(1, frame.Strong, 0)
	r.put(m)
	for i := range uint32(stations * days) {
		if station, day := uint64(1+i%stations), int64(100+i/stations); i%4 == 0 {
			r.rebuild(m, 2*i, station, day)
		} else {
			r.bring(m, 2*i, station, day)
		}
		if i%5000 == 0 {
			r.elect()
		}
	}
	r.wait(timing.Hold)
	r.expectTally(stations*days, stations*days/4, stations*days-1)
	if a := r.state.Accounts(&api.AccountsRequest{SinceDay: 110}); r.state.accounts.Tables()[1].Rows() > bookRows || a.StationsFrom != 105 || a.DaysFrom != 0 || len(a.Stations) != 2*stations || len(a.Days) != 2 {
		t.Errorf("stations from day %d and days from %d, with %d and %d accounts", a.StationsFrom, a.DaysFrom, len(a.Stations), len(a.Days))
	}
}

// Meters that lost readings must not be crowded out by those that had many rebuilt.
func TestTheWorstServedAreCutInTheOrderShown(t *testing.T) {
	r := newRig(t)
	for eui := range uint64(2 * stats.WorstListed) {
		m := newMeter(eui+1, frame.Strong, 0)
		r.put(m)
		for fcnt := range uint32(6) {
			if eui < stats.WorstListed {
				r.rebuild(m, fcnt, 1, 100)
			} else if fcnt%4 == 0 {
				r.bring(m, fcnt, 1, 100)
			}
		}
	}
	r.elect()
	worst := Worst(r.state)
	if len(worst) != stats.WorstListed || !slices.IsSortedFunc(worst, api.WorstFirst) || worst[stats.WorstListed-1].Lost != 3 {
		t.Errorf("the worst served are %v", worst)
	}
	if page := r.state.ListSessions(&api.ListMetersRequest{WorseThan: worst[5]}); len(page.Sessions) != 5 {
		t.Errorf("%d are worse than the sixth", len(page.Sessions))
	}
}

func TestAMeterIsSilentUntilItsNextReading(t *testing.T) {
	r, stopped, working := newRig(t), newMeter(1, frame.Strong, 0), newMeter(2, frame.Strong, 0)
	r.put(stopped)
	r.put(working)
	r.put(newMeter(3, frame.Strong, 0))
	r.bring(stopped, 0, 1, 100)
	r.bring(working, 1, 1, 101)
	r.bring(working, 0, 1, 99) // from a spool
	r.elect()
	request := &api.ListMetersRequest{SilentSinceDay: 101}
	if got := r.state.ListSessions(request).Sessions; len(got) != 1 || got[0].Trouble.DevEui != stopped.DevEui || got[0].LastDay != 100 {
		t.Errorf("the silent are %v", got)
	}
	r.bring(stopped, 200, 1, 102)
	if got := r.state.ListSessions(request); got.Count > 0 {
		t.Errorf("after its return, the silent are %v", got)
	}
}
