package report

import (
	"cmp"
	"fmt"
	"iter"
	"strings"
	"text/tabwriter"
)

// textRows of types and stations are printed, which are the worst.
const textRows = 20

func newTable(b *strings.Builder) *tabwriter.Writer { return tabwriter.NewWriter(b, 0, 0, 2, ' ', 0) }

// percentIfAny prints a share of the expected readings, if there were any.
func (f Figures) percentIfAny(share float64) string {
	if f.came()+f.Missing == 0 {
		return "-"
	}
	return percent(share)
}

func (r Row) label() string { return cmp.Or(Printable(r.Name), "(none)") }

// String is the report as `reweave report` prints it.
func (r Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s: %s.\nExpected readings: %s.\n", r.period(), r.Summary(), r.Collection())
	if doubt := r.Doubt(); doubt != "" {
		fmt.Fprintln(&b, doubt)
	}
	if r.Silent > 0 {
		fmt.Fprintf(&b, "Silent meters, which have missed two intervals, or have none and no reading yesterday or today: %s. `reweave meters export --silent` lists them.\n", count(r.Silent))
	}
	for _, sentence := range r.Batteries() {
		fmt.Fprintln(&b, sentence)
	}
	for _, d := range r.divisions() {
		rows := d.Rows
		if d.By != "day" {
			rows = rows[:min(len(rows), textRows)]
		}
		table := newTable(&b)
		fmt.Fprintf(table, "\n%s\tDELIVERED\tRESCUED\tLOST\tMISSING\tCOLLECTED\tWITHOUT RECOVERY\tRETRIES\tSAVED\tLATE ANSWERS\n", strings.ToUpper(d.By))
		for _, row := range rows {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", row.label(), count(row.Delivered), count(row.Rescued), count(row.Lost),
				count(row.Missing), row.percentIfAny(row.CollectedShare), row.percentIfAny(row.CollectedWithoutRecovery),
				count(row.RetriesHeard), count(row.RetriesSaved), count(row.LateAnswers))
		}
		table.Flush()
		if more := len(d.Rows) - len(rows); more > 0 {
			fmt.Fprintf(&b, "--csv and --json have %s more.\n", count(uint64(more)))
		}
		if d.Since != r.Since {
			fmt.Fprintf(&b, "These are since %s: any earlier days are kept only as one sum, which a report without --since and --until has.\n", d.Since)
		}
	}
	return b.String()
}

// asText takes the first record for a heading.
func asText(records iter.Seq[[]string]) string {
	var b strings.Builder
	table, style := newTable(&b), func(s string) string { return strings.ToUpper(strings.ReplaceAll(s, "_", " ")) }
	for record := range records {
		fmt.Fprintln(table, style(strings.Join(record, "\t")))
		style = strings.TrimSpace
	}
	table.Flush()
	return b.String()
}
