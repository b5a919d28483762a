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
// report, the types and stations have a row for each day, whose since and until are that day.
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
		for _, d := range r.divisions() {
			write(d.By, d.Since, r.Until, d.Rows...)
		}
	}
	for i, d := range r.Daily {
		write("day", d.Day, d.Day, r.Days[i])
		write("type", d.Day, d.Day, d.Types...)
		write("station", d.Day, d.Day, d.Stations...)
	}
	out.Flush()
	return out.Error()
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
