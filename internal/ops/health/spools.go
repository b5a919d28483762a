package health

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// shortSpoolHours is a night: a shorter outage may be over before anyone has seen to it.
const shortSpoolHours = 8

// Spool is what a station's agent has last said of its queue on disk.
type Spool struct {
	Station    string `json:"station"`
	UsedBytes  uint64 `json:"used_bytes"`
	LimitBytes uint64 `json:"limit_bytes"`
	// Hours is how long an outage it holds. It is nil until the agent knows how much it hears.
	Hours *float64 `json:"hours,omitempty"`
	// LostReports counts from the agent's start. It is 0 if none was lost in the last day.
	LostReports uint64 `json:"lost_reports"`
}

// Spools are in order of their hours.
type Spools []Spool

func spoolsOf(status *api.ClusterStatus, now time.Time) (all Spools) {
	latest, lost := map[uint64]*api.StationStatus{}, map[uint64]uint64{}
	for _, n := range status.Nodes {
		for _, s := range n.Stations {
			silence := now.Sub(time.UnixMilli(s.SpoolUnixMs))
			if s.Spool == nil || silence > forgottenAfter {
				continue
			}
			if s.SpoolUnixMs > latest[s.Station].GetSpoolUnixMs() {
				latest[s.Station] = s
			}
			if silence+time.Duration(s.Spool.LostAgoS)*time.Second < forgottenAfter {
				lost[s.Station] = max(lost[s.Station], s.Spool.LostReports)
			}
		}
	}
	for _, eui := range slices.Sorted(maps.Keys(latest)) {
		told := latest[eui].Spool
		s := Spool{Station: frame.EUI64(eui).String(), UsedBytes: told.UsedBytes, LimitBytes: told.LimitBytes, LostReports: lost[eui]}
		if told.HoldsS != nil {
			s.Hours = new(float64(*told.HoldsS/360) / 10)
		}
		all = append(all, s)
	}
	slices.SortStableFunc(all, func(a, b Spool) int { return cmp.Compare(a.hours(), b.hours()) })
	return all
}

func (s Spool) hours() float64 { return *cmp.Or(s.Hours, new(math.Inf(1))) }

// under returns those that hold under so many hours.
func (all Spools) under(hours float64) Spools {
	n, _ := slices.BinarySearchFunc(all, hours, func(s Spool, hours float64) int { return cmp.Compare(s.hours(), hours) })
	return all[:n]
}

// Short returns those that deserve a warning.
func (all Spools) Short() Spools { return all.under(shortSpoolHours) }

// name describes the first few.
func (all Spools) name(describe func(Spool) string) string {
	var names []string
	for _, s := range all[:min(len(all), 4)] {
		names = append(names, s.Station+" ("+describe(s)+")")
	}
	return "such as " + strings.Join(names, ", ")
}

// warning is no problem, since a fleet with one small gateway would then never be healthy.
func (all Spools) warning() string {
	short := all.Short()
	if len(short) == 0 {
		return ""
	}
	return fmt.Sprintf("\nWarning: The spools of %d of %d stations hold under %d hours of an outage, %s.\n"+
		"  Give them more free disk, or a larger `--spool-mb`. `reweave status --json` lists them all.\n",
		len(short), len(all), shortSpoolHours, short.name(func(s Spool) string { return fmt.Sprintf("%.1f h", s.hours()) }))
}

func (all Spools) row() string {
	known := all.under(math.Inf(1))
	if len(known) == 0 {
		return ""
	}
	return fmt.Sprintf("Stations' spools\tthe shortest holds %.1f hours, and the median one %.1f\n", known[0].hours(), known[len(known)/2].hours())
}

func (all Spools) problems() []Problem {
	losing := slices.DeleteFunc(slices.Clone(all), func(s Spool) bool { return s.LostReports == 0 })
	if len(losing) == 0 {
		return nil
	}
	slices.SortStableFunc(losing, func(a, b Spool) int { return cmp.Compare(b.LostReports, a.LostReports) })
	return []Problem{{Kind: "spools_lost_reports", State: Degraded, Traffic: true,
		What: fmt.Sprintf("%d of %d stations have given up reports in the last day, since their spools were full or failing.", len(losing), len(all)),
		Risk: AtRisk, Data: "The readings that no other station kept are lost, and more will be in the next such outage.",
		Details: []string{losing.name(func(s Spool) string { return count(s.LostReports) + " reports" })},
		Do:      "Read those agents' logs. Mend their disks or give them more room, and restart them."}}
}
