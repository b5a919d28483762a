// Package report puts what a cluster knows of its fleet into tables: the readings
// that were delivered, rescued and lost, the meters and stations, and one meter's history.
package report

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// Figures are an api.Tally as people see it.
type Figures struct {
	Delivered uint64 `json:"delivered"`
	Rescued   uint64 `json:"rescued"`
	Lost      uint64 `json:"lost"`
	// AirtimeSaved is against plain frames with one retry for each rescued reading. It is negative where longer
	// frames cost more than those, and an upper bound otherwise: a meter skips its retry only if it is answered in time.
	AirtimeSavedS     float64 `json:"airtime_saved_s"`
	AirtimeSavedShare float64 `json:"airtime_saved_share"`
}

// FiguresOf takes a tally, which may be nil.
func FiguresOf(t *api.Tally) Figures {
	saved := float64(t.GetAirtimeWithoutUs()) - float64(t.GetAirtimeUs())
	return Figures{t.GetDelivered(), t.GetRescued(), t.GetLost(), saved / 1e6, saved / float64(max(t.GetAirtimeWithoutUs(), 1))}
}

// share is of the readings that were sent.
func (f Figures) share(n uint64) float64 { return float64(n) / float64(max(f.Delivered+f.Lost, 1)) }

// Summary is the figures in a line.
func (f Figures) Summary() string {
	return fmt.Sprintf("%s delivered, %s rescued (%s), %s lost (%s)",
		count(f.Delivered), count(f.Rescued), percent(f.share(f.Rescued)), count(f.Lost), percent(f.share(f.Lost)))
}

// Row is the figures of one day, type or station.
type Row struct {
	Name string `json:"name"`
	Figures
}

// Report is the cluster's accounts.
type Report struct {
	// Since is the first day, unless it has all. Stations' figures may start later.
	Since         string `json:"since,omitempty"`
	StationsSince string `json:"stations_since,omitempty"`
	Figures
	// Silent counts the meters that have stopped, whose losses no counter shows yet.
	Silent uint64 `json:"silent_meters"`
	// Days are in order. The first is named "earlier" if it has readings whose day is no longer known.
	Days []Row `json:"days"`
	// Types and Stations have those with the most lost readings first. A name is empty for none.
	Types    []Row `json:"types"`
	Stations []Row `json:"stations"`
}

const daySeconds = 24 * 3600

// Source has what a report needs. A client.Client is one.
type Source interface {
	Registry
	GetAccounts(context.Context, *api.AccountsRequest) (*api.Accounts, error)
}

// Ask makes a report from the day of a time on, or of all for the zero time.
func Ask(ctx context.Context, from Source, since, now time.Time) (r Report, err error) {
	request := &api.AccountsRequest{SinceDay: uint32(max(since.Unix()/daySeconds, 0))}
	accounts, err := from.GetAccounts(ctx, request)
	if err != nil {
		return r, err
	}
	r = New(request, accounts)
	r.Silent, err = countSilent(ctx, from, now)
	return r, err
}

func dayName(day uint32) string {
	if day == 0 {
		return "earlier"
	}
	return time.Unix(int64(day)*daySeconds, 0).UTC().Format(time.DateOnly)
}

// New makes a report of the answer to a request.
func New(asked *api.AccountsRequest, accounts *api.Accounts) Report {
	r, total := Report{Days: []Row{}, Types: []Row{}, Stations: []Row{}}, new(api.Tally)
	if asked.SinceDay > 0 {
		r.Since, r.StationsSince = dayName(max(asked.SinceDay, accounts.DaysFrom)), dayName(max(asked.SinceDay, accounts.StationsFrom))
	}
	for _, a := range accounts.Days {
		total.Add(a.Tally)
		r.Days = append(r.Days, Row{dayName(a.Day), FiguresOf(a.Tally)})
	}
	for _, a := range accounts.Types {
		r.Types = append(r.Types, Row{a.Type, FiguresOf(a.Tally)})
	}
	for _, a := range accounts.Stations {
		row := Row{Figures: FiguresOf(a.Tally)}
		if a.Station != 0 {
			row.Name = frame.EUI64(a.Station).String()
		}
		r.Stations = append(r.Stations, row)
	}
	for _, rows := range [][]Row{r.Types, r.Stations} {
		slices.SortStableFunc(rows, func(a, b Row) int { return cmp.Or(cmp.Compare(b.Lost, a.Lost), cmp.Compare(b.Rescued, a.Rescued)) })
	}
	r.Figures = FiguresOf(total)
	return r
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
	if r.Since == "" {
		return "Since the cluster was made"
	}
	return "Since " + r.Since + " (UTC)"
}

// ParseSince reads a time: a span back from now, such as 90m, 24h or 7d, a day in UTC, or RFC 3339.
func ParseSince(text string, now time.Time) (time.Time, error) {
	span, err := time.ParseDuration(text)
	if number, ok := strings.CutSuffix(text, "d"); ok {
		var days uint64
		days, err = strconv.ParseUint(number, 10, 16)
		span = time.Duration(days) * daySeconds * time.Second
	}
	if err == nil && span >= 0 {
		return now.Add(-span), nil
	}
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		t, err := time.Parse(layout, text)
		if err == nil && t.After(now) {
			return time.Time{}, fmt.Errorf("%s is in the future", text)
		}
		if err == nil {
			return t, nil
		}
	}
	return time.Time{}, fmt.Errorf("%q is no time: give a span such as 24h or 7d, a day such as 2026-11-30, or 2026-11-30T08:00:00Z", text)
}
