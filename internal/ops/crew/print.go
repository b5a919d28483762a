package crew

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"fernmoor.example/reweave/internal/ops/meterlist"
	"fernmoor.example/reweave/internal/ops/report"
)

func stamp(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.Format(time.RFC3339)
}

func (g Gateway) place() (latitude, longitude string) {
	if g.Position == nil {
		return "", ""
	}
	return fmt.Sprintf("%.5f", g.Position[0]), fmt.Sprintf("%.5f", g.Position[1])
}

func (g Gateway) what() string {
	if g.Acknowledged != nil {
		return fmt.Sprintf("%s; acknowledged %v", g.What, g.Acknowledged)
	}
	return g.What
}

func (m Meter) gateway() string {
	if m.Gateway == 0 {
		return ""
	}
	return m.Gateway.String()
}

func (l List) String() string {
	if len(l.Gateways)+len(l.Meters) == 0 {
		return "No gateway or meter needs a visit.\n"
	}
	var b strings.Builder
	var advice []string
	w := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	row := func(cause, do string, cells ...string) {
		for i, cell := range cells {
			cells[i] = report.Printable(cmp.Or(cell, "-"))
		}
		fmt.Fprintln(w, strings.Join(cells, "\t"))
		if line := cause + "\t" + do + "\n"; !slices.Contains(advice, line) {
			advice = append(advice, line)
		}
	}
	for i, g := range l.Gateways {
		if i == 0 {
			fmt.Fprintln(w, "GATEWAY\tCAUSE\tMETERS\tPOSITION\tLAST REPORT\tWHAT")
		}
		latitude, longitude := g.place()
		row(g.Fault, g.Do, g.Station.String(), g.Fault, humanize.Comma(int64(g.Meters)), strings.TrimSpace(latitude+" "+longitude), stamp(g.LastReport), g.what())
	}
	if len(l.Gateways) > 0 && len(l.Meters) > 0 {
		fmt.Fprintln(w)
	}
	for i, m := range l.Meters {
		if i == 0 {
			fmt.Fprintln(w, "METER\tEXTERNAL ID\tCAUSE\tGATEWAY\tOTHERS\tLAST READING\tWHAT\tTAGS")
		}
		row(string(m.Cause), m.Do, m.DevEUI.String(), m.ExternalID, string(m.Cause), m.gateway(), fmt.Sprint(m.OtherGateways), stamp(m.LastReading), m.What, m.TagsText())
	}
	if len(l.Meters) < l.MetersFound {
		fmt.Fprintf(w, "These are %s of %s meters. `--limit 0` lists them all.\n", humanize.Comma(int64(len(l.Meters))), humanize.Comma(int64(l.MetersFound)))
	}
	fmt.Fprint(w, "\nCAUSE\tTO DO\n", strings.Join(advice, ""))
	w.Flush()
	return b.String()
}

// WriteCSV writes a row for each gateway, and then for each meter.
func (l List) WriteCSV(to io.Writer) error {
	out := csv.NewWriter(to)
	write := func(cells ...string) { _ = out.Write(cells) } // Error has the first failure
	write("visit", "eui", "external_id", "cause", "gateway", "other_gateways", "meters", "latitude", "longitude", "last_heard", "what", "do", "tags")
	for _, g := range l.Gateways {
		latitude, longitude := g.place()
		write("gateway", g.Station.String(), "", g.Fault, g.Station.String(), "", fmt.Sprint(g.Meters), latitude, longitude, stamp(g.LastReport), g.what(), g.Do, "")
	}
	for _, m := range l.Meters {
		write("meter", m.DevEUI.String(), meterlist.Inert(m.ExternalID), string(m.Cause), m.gateway(), fmt.Sprint(m.OtherGateways), "", "", "", stamp(m.LastReading), m.What, m.Do, m.TagsCell())
	}
	out.Flush()
	return out.Error()
}
