package report

import (
	"cmp"
	"fmt"
	"io"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// Station is what the cluster knows of one.
type Station struct {
	EUI       frame.EUI64 `json:"station"`
	Connected bool        `json:"connected"`
	// LastSeen is its last report that a running node remembers, or else the last reading that it brought first.
	LastSeen time.Time `json:"last_seen,omitzero"`
	// Reports are those since each node started, and Figures those since the cluster was made.
	Reports uint64 `json:"reports"`
	Damaged uint64 `json:"damaged"`
	Refused uint64 `json:"refused"`
	Figures
	// Silent counts the meters with an interval that are silent now, and whose last reading it brought.
	Silent uint64 `json:"silent_meters"`
	// PerS and DamagedShare are of its recent reports.
	PerS         float32 `json:"reports_per_s"`
	DamagedShare float32 `json:"damaged_share"`
}

// Stations has the longest silent first.
type Stations struct {
	Stations []Station `json:"stations"`
}

// NewStations joins a status that has detail with accounts, which may be nil.
func NewStations(cluster *api.ClusterStatus, accounts *api.Accounts) Stations {
	all := map[uint64]Station{}
	for _, a := range accounts.GetStations() {
		if a.Station != 0 {
			all[a.Station] = Station{EUI: frame.EUI64(a.Station), LastSeen: timeOf(1000 * a.LastReadingUnix), Figures: FiguresOf(a.Tally), Silent: a.SilentMeters}
		}
	}
	lastMs := map[uint64]int64{}
	for _, node := range cluster.Nodes {
		for _, known := range node.Stations {
			s := all[known.Station]
			if recent := known.Recent; recent != nil && known.LastReportUnixMs >= lastMs[known.Station] {
				lastMs[known.Station] = known.LastReportUnixMs
				s.PerS, s.DamagedShare = rateOf(recent, timeOf(node.NowUnixMs).Sub(timeOf(known.LastReportUnixMs))), hundredths(float64(recent.Damaged/recent.Reports))
			}
			s.EUI, s.Connected = frame.EUI64(known.Station), s.Connected || known.Connected
			s.Reports, s.Damaged, s.Refused = s.Reports+known.Reports, s.Damaged+known.Damaged, s.Refused+known.Refused
			if seen := timeOf(known.LastReportUnixMs).Truncate(time.Second); seen.After(s.LastSeen) {
				s.LastSeen = seen
			}
			all[known.Station] = s
		}
	}
	list := slices.AppendSeq([]Station{}, maps.Values(all))
	slices.SortFunc(list, func(a, b Station) int { return cmp.Or(a.LastSeen.Compare(b.LastSeen), cmp.Compare(a.EUI, b.EUI)) })
	return Stations{list}
}

// rateOf lets the rate fade during a silence, which the nodes' figures leave out.
func rateOf(recent *api.RecentReports, silence time.Duration) float32 {
	seconds := max(float64(recent.Seconds), 1)
	return hundredths(float64(recent.Reports) / seconds * math.Exp(-max(silence.Seconds(), 0)/seconds))
}

func hundredths(x float64) float32 { return float32(math.Round(100*x) / 100) }

func (all Stations) records() iter.Seq[[]string] {
	records := [][]string{{"station", "connected", "last_seen", "reports", "damaged", "refused", "delivered", "rescued", "lost", "missing", "silent_meters", "reports_per_s", "damaged_share"}}
	for _, s := range all.Stations {
		record := []string{s.EUI.String(), fmt.Sprint(s.Connected), stamp(s.LastSeen)}
		for _, n := range []uint64{s.Reports, s.Damaged, s.Refused, s.Delivered, s.Rescued, s.Lost, s.Missing, s.Silent} {
			record = append(record, fmt.Sprint(n))
		}
		records = append(records, append(record, fmt.Sprintf("%.2f", s.PerS), fmt.Sprintf("%.2f", s.DamagedShare)))
	}
	return slices.Values(records)
}

func (all Stations) String() string { return asText(all.records()) }

// WriteCSV writes a row for each station.
func (all Stations) WriteCSV(w io.Writer) error { return asCSV(w, all.records()) }
