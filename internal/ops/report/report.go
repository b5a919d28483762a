// Package report puts what a cluster knows of its fleet into tables: the readings
// that were delivered, rescued and lost, the meters and stations, and one meter's history.
package report

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// Figures are an api.Tally as people see it.
type Figures struct {
	Delivered uint64 `json:"delivered"`
	Rescued   uint64 `json:"rescued"`
	Lost      uint64 `json:"lost"`
	// Witnessed were delivered after a backup that has been restored. They are not among Delivered, but every share counts them so.
	Witnessed uint64 `json:"witnessed,omitempty"`
	// Missing are the expected readings that have not come: the lost ones, and those that were due by their meters' intervals.
	Missing uint64 `json:"missing"`
	// CollectedShare is the delivered, of the delivered and missing. CollectedWithoutRecovery leaves out the rescued.
	CollectedShare           float64 `json:"collected_share"`
	CollectedWithoutRecovery float64 `json:"collected_share_without_recovery"`
	// RetriesHeard are transmissions after the one that was delivered. RetriesSaved are rescued readings whose meters waited for an answer, and were not heard again.
	RetriesHeard uint64 `json:"retries_heard"`
	RetriesSaved uint64 `json:"retries_saved"`
	LateAnswers  uint64 `json:"late_answers"`
	// These are of the saved retries, and null if there are none. The share is of one transmission for each delivered reading, and those.
	AirtimeSavedS     *float64 `json:"airtime_saved_s"`
	AirtimeSavedShare *float64 `json:"airtime_saved_share"`
}

// FiguresOf takes a tally, which may be nil.
func FiguresOf(t *api.Tally) Figures {
	f := Figures{
		Delivered: t.GetDelivered(), Rescued: t.GetRescued(), Lost: t.GetLost(), Witnessed: t.GetWitnessed(), Missing: t.Missing(),
		RetriesHeard: t.GetRetriesHeard(), RetriesSaved: t.GetRetriesSaved(), LateAnswers: t.GetLateAnswers(),
	}
	if saved := float64(t.GetAirtimeSavedUs()); saved > 0 {
		f.AirtimeSavedS, f.AirtimeSavedShare = new(saved/1e6), new(saved/(saved+float64(t.AirtimeUs)))
	}
	f.CollectedShare, f.CollectedWithoutRecovery = f.ofExpected(f.came()), f.ofExpected(f.came()-min(f.Rescued, f.Delivered))
	return f
}

func (f Figures) came() uint64 { return f.Delivered + f.Witnessed }

func (f Figures) ofExpected(n uint64) float64 {
	return float64(n) / float64(max(f.came()+f.Missing, 1))
}

// Collection says in a line how many of the expected readings came.
func (f Figures) Collection() string {
	if f.came()+f.Missing == 0 {
		return "none"
	}
	return fmt.Sprintf("%s of %s came, and %s would have without recovery; %s missing",
		percent(f.CollectedShare), count(f.came()+f.Missing), percent(f.CollectedWithoutRecovery), count(f.Missing))
}

// share is of the readings that were sent.
func (f Figures) share(n uint64) float64 { return float64(n) / float64(max(f.came()+f.Lost, 1)) }

// Summary is the figures in a line.
func (f Figures) Summary() string {
	return fmt.Sprintf("%s delivered, %s rescued (%s), %s lost (%s)",
		count(f.Delivered), count(f.Rescued), percent(f.share(f.Rescued)), count(f.Lost), percent(f.share(f.Lost)))
}

// Row is the figures of one day, type or station.
type Row struct {
	Name string `json:"name"`
	Figures
	// Silent is of a station: the meters with an interval that are silent now, and whose last reading it brought.
	Silent uint64 `json:"silent_meters,omitempty"`
	// BatteryDaysGained is of a type, after AddBatteries.
	BatteryDaysGained *float64 `json:"battery_days_gained,omitempty"`

	// Only a day's row has these.
	day   uint32
	tally *api.Tally
}

// Report is the cluster's accounts.
type Report struct {
	// Since is the first day, unless it has all. Stations' figures may start later.
	Since         string `json:"since,omitempty"`
	StationsSince string `json:"stations_since,omitempty"`
	// Until is the last day, if one was asked for.
	Until string `json:"until,omitempty"`
	Figures
	// RescuedAtLeast is set if some clean copies came too late to tell whether their readings had been rescued. Rescued is then the most.
	RescuedAtLeast *uint64 `json:"rescued_at_least,omitempty"`
	// Silent counts the meters that have stopped, whatever the period.
	Silent uint64 `json:"silent_meters"`
	// Days are in order. The first is named "earlier" if it has readings whose day is no longer known.
	Days []Row `json:"days"`
	// Types and Stations have those with the most missing readings first. A name is empty for none.
	Types    []Row `json:"types"`
	Stations []Row `json:"stations"`
	// Daily has an entry for each of the Days, in a report from AskDaily.
	Daily []Day `json:"daily,omitempty"`
}

