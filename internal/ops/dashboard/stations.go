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
	// priorReports is how many reports at the whole network's damage are added to
	// each station's own, so that one bad copy at a quiet station is not a storm.
	priorReports = 3
	// forgetAfter is how long a station stays on the map once no node lists it.
	forgetAfter = time.Hour
)

// station is one dot on the map.
type station struct {
	EUI frame.EUI64 `json:"eui"`
	// Position is latitude and longitude, if the station gave them.
	Position  []float32 `json:"at,omitempty"`
	Connected bool      `json:"up"`
	// Rate is reports a second, and Damaged the share of them with a suspect mark.
	Rate    float32 `json:"rate"`
	Damaged float32 `json:"damaged"`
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
	reports, damaged float64 // faded
	listed           time.Time
}

func (m *stationMap) update(cluster *api.ClusterStatus, now time.Time) []station {
	if m.stations == nil {
		m.stations, m.at = map[uint64]*trail{}, now
	}
	elapsed := now.Sub(m.at).Seconds()
	fade := math.Exp(-elapsed / memory.Seconds())
	m.at, m.seconds = now, m.seconds*fade+elapsed
	for eui, t := range m.stations {
		t.reports, t.damaged, t.Connected = t.reports*fade, t.damaged*fade, false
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
			if was := m.counts[key]; sameRun && s.Reports >= was.GetReports() && s.Damaged >= was.GetDamaged() {
				t.reports += float64(s.Reports - was.GetReports())
				t.damaged += float64(s.Damaged - was.GetDamaged())
			}
		}
	}
	m.counts, m.uptimes = counts, uptimes
	return m.list()
}

func (m *stationMap) sight(s *api.StationStatus, now time.Time) *trail {
	t := m.stations[s.Station]
	if t == nil {
		t = &trail{station: station{EUI: frame.EUI64(s.Station)}}
		m.stations[s.Station] = t
	}
	t.listed = now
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
	var reports, damaged float64
	for _, t := range m.stations {
		reports, damaged = reports+t.reports, damaged+t.damaged
	}
	usual := damaged / max(reports, 1)
	list := make([]station, 0, len(m.stations))
	for _, t := range m.stations {
		s := t.station
		s.Rate = hundredths(t.reports / max(m.seconds, 1))
		s.Damaged = hundredths(min(1, (t.damaged+priorReports*usual)/(t.reports+priorReports)))
		list = append(list, s)
	}
	slices.SortFunc(list, func(a, b station) int {
		return cmp.Or(cmp.Compare(a.Damaged, b.Damaged), cmp.Compare(a.EUI, b.EUI))
	})
	return list
}

func hundredths(x float64) float32 { return float32(math.Round(x*100) / 100) }
