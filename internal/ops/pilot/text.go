package pilot

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
)

// shownRows is how many types and stations the text has.
const shownRows = 10

// WriteText writes the report for people.
func (r *Report) WriteText(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	f := r.Fleet
	fmt.Fprintf(w, "%s to %s: %d readings heard, %d copies with known damage, and the payloads of %d meters.\n\n",
		r.From.Format(time.RFC3339), r.To.Format(time.RFC3339), f.Delivered+f.Lost, r.Basis.DamagedCopies, r.Basis.Meters)
	fmt.Fprintf(w, "Heard, but never cleanly:\t%s of readings heard, or %d, of which this cluster has repaired %d\n", f.LostShare.percent(), f.Lost, f.Repaired)
	if f.MissingShare != nil {
		fmt.Fprintf(w, "Missing without repair, heard or not:\t%s of readings sent\n", f.MissingShare.percent())
	}
	fmt.Fprintf(w, "Damaged by collisions:\t%s of damaged copies\n", r.CollisionShare.percent())
	fmt.Fprint(w, "\nPROFILE\tRECOVERS, OF THE LOST\tREADINGS SAVED\tAIRTIME FOR A DELIVERED READING\n")
	for _, s := range slices.Concat(f.Unmodified, f.Savings) {
		saved := fmt.Sprintf("%.0f-%.0f", s.Recovered.Low*float64(f.Lost), s.Recovered.High*float64(f.Lost))
		if s.Readings != nil {
			saved = strconv.Itoa(*s.Readings)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s of today's\n", s.name(), s.Recovered.percent(), saved, s.Airtime.percent())
	}
	fmt.Fprintf(w, "\nThe rows for plain need no change of firmware, and the second needs gateways that pass on the received CRC.\n"+
		"Both are for a fleet that sends %.0f readings a second. A larger one recovers less: see --fleet-rate.\n", r.Basis.FleetRate)
	if r.Basis.FollowsSignal {
		fmt.Fprint(w, "\nWeaker copies have worse damage here, so each lost copy has borrowed from one of a like signal.\n")
	}
	if share := r.Basis.TooWeakShare; share >= noticeableShare {
		fmt.Fprintf(w, "\nNo copy with known damage is as weak as %.1f%% of the lost readings, so the ranges are wider: they allow for none of those being recovered, or all.\n", 100*share)
	}
	if share := r.Basis.HiddenShare; share >= noticeableShare {
		fmt.Fprintf(w, "\nUp to %.0f%% more readings may be lost, with too much damage to be told from noise. The ranges allow for those too, and no single value can be given.\n", 100*share)
	}
	writeTable(w, "TYPE", r.Types, func(t TypeFigures) (string, Figures) {
		if t.Type == "" {
			return "(none)", t.Figures
		}
		quoted := strconv.Quote(t.Type)
		return quoted[1 : len(quoted)-1], t.Figures
	})
	writeTable(w, "STATION", r.Stations, func(s StationFigures) (string, Figures) { return s.Station.String(), s.Figures })
	if rate := r.ReadRate; rate != nil {
		fmt.Fprintf(w, "\n%s\nThose figures are counted, with the meters as they are. No profile could add more than %.2f points to the share without repair.\n", rate, 100*(1-rate.ShareWithoutRepair))
	} else if r.NoReadRate != "" {
		fmt.Fprintf(w, "\nThe share of meters that were read is left out: %s.\n", r.NoReadRate)
	}
	fmt.Fprint(w, "\nIntervals are 95%. They leave out these biases:\n")
	for _, b := range r.Biases {
		fmt.Fprintf(w, "- %s (%s): %s\n", strings.ReplaceAll(b.Name, "_", " "), effects[b.Effect], b.Text)
	}
	return w.Flush()
}

func (s Saving) name() string {
	if s.ReceivedCRC {
		return s.Profile.String() + " with CRC"
	}
	return s.Profile.String()
}

var effects = map[string]string{"overstates": "overstates the saving", "understates": "understates the saving", "either": "either way"}

func writeTable[Row any](w io.Writer, heading string, rows []Row, describe func(Row) (string, Figures)) {
	fmt.Fprintf(w, "\n%s\tHEARD\tLOST", heading)
	for _, o := range slices.Concat(options[stockOption:], options[:stockOption]) {
		fmt.Fprintf(w, "\t%s RECOVERS", strings.ToUpper(Saving{Profile: o.profile, ReceivedCRC: o.receivedCRC}.name()))
	}
	fmt.Fprintln(w)
	for _, row := range rows[:min(len(rows), shownRows)] {
		name, f := describe(row)
		fmt.Fprintf(w, "%s\t%d\t%s", name, f.Delivered+f.Lost, f.LostShare.percent())
		for _, s := range slices.Concat(f.Unmodified, f.Savings) {
			fmt.Fprintf(w, "\t%s", s.Recovered.percent())
		}
		fmt.Fprintln(w)
	}
	if more := len(rows) - shownRows; more > 0 {
		fmt.Fprintf(w, "and %d that lose fewer; --json has all.\n", more)
	}
}

func (e Estimate) percent() string {
	switch {
	case e.Low == 0 && e.High == 1:
		return "-"
	case e.RangeOnly:
		return fmt.Sprintf("%.1f-%.1f%%", 100*e.Low, 100*e.High)
	}
	return fmt.Sprintf("%.1f%% (%.1f-%.1f)", 100*e.Value, 100*e.Low, 100*e.High)
}
