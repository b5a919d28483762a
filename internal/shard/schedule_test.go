package shard

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/stats"
)

var newYear = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func (r *rig) executeAt(now time.Time, command *commandpb.Command) {
	command.UnixMs = now.UnixMilli()
	r.execute(command)
}

func (r *rig) putEvery(m meter, interval time.Duration, now time.Time) {
	m.IntervalS = new(uint32(interval.Seconds()))
	r.executeAt(now, &commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: []*api.Meter{m.Meter}, SetInterval: []bool{true}}}})
}

func (r *rig) hearAt(m meter, fcnt uint32, at time.Time) {
	r.reports++
	report := r.heard(m, fcnt, 0)
	report.Id = r.reports
	r.leader.Admit(r.now, mustTake, record.AppendReport(nil, report, 1, at.UnixMilli()))
	r.commit()
}

// missingAt returns the missing readings by day and by station, and checks that every division has the same sum.
func (r *rig) missingAt(now time.Time, asked *api.AccountsRequest) (byDay map[uint32]uint64, byStation map[uint64]uint64, total uint64) {
	r.t.Helper()
	r.must(r.state.Check())
	overdue := stats.NewOverdue(asked, now.UnixMilli())
	for done := false; !done; {
		done = r.state.SurveyOverdue(overdue)
	}
	byDay, byStation = map[uint32]uint64{}, map[uint64]uint64{}
	var ofTypes, ofStations uint64
	for _, all := range []*api.Accounts{r.state.Accounts(asked), overdue.Accounts()} {
		for _, a := range all.Days {
			byDay[a.Day], total = byDay[a.Day]+a.Tally.Missing(), total+a.Tally.Missing()
		}
		for _, a := range all.Types {
			ofTypes += a.Tally.Missing()
		}
		for _, a := range all.Stations {
			byStation[a.Station], ofStations = byStation[a.Station]+a.Tally.Missing(), ofStations+a.Tally.Missing()
		}
	}
	totals := r.state.Totals()
	overdue.AddTo(totals)
	if ofTypes != total || ofStations != total || asked.SinceDay == 0 && totals.Tally().Missing() != total {
		r.t.Fatalf("%d are missing by day, %d by type, %d by station, and %d in the totals", total, ofTypes, ofStations, totals.Tally().Missing())
	}
	maps.DeleteFunc(byDay, func(_ uint32, n uint64) bool { return n == 0 })
	return byDay, byStation, total
}

// A meter has a slot each interval. In some its reading is lost, in some it is off, and some readings come late.
// Whatever happens, each day lacks just the slots of that day that have no reading.
func TestTheMissingAreTheSlotsWithNoReading(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r, m := newRig(t), newMeter(1, frame.Strong, 0)
		interval := rapid.SampledFrom([]time.Duration{2 * time.Minute, 6 * time.Hour, 7 * time.Hour, 48 * time.Hour}).Draw(t, "interval")
		slot := func(i int) time.Time { return newYear.Add(23*time.Hour + 31*time.Minute + time.Duration(i)*interval) }
		r.putEvery(m, interval, slot(-40))
		r.hearAt(m, 0, slot(0))
		slots, fcnt, empty := rapid.IntRange(1, 40).Draw(t, "slots"), uint32(0), map[int]bool{}
		mayBeOff := rapid.Bool().Draw(t, "may be off")
		lost := map[uint32]int{}
		for i := 1; i <= slots; i++ {
			switch event := rapid.IntRange(0, 5).Draw(t, "event"); {
			case event == 0 && mayBeOff:
				empty[i] = true
			case event <= 2:
				fcnt++
				empty[i], lost[fcnt] = true, i
			default:
				fcnt++
				r.hearAt(m, fcnt, slot(i))
			}
			if late := slices.Sorted(maps.Keys(lost)); !mayBeOff && len(late) > 0 && rapid.IntRange(0, 4).Draw(t, "late") == 0 {
				one := rapid.SampledFrom(late).Draw(t, "which")
				r.hearAt(m, one, slot(lost[one]))
				delete(empty, lost[one])
				delete(lost, one)
			}
			if rapid.IntRange(0, 9).Draw(t, "election") == 0 {
				r.elect()
			}
		}
		now := slot(slots).Add(interval * 3 / 4)
		switch rapid.IntRange(0, 4).Draw(t, "end") {
		case 0:
			r.executeAt(now, &commandpb.Command{Op: &commandpb.Command_End{End: m.refs()}})
		case 1:
			r.executeAt(now, &commandpb.Command{Op: &commandpb.Command_Supersede{Supersede: m.refs()}})
		case 2:
			r.putEvery(m, 0, now)
		case 3: // the network server has heard them all
			m.NextFcnt = fcnt + 1
			r.putEvery(m, interval, now)
		}
		want := map[uint32]uint64{}
		for i := range empty {
			want[api.DayOf(slot(i).UnixMilli())]++
		}
		got, byStation, total := r.missingAt(now, &api.AccountsRequest{})
		if total != uint64(len(empty)) || byStation[1] != total || m.NextFcnt == 0 && !maps.Equal(got, want) {
			t.Fatalf("missing by day: %v, want %v; by station: %v", got, want, byStation)
		}
		for day, n := range got {
			if _, _, one := r.missingAt(now, &api.AccountsRequest{SinceDay: day, UntilDay: day}); one != n {
				t.Fatalf("day %d alone lacks %d, and %d among all", day, one, n)
			}
		}
	})
}

func TestWhatAMeterOwes(t *testing.T) {
	at := func(hours float64) time.Time { return newYear.Add(time.Duration(hours * float64(time.Hour))) }
	for name, c := range map[string]struct {
		story func(*rig, meter)
		want  uint64 // after 10.6 hours
	}{
		"one that was never heard": {func(*rig, meter) {}, 10},
		"one that was fitted late": {func(r *rig, m meter) { r.hearAt(m, 0, at(10)) }, 0},
		"one whose readings drift": {func(r *rig, m meter) {
			for i, hours := range []float64{6, 7.4, 8, 9.3, 10.1} {
				r.hearAt(m, uint32(i), at(hours))
			}
		}, 0},
		"one that sends what it has kept": {func(r *rig, m meter) {
			r.hearAt(m, 0, at(4))
			for fcnt := range uint32(5) {
				r.hearAt(m, 1+fcnt, at(10))
			}
		}, 1},
		"one whose later alarms make up for nothing": {func(r *rig, m meter) {
			for i, hours := range []float64{4, 9, 10, 10.1, 10.2} {
				r.hearAt(m, uint32(i), at(hours))
			}
		}, 4},
	} {
		r, m := newRig(t), newMeter(1, frame.Strong, 0)
		r.putEvery(m, time.Hour, at(0))
		c.story(r, m)
		if _, _, got := r.missingAt(at(10.6), &api.AccountsRequest{}); got != c.want {
			t.Errorf("%s owes %d readings, want %d", name, got, c.want)
		}
	}
}

func TestNothingIsExpectedOfAPendingSession(t *testing.T) {
	r := newRig(t)
	m := newMeter(1, frame.Strong, 0)
	m.Pending = true
	r.putEvery(m, time.Hour, newYear)
	if _, _, got := r.missingAt(newYear.AddDate(0, 0, 1), &api.AccountsRequest{}); got != 0 {
		t.Errorf("%d readings are missing", got)
	}
}
