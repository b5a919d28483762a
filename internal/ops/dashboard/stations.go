package dashboard

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

const (
	// memory is the time in which a station's past reports fade to 1/e.
	memory = 5 * time.Second
	// leastCopies never fade with time, so a quiet station's damage is that of its own last copies.
	leastCopies = 20
	// forgetAfter is how long a station stays on the map once no node lists it.
	forgetAfter = 24 * time.Hour
)

// station is one dot on the map.
type station struct {
	EUI frame.EUI64 `json:"eui"`
	// Position is latitude and longitude, if the station gave them.
	Position  []float32 `json:"at,omitempty"`
	Connected bool      `json:"up"`
	// Rate is reports a second, and Damaged the share with a suspect mark of about the last Copies.
	Rate    float32 `json:"rate"`
	Damaged float32 `json:"damaged"`
	Copies  int     `json:"copies"`
	// LastSeen is the Unix time of its last report.
	LastSeen int64 `json:"seen"`
}

// stationMap follows stations from node to node. Each node counts only what it
// took itself since it started, so growth is taken node by node and then added.
type stationMap struct {
	at       time.Time
	seconds  float64 // watched so far, faded like the counts
	stations map[uint64]*trail
	counts   map[stationAtNode]*api.StationStatus // at the last poll
	uptimes  map[uint32]float64                   // of the nodes that answered it
}

type stationAtNode struct {
	station uint64
	node    uint32
}

type trail struct {
	station
	reports         float64 // faded
	copies, damaged float64 // faded down to leastCopies
	found, listed   time.Time
}

// fade scales the counts down, and keeps the share of damaged copies.
func (t *trail) fade(by float64) {
	t.reports *= by
	by = max(by, leastCopies/max(t.copies, leastCopies))
	t.copies, t.damaged = t.copies*by, t.damaged*by
}

func (m *stationMap) update(cluster *api.ClusterStatus, now time.Time) []station {
	if m.stations == nil {
		m.stations, m.at = map[uint64]*trail{}, now
	}
	elapsed := now.Sub(m.at).Seconds()
	fade := math.Exp(-elapsed / memory.Seconds())
	m.at, m.seconds = now, m.seconds*fade+elapsed
	for eui, t := range m.stations {
		t.fade(fade)
		t.Connected = false
		if now.Sub(t.listed) > forgetAfter {
			delete(m.stations, eui)
		}
	}

	counts, uptimes := make(map[stationAtNode]*api.StationStatus, len(m.counts)), map[uint32]float64{}
	for _, n := range cluster.Nodes {
		if n.Error != "" {
			continue
		}
		before, answered := m.uptimes[n.Id]
		sameRun := answered && n.UptimeS >= before
		uptimes[n.Id] = n.UptimeS
		for _, s := range n.Stations {
			key := stationAtNode{s.Station, n.Id}
			counts[key] = s
			t := m.sight(s, now)
			switch was := m.counts[key]; {
			case sameRun && s.Reports >= was.GetReports() && s.Damaged >= was.GetDamaged():
				t.reports += float64(s.Reports - was.GetReports())
				t.copies += float64(s.Reports - was.GetReports())
				t.damaged += float64(s.Damaged - was.GetDamaged())
			case t.found.Equal(now): // its past stands in until it reports again
				weight := leastCopies / max(float64(s.Reports), leastCopies)
				t.copies, t.damaged = t.copies+weight*float64(s.Reports), t.damaged+weight*float64(s.Damaged)
			}
		}
	}
	m.counts, m.uptimes = counts, uptimes
	return m.list()
}

func (m *stationMap) sight(s *api.StationStatus, now time.Time) *trail {
	t := m.stations[s.Station]
	if t == nil {
		t = &trail{station: station{EUI: frame.EUI64(s.Station)}, found: now}
		m.stations[s.Station] = t
	}
	t.listed, t.LastSeen = now, max(t.LastSeen, s.LastReportUnixMs/1000)
	t.Connected = t.Connected || s.Connected
	// A station may send any numbers, NaN included, and one with no GPS fix sends zeros.
	lat, lon := s.Position.GetLatitude(), s.Position.GetLongitude()
	if math.Abs(lat) <= 90 && math.Abs(lon) <= 180 && (lat != 0 || lon != 0) && (s.Connected || t.Position == nil) {
		t.Position = []float32{float32(lat), float32(lon)}
	}
	return t
}

// list returns the stations, the most damaged last.
func (m *stationMap) list() []station {
	list := make([]station, 0, len(m.stations))
	for _, t := range m.stations {
		s := t.station
		s.Rate = hundredths(t.reports / max(m.seconds, 1))
		s.Damaged = hundredths(min(1, t.damaged/max(t.copies, 1)))
		s.Copies = int(math.Round(t.copies))
		list = append(list, s)
	}
	slices.SortFunc(list, func(a, b station) int {
		return cmp.Or(cmp.Compare(a.Damaged, b.Damaged), cmp.Compare(a.Copies, b.Copies), cmp.Compare(a.EUI, b.EUI))
	})
	return list
}

func hundredths(x float64) float32 { return float32(math.Round(x*100) / 100) }
