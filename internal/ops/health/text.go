package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/ops/explain"
	"fernmoor.example/reweave/internal/ops/report"
)

// String is the report as `reweave status` prints it.
func (r Report) String() string {
	var b strings.Builder
	serving := 0
	for _, g := range r.Groups {
		if g.takesReports() && g.State != Unavailable {
			serving++
		}
	}
	fmt.Fprintf(&b, "%s: %d of %d nodes answer, and %d of %d shards take reports\n", r.State, r.Answering(), len(r.Nodes), serving, r.Shards.Live)
	for _, p := range r.Problems {
		fmt.Fprintf(&b, "\n! %s\n", report.Printable(p.What))
		for _, d := range p.Details {
			fmt.Fprintf(&b, "    %s\n", report.Printable(d))
		}
		fmt.Fprintf(&b, "  %s\n", p.Data)
		if p.Do != "" {
			fmt.Fprintf(&b, "  To do: %s\n", p.Do)
		}
		if p.mayBeAcknowledged() {
			fmt.Fprintf(&b, "  If it is known: reweave alarms ack %s\n", p.Kind)
		}
	}
	for _, p := range r.Acknowledged {
		fmt.Fprintf(&b, "\nAcknowledged %s: %s\n", report.Printable(p.Acknowledged.String()), report.Printable(p.What))
	}
	for _, c := range r.CrowdedZones {
		if !slices.ContainsFunc(r.Problems, func(p Problem) bool { return p.Kind == zoneMajority }) {
			fmt.Fprintf(&b, "\nNote: %s. %s\n", c, topology.CrowdingRemedy)
		}
	}
	b.WriteString(r.note() + r.paceNotes() + r.Shards.notes() + r.Spools.warning() + r.Resending.note())
	if r.Rotation != nil {
		fmt.Fprintf(&b, "\n%s", r.Rotation)
	}

	w := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "\nNODE\tADDRESS\tZONE\tSTATE\tLEADS\tSTATIONS\tWAIT\tCORES\tMEMORY\tDISK FREE\tUP\tVERSION\tLEVEL")
	for _, n := range r.Nodes {
		fmt.Fprintf(w, "%d\t%s\t%s\t%s\t", n.ID, report.Printable(n.Address), report.Printable(cmp.Or(n.Zone, "-")), n.State)
		if n.Error != "" {
			fmt.Fprintln(w, "-\t-\t-\t-\t-\t-\t-\t-\t-")
			continue
		}
		fmt.Fprintf(w, "%d of %d\t%d\t%s\t%s\t%s\t%s\t%d\n", n.Leads, n.Replicas, n.Stations, n.columns(),
			humanize.Bytes(n.DiskFreeBytes), time.Duration(n.UptimeS)*time.Second, report.Printable(n.Version), n.Level)
	}
	t := r.Totals
	fmt.Fprintf(w, "\nReadings\t%s\n", t.Summary())
	fmt.Fprintf(w, "Expected readings\t%s\n", t.Collection())
	if t.Partial {
		fmt.Fprintln(w, "Totals\tpartial, since some shard has no replica that is known to be up to date")
	}
	if t.Scheduled > 0 {
		fmt.Fprintf(w, "Silent meters\t%s of the %s that have an interval\n", count(t.Silent), count(t.Scheduled))
	}
	if t.Overdue > 0 {
		fmt.Fprintf(w, "Overdue readings\t%s of the missing, by their meters' intervals, and %s more a second\n", count(t.Overdue), humanize.CommafWithDigits(t.OverduePerS, 1))
	}
	fmt.Fprintf(w, "Meters' sessions\t%s\n", count(t.Sessions))
	if len(r.ReadingBytes) > 1 {
		fmt.Fprintf(w, "Reading lengths\t%s bytes\n", explain.Lengths(r.ReadingBytes))
	}
	fmt.Fprintf(w, "Delivered as\t%s clean, %s recovered\n", count(t.Clean), count(t.Recovered))
	var reasons []string
	for _, reason := range slices.Sorted(maps.Keys(t.Unrecoverable)) {
		reasons = append(reasons, count(t.Unrecoverable[reason])+" "+strings.ReplaceAll(reason, "_", " "))
	}
	fmt.Fprintf(w, "Unrecoverable reports\t%s\n", cmp.Or(strings.Join(reasons, ", "), "none"))
	fmt.Fprintf(w, "Frames kept for late keys\t%s waiting, %s delivered, %s expired, %s dropped\n",
		count(t.Kept.Waiting), count(t.Kept.Delivered), count(t.Kept.Expired), count(t.Kept.Dropped))
	if p := r.SecondPass; p.ReachS > 0 {
		fmt.Fprintf(w, "Second pass\treaches back %s, %d owed\n", inSeconds(p.ReachS), p.Owed)
	}
	fmt.Fprint(w, r.Backlog.row()+r.Spools.row())
	if r.Shards.Sealed > 0 {
		fmt.Fprintf(w, "Shards\t%d live, and %d that have been split\n", r.Shards.Live, r.Shards.Sealed)
	}
	fmt.Fprint(w, r.row()+r.roomRow())
	fmt.Fprintf(w, "Level of formats\t%d\n", r.Level)
	fmt.Fprintf(w, "Expected wrong deliveries\t%s\n", r.describe())
	for _, c := range r.Consumers {
		fmt.Fprintf(w, "Consumer %s\t%s readings behind", report.Printable(c.Name), count(c.Lag))
		if c.InDoubt > 0 {
			fmt.Fprintf(w, ", of which %s in doubt. Until those are settled, no later reading is deleted", count(c.InDoubt))
		}
		fmt.Fprintln(w)
		if c.AwaitsSettling {
			fmt.Fprintln(w, "\tIt has too many spans in doubt, and a shard sends it nothing more until you replay or settle some")
		}
		for _, f := range c.Forwarders {
			fmt.Fprintf(w, "\t%s\n", f)
		}
		for _, missed := range c.Missed {
			fmt.Fprintf(w, "\tIt %s\n", missed)
		}
	}
	w.Flush()
	return b.String()
}

func count(n uint64) string { return humanize.Comma(int64(n)) }
