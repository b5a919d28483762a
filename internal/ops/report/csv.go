package report

import (
	"encoding/csv"
	"fmt"
	"io"
	"iter"
	"strconv"

	"fernmoor.example/reweave/internal/ops/meterlist"
)

// WriteCSV writes a row for the total, and one for each day, type and station. In a daily
// report, the types and stations have a row for each day. A row's since and until are the days that it covers.
// The rows of any one kind add up to the total.
func (r Report) WriteCSV(w io.Writer) error {
	out := csv.NewWriter(w)
	_ = out.Write([]string{"by", "name", "since", "delivered", "rescued", "lost", "airtime_saved_s", "airtime_saved_share", "until",
		"missing", "collected_share", "collected_share_without_recovery", "retries_heard", "retries_saved", "late_answers", "battery_days_gained"}) // Error gives any
	share := func(s float64) string { return strconv.FormatFloat(s, 'f', 5, 64) }
	ifAny := func(s *float64) string {
		if s == nil {
			return ""
		}
		return share(*s)
	}
	write := func(by, since, until string, rows ...Row) {
		for _, row := range rows {
			_ = out.Write([]string{
				by, meterlist.Inert(row.Name), since, fmt.Sprint(row.Delivered), fmt.Sprint(row.Rescued), fmt.Sprint(row.Lost),
				ifAny(row.AirtimeSavedS), ifAny(row.AirtimeSavedShare), until,
				fmt.Sprint(row.Missing), share(row.CollectedShare), share(row.CollectedWithoutRecovery),
				fmt.Sprint(row.RetriesHeard), fmt.Sprint(row.RetriesSaved), fmt.Sprint(row.LateAnswers), row.gain(),
			})
		}
	}
	write("total", r.Since, r.Until, Row{Figures: r.Figures})
	if r.Daily == nil {
		for _, row := range r.Days {
			since, until := r.datesOf(row)
			write("day", since, until, row)
		}
		write("type", r.Since, r.Until, r.Types...)
		write("station", r.StationsSince, r.Until, r.Stations...)
	}
	for i, d := range r.Daily {
		since, until := r.datesOf(r.Days[i])
		write("day", since, until, r.Days[i])
		write("type", since, until, d.Types...)
		write("station", since, until, d.Stations...)
	}
	out.Flush()
	return out.Error()
}

// datesOf returns the first and the last day that one of the Days covers. The row of the earlier ones has no first.
func (r Report) datesOf(day Row) (since, until string) {
	if day.day > 0 {
		return day.Name, day.Name
	} else if len(r.Days) > 1 {
		return "", dayName(r.Days[1].day - 1)
	}
	return "", r.Until
}

func asCSV(w io.Writer, records iter.Seq[[]string]) error {
	out := csv.NewWriter(w)
	for record := range records {
		if err := out.Write(record); err != nil {
			return err
		}
	}
	out.Flush()
	return out.Error()
}