// Source has what a report needs. A client.Client is one.
type Source interface {
	Registry
	GetAccounts(context.Context, *api.AccountsRequest) (*api.Accounts, error)
}

// Ask makes the report of a period.
func Ask(ctx context.Context, from Source, period Period, now time.Time) (r Report, err error) {
	request, err := period.request()
	if err != nil {
		return r, err
	}
	request.SilentSinceDay = Silent(now).SilentSinceDay
	accounts, err := from.GetAccounts(ctx, request)
	if err != nil {
		return r, err
	}
	r = New(request, accounts, now)
	r.Silent = accounts.GetSilentMeters()
	return r, nil
}

// everyDay also has a row for each day with no readings, so that an outage of a whole day shows.
func everyDay(accounts []*api.DayAccount, first, last uint32) []Row {
	const mostEmptyDays = 400 // before the first with readings
	tallies, rows := map[uint32]*api.Tally{}, []Row{}
	if first == 0 {
		first = last + 1
	}
	first = max(first, last-min(last, mostEmptyDays))
	for _, a := range accounts {
		tallies[a.Day] = a.Tally
		if a.Day > 0 {
			first, last = min(first, a.Day), max(last, a.Day)
		} else {
			rows = append(rows, Row{Name: dayName(0), Figures: FiguresOf(a.Tally), tally: a.Tally})
		}
	}
	for day := first; day <= last; day++ {
		rows = append(rows, Row{Name: dayName(day), Figures: FiguresOf(tallies[day]), day: day, tally: tallies[day]})
	}
	return rows
}

// New makes a report of the answer to a request.
func New(asked *api.AccountsRequest, accounts *api.Accounts, now time.Time) Report {
	r, total := Report{Types: []Row{}, Stations: []Row{}}, new(api.Tally)
	start := func(from, since uint32) (day uint32, name string) {
		day = max(asked.SinceDay, since)
		if asked.SplitsMerged(from) {
			day = from
		}
		if day > 0 {
			name = dayName(day)
		}
		return day, name
	}
	first, since := start(accounts.DaysFrom, accounts.DaysSince)
	last := dayOf(now)
	r.Since = since
	_, r.StationsSince = start(accounts.StationsFrom, accounts.StationsSince)
	if asked.UntilDay > 0 {
		r.Until, last = dayName(asked.UntilDay), min(last, asked.UntilDay)
	}
	r.Days = everyDay(accounts.Days, first, last)
	for _, a := range accounts.Days {
		total.Add(a.Tally)
	}
	for _, a := range accounts.Types {
		r.Types = append(r.Types, Row{Name: a.Type, Figures: FiguresOf(a.Tally)})
	}
	for _, a := range accounts.Stations {
		row := Row{Figures: FiguresOf(a.Tally), Silent: a.SilentMeters}
		if a.Station != 0 {
			row.Name = frame.EUI64(a.Station).String()
		}
		r.Stations = append(r.Stations, row)
	}
	for _, rows := range [][]Row{r.Types, r.Stations} {
		slices.SortStableFunc(rows, func(a, b Row) int {
			return cmp.Or(cmp.Compare(b.Missing, a.Missing), cmp.Compare(b.Rescued, a.Rescued))
		})
	}
	r.Figures = FiguresOf(total)
	if doubted := min(total.UncheckedCopies, total.Rescued); doubted > 0 {
		r.RescuedAtLeast = new(total.Rescued - doubted)
	}
	return r
}

// Doubt says how far the rescued readings may be too many. It is empty if they are exact.
func (r Report) Doubt() string {
	if r.RescuedAtLeast == nil {
		return ""
	}
	return fmt.Sprintf("Some clean copies came too late to be checked, so from %s to %s readings were rescued.", count(*r.RescuedAtLeast), count(r.Rescued))
}

// Batteries has a sentence for each type with a battery.
func (r Report) Batteries() (sentences []string) {
	for _, row := range r.Types {
		if row.BatteryDaysGained != nil {
			sentences = append(sentences, fmt.Sprintf("A battery of the type %s lasts %s days longer, at this rate of saved retries.", row.label(), row.gain()))
		}
	}
	return sentences
}

// division is one way of dividing the readings.
type division struct {
	By    string
	Since string
	Rows  []Row
}

func (r Report) divisions() []division {
	return []division{{"day", r.Since, r.Days}, {"type", r.Since, r.Types}, {"station", r.StationsSince, r.Stations}}
}

func (r Report) period() string {
	switch {
	case r.Since == "" && r.Until == "":
		return "Since the cluster was made"
	case r.Until == "":
		return "Since " + r.Since + " (UTC)"
	case r.Since == "":
		return "Up to the end of " + r.Until + " (UTC)"
	}
	return "From " + r.Since + " to " + r.Until + " (UTC)"
}
