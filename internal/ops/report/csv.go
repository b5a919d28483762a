package report

import (
	"encoding/csv"
	"fmt"
	"io"
	"iter"
	"strconv"
)

// WriteCSV writes a row for the total, and one for each day, type and station.
func (r Report) WriteCSV(w io.Writer) error {
	records := [][]string{{"by", "name", "since", "delivered", "rescued", "lost", "airtime_saved_s", "airtime_saved_share"}}
	for _, d := range append([]division{{"total", r.Since, []Row{{Figures: r.Figures}}}}, r.divisions()...) {
		for _, row := range d.Rows {
			records = append(records, []string{
				d.By, inert(row.Name), d.Since, fmt.Sprint(row.Delivered), fmt.Sprint(row.Rescued), fmt.Sprint(row.Lost),
				strconv.FormatFloat(row.AirtimeSavedS, 'f', 3, 64), strconv.FormatFloat(row.AirtimeSavedShare, 'f', 5, 64),
			})
		}
	}
	return csv.NewWriter(w).WriteAll(records)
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
