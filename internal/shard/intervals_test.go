package shard

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/stats"
)

// missingIn does not hide a sum below 0, as api.Tally does.
func missingIn(now time.Time, shards ...*rig) (missing int) {
	for _, r := range shards {
		r.must(r.state.Check())
		overdue, totals := stats.NewOverdue(nil, now.UnixMilli()), r.state.Totals()
		for done := false; !done; {
			done = r.state.SurveyOverdue(overdue)
		}
		overdue.AddTo(totals)
		missing += int(totals.Tally().Lost+totals.Unheard) - int(totals.Belated)
	}
	return missing
}

var someInterval = rapid.SampledFrom([]time.Duration{15 * time.Minute, time.Hour, 24 * time.Hour})

// drawBacklog returns some of so many counters, in any order.
func drawBacklog(t *rapid.T, sent int) []int {
	return rapid.SliceOfNDistinct(rapid.IntRange(0, sent-1), 1, sent, rapid.ID).Draw(t, "backlog")
}

// A meter misses some readings, joins again with another interval, and sends for a while before its keys come.
func TestARejoinWithAnotherIntervalMissesJustTheReadingsThatNeverCame(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		was, is := someInterval.Draw(t, "old interval"), someInterval.Draw(t, "new interval")
		missed, sent := rapid.IntRange(0, 9).Draw(t, "missed"), rapid.IntRange(1, 20).Draw(t, "sent")
		joined := newYear.Add(time.Duration(missed+1) * was)
		now := joined.Add(time.Duration(sent-1)*is + time.Minute)

		r, old, m := newRig(t), newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
		r.putEvery(old, was, newYear)
		r.hearAt(old, 0, newYear)
		owed := missingIn(now, r)
		if owed == 0 {
			t.Skip()
		}
		m.IntervalS = new(uint32(is.Seconds()))
		put := func(in *rig) {
			in.executeAt(now, &commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{
				Meters: []*api.Meter{m.Meter}, Replaces: []bool{true}, Arrears: []*api.Arrears{{SinceUnixMs: newYear.UnixMilli(), IntervalS: uint32(was.Seconds()), LastStation: 1}},
			}}})
		}
		put(r)
		r.executeAt(now, &commandpb.Command{Op: &commandpb.Command_Supersede{Supersede: old.refs()}})
		if got := missingIn(now, r); got != owed {
			t.Fatalf("the rejoin changed the missing readings from %d to %d", owed, got)
		}
		shards, own := []*rig{r}, r
		if r.elect(); rapid.Bool().Draw(t, "split") {
			children, childOf := r.halve()
			shards, own = append(children, r), childOf(m)
		}
		backlog := drawBacklog(t, sent)
		for _, fcnt := range backlog {
			if own.hearAt(m, uint32(fcnt), joined.Add(time.Duration(fcnt)*is)); rapid.Bool().Draw(t, "the put is repeated") {
				put(own)
			}
		}
		if got, want := missingIn(now.Add(is/2), shards...), missed+sent-len(backlog); got != want {
			t.Errorf("%d are missing, want %d", got, want)
		}
	})
}

// A meter was registered with a wrong interval or type, which is mended while a station holds its readings.
func TestABacklogIsNotMissingAfterItsIntervalOrTypeIsMended(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		was, is, sent := someInterval.Draw(t, "listed interval"), someInterval.Draw(t, "true interval"), rapid.IntRange(1, 20).Draw(t, "sent")
		now := newYear.Add(time.Duration(sent)*is + time.Minute)
		r, m := newRig(t), newMeter(1, frame.Lean, 0)
		r.putEvery(m, was, newYear)
		r.hearAt(m, 0, newYear)
		replaced := rapid.Bool().Draw(t, "replaced")
		if replaced {
			r.executeAt(now, &commandpb.Command{Op: &commandpb.Command_Supersede{Supersede: m.refs()}})
		}
		m.IntervalS, m.Type, m.NextFcnt = new(uint32(is.Seconds())), new("mended"), uint32(rapid.IntRange(0, sent+1).Draw(t, "next"))
		r.executeAt(now, &commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: []*api.Meter{m.Meter}, SetInterval: []bool{true}, Mends: []bool{replaced}}}})
		r.elect()
		all := make([]int, sent)
		for i := range all {
			all[i] = i + 1
		}
		for _, fcnt := range rapid.Permutation(all).Draw(t, "backlog") {
			r.hearAt(m, uint32(fcnt), newYear.Add(time.Duration(fcnt)*is))
		}
		if got := missingIn(now, r); got != 0 {
			t.Errorf("every reading came, and %d are missing", got)
		}
		if slices.ContainsFunc(r.state.Accounts(&api.AccountsRequest{}).Types, func(a *api.TypeAccount) bool { return a.Type == "mended" && a.Tally.Belated > 0 }) {
			t.Error("readings were taken off the new type, which never counted them")
		}
	})
}

// Its counters below its first import's are open, so it goes on delivering.
func TestAMeterThatCountsAgainBelowItsImportMissesJustTheReadingsThatNeverCame(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		next, sent := rapid.SampledFrom([]uint32{30, 140, 600}).Draw(t, "next"), rapid.IntRange(1, 20).Draw(t, "sent")
		r, m := newRig(t), newMeter(1, frame.Lean, next)
		m.Handover = false
		r.putEvery(m, time.Hour, newYear)
		r.hearAt(m, next, newYear)
		came := slices.Sorted(slices.Values(drawBacklog(t, sent)))
		for _, fcnt := range came {
			r.hearAt(m, uint32(fcnt), newYear.Add(time.Duration(fcnt+1)*time.Hour))
		}
		r.hearAt(m, next-1, newYear.Add(-time.Hour))
		if got, want := missingIn(newYear.Add(time.Duration(sent)*time.Hour+40*time.Minute), r), sent-len(came); got != want || len(r.readings) != len(came)+2 {
			t.Errorf("%d are delivered and %d missing, want %d missing", len(r.readings), got, want)
		}
	})
}

func TestABacklogFromBeforeAnImportIsNotMissingThoughItIsDatedNow(t *testing.T) {
	r, m, now := newRig(t), newMeter(1, frame.Lean, 600), newYear.Add(5*time.Hour)
	m.Handover = false
	r.putEvery(m, time.Hour, newYear)
	r.hearAt(m, 600, newYear)
	for _, fcnt := range []uint32{598, 599, 601, 602, 603, 604, 605} {
		r.hearAt(m, fcnt, now)
	}
	if got := missingIn(now, r); got != 0 {
		t.Errorf("every reading came, and %d are missing", got)
	}
}
