package report

import (
	"context"
	"time"

	"fernmoor.example/reweave/api"
)

// notKept stands for the types or stations of a day whose figures the cluster has only as a sum.
const notKept = "(not kept)"

// Day has one day's figures by type and by station. Each list adds up to the day's row.
type Day struct {
	Day      string `json:"day"`
	Types    []Row  `json:"types"`
	Stations []Row  `json:"stations"`
}

// AskDaily is Ask, and also gives each day's types and stations. The total is the sum of
// the days as they were read, so that everything adds up although readings go on arriving.
func AskDaily(ctx context.Context, from Source, period Period, now time.Time) (Report, error) {
	r, err := Ask(ctx, from, period, now)
	if err != nil {
		return r, err
	}
	total := new(api.Tally)
	for i, row := range r.Days {
		sum := []Row{{Name: notKept, Figures: row.Figures}}
		d := Day{row.Name, sum, sum}
		if row.day > 0 {
			request := &api.AccountsRequest{SinceDay: row.day, UntilDay: row.day}
			accounts, err := from.GetAccounts(ctx, request)
			if err != nil {
				return r, err
			}
			if one := New(request, accounts, now); len(one.Days) == 1 {
				r.Days[i], d.Types, d.Stations = one.Days[0], one.Types, one.Stations
			}
			if accounts.StationsFrom > row.day {
				d.Stations = []Row{{Name: notKept, Figures: r.Days[i].Figures}}
			}
		}
		total.Add(r.Days[i].tally)
		r.Daily = append(r.Daily, d)
	}
	r.Figures = FiguresOf(total)
	return r, nil
}
