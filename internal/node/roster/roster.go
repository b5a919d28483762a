// Package roster remembers the stations and the holders of credentials that a cluster
// has heard from, so that neither a restart nor a new disk makes it forget who is missing.
//
// Each node keeps its own roster, and takes in what the others say in their status. Entries
// merge by their time, so the order of hearing does not matter. A roster is advice for the
// operator, and no reading depends on it.
package roster

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/pki"
)

// Memory is how long a station or a holder stays on the roster after it was last heard.
const Memory = 30 * 24 * time.Hour

// Roster is safe for concurrent use. Its zero value is not: use Open.
type Roster struct {
	mu       sync.Mutex
	stations map[uint64]*station
	holders  holders
	// occasional has those of them that are no stations. Every status asks for these, and stations may be tens of thousands.
	occasional holders
	// newestStep is the latest step of the authority's rotations that anyone has told of.
	newestStep uint32
	// earlier is the traffic of this node's earlier runs, and all has this run's too.
	earlier, all traffic
	// clusterReports is the traffic of all nodes. It is replaced, and never changed.
	clusterReports *api.ReportsSince
	// stoppedMs is when the last run stored the roster.
	stoppedMs int64
	// news says that there is something to store other than later times.
	news bool

	file file
}

type traffic struct {
	reports uint64
	seconds float64
}

type station struct {
	position *api.Position
	lastMs   int64
	recent   recent
	// counted is what this node's own counts were at the last Observe.
	counted struct{ reports, damaged uint64 }
	// resending is its answer to this cluster's restore. A backup leaves that out.
	resending *api.Resending
	// elsewhere means that another node has a connection to it, and so speaks for it.
	elsewhere bool
}

// holding is one credential. Two processes may share an identity, and be renewed or revoked apart.
type holding struct {
	identity string
	step     uint32
	serial   string
}

type holders map[holding]*holder

type holder struct {
	origin      string
	expiresUnix int64
	lastMs      int64
	connections int
	elsewhere   bool
	// justLeft is set from a disconnection until the next Learn, whose status may be older than that.
	// It has probably left the other nodes too, and each would count on another to speak for it.
	justLeft bool
}

// Connect notes a connection, until the caller calls the result.
func (r *Roster) Connect(who *api.Holder) (disconnect func(now time.Time)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	h := r.mergeHolder(who)
	h.connections++
	return func(now time.Time) {
		r.mu.Lock()
		defer r.mu.Unlock()
		h.connections, h.lastMs = h.connections-1, max(h.lastMs, now.UnixMilli())
		h.elsewhere, h.justLeft = false, true
	}
}

// NoteStep takes word of a step of a rotation.
func (r *Roster) NoteStep(step uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.mergeStep(step)
}

// NoteReports takes the best that is known of the whole cluster's traffic, if anything is.
func (r *Roster) NoteReports(all *api.ReportsSince) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.clusterReports = cmp.Or(all, r.clusterReports)
}

func (r *Roster) mergeStep(step uint32) {
	if step > r.newestStep {
		r.newestStep, r.news = step, true
	}
}

func (r *Roster) mergeHolder(told *api.Holder) *holder {
	key := holding{told.Identity, told.Step, told.Serial}
	h := r.holders[key]
	if h == nil {
		h, r.news = new(holder), true
		r.holders[key] = h
		if isOccasional(key.identity) {
			r.occasional[key] = h
		}
	}
	h.expiresUnix, h.lastMs = max(h.expiresUnix, told.ExpiresUnix), max(h.lastMs, told.LastSeenUnixMs)
	h.origin = cmp.Or(h.origin, told.Origin)
	r.mergeStep(told.Step)
	return h
}

// mergeStation returns nil for a station that has never reported.
func (r *Roster) mergeStation(told *api.StationStatus) *station {
	s := r.stations[told.Station]
	if s == nil && told.LastReportUnixMs > 0 {
		s, r.news = new(station), true
		r.stations[told.Station] = s
	}
	if s != nil && told.LastReportUnixMs >= s.lastMs {
		s.lastMs, s.position = told.LastReportUnixMs, cmp.Or(told.Position, s.position)
		if told.Recent != nil {
			s.recent = recentOf(told.Recent)
		}
	}
	if s != nil {
		s.resending = topology.BetterAnswer(s.resending, told.Resending)
	}
	return s
}

// Observe takes the stations that this node has heard since it started.
func (r *Roster) Observe(heard []*api.StationStatus, started time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.all = r.earlier
	for _, told := range heard {
		r.observe(told)
		r.all.reports += told.Reports
	}
	// A silence does not count towards the mean rate, which says how much is missed during it.
	lastMs := started.UnixMilli()
	for _, s := range r.stations {
		lastMs = max(lastMs, s.lastMs)
	}
	r.all.seconds += time.UnixMilli(lastMs).Sub(started.Truncate(time.Millisecond)).Seconds()
}

func (r *Roster) observe(told *api.StationStatus) {
	gap := time.Second // its first reports have come since the last look
	if s := r.stations[told.Station]; s != nil {
		gap = time.Duration(max(told.LastReportUnixMs-s.lastMs, 0)) * time.Millisecond
	}
	if s := r.mergeStation(told); s != nil && told.Reports > s.counted.reports {
		s.recent.add(told.Reports-s.counted.reports, told.Damaged-s.counted.damaged, gap)
		s.counted.reports, s.counted.damaged = told.Reports, told.Damaged
	}
}

// Learn takes what the other nodes know, from a status with detail, and forgets what is too old.
func (r *Roster) Learn(self uint32, cluster *api.ClusterStatus, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.stations {
		s.elsewhere = false
	}
	for _, h := range r.holders {
		h.elsewhere = false
	}
	for _, node := range cluster.Nodes {
		if node.Id != self {
			r.merge(node)
		}
	}
	for _, h := range r.holders {
		h.elsewhere, h.justLeft = h.elsewhere && !h.justLeft, false
	}
	oldest := now.Add(-Memory).UnixMilli()
	maps.DeleteFunc(r.stations, func(_ uint64, s *station) bool { return s.lastMs < oldest })
	for _, some := range []holders{r.holders, r.occasional} {
		maps.DeleteFunc(some, func(_ holding, h *holder) bool { return h.lastMs < oldest && h.connections == 0 })
	}
}

func (r *Roster) merge(node *api.NodeStatus) {
	for _, told := range node.Stations {
		if s := r.mergeStation(told); s != nil && told.Connected {
			s.elsewhere = true
		}
	}
	for _, told := range node.Credentials.GetHolders() {
		if h := r.mergeHolder(told); told.Connected {
			h.elsewhere = true
		}
	}
	r.mergeStep(node.Credentials.GetNewestStep())
}

// Describe adds what is remembered to a status with detail, whose Credentials must be set. It leaves
// out those that another node speaks for, so that the cluster's status does not list everyone once for each node.
// That node may have failed since, so a backup asks for the whole. The holders are in no order: sorting tens of thousands
// under the lock would hold up every other status, and so the metrics.
func (r *Roster) Describe(status *api.NodeStatus, whole bool, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	status.EarlierReports, status.EarlierS, status.StoppedUnixMs = r.earlier.reports, r.earlier.seconds, r.stoppedMs
	status.ClusterReports = r.clusterReports
	listed := make(map[uint64]bool, len(status.Stations))
	for _, live := range status.Stations {
		listed[live.Station] = true
		if s := r.stations[live.Station]; s != nil {
			live.LastReportUnixMs, live.Position = max(live.LastReportUnixMs, s.lastMs), cmp.Or(live.Position, s.position)
			live.Resending, live.Recent = topology.BetterAnswer(live.Resending, s.resending), s.recent.proto()
		}
	}
	status.Stations = append(status.Stations, r.listStations(func(eui uint64, s *station) bool { return !listed[eui] && (whole || !s.elsewhere) })...)

	r.mergeStep(status.Credentials.OwnStep)
	status.Credentials.NewestStep = r.newestStep
	status.Credentials.Holders = r.holders.list(now, func(h *holder) bool { return whole || h.connections > 0 || !h.elsewhere })
}

// isOccasional is false for a station, which is connected whenever it runs.
func isOccasional(identity string) bool { return !pki.RoleIn(identity).OffersReports() }

// Occasional returns the credentials of consumers and admins that have no connection here, such as a nightly job's, but for those that have been replaced.
func (r *Roster) Occasional(now time.Time) []*api.Holder {
	r.mu.Lock()
	defer r.mu.Unlock()
	all := r.occasional.list(now, func(*holder) bool { return true })
	sortHolders(all)
	slices.SortStableFunc(all, func(a, b *api.Holder) int { return cmp.Compare(b.LastSeenUnixMs, a.LastSeenUnixMs) })
	var latest []*api.Holder
	namesakes := map[string][]*api.Holder{}
	for _, h := range all {
		if !h.Connected && !slices.ContainsFunc(namesakes[h.Identity], func(next *api.Holder) bool { return pki.Replaces(next, h) }) {
			latest = append(latest, h)
		}
		namesakes[h.Identity] = append(namesakes[h.Identity], h)
	}
	return latest
}

func (r *Roster) listStations(wanted func(uint64, *station) bool) (list []*api.StationStatus) {
	for eui, s := range r.stations {
		if wanted(eui, s) {
			list = append(list, &api.StationStatus{Station: eui, Position: s.position, LastReportUnixMs: s.lastMs, Resending: s.resending, Recent: s.recent.proto()})
		}
	}
	slices.SortFunc(list, func(a, b *api.StationStatus) int { return cmp.Compare(a.Station, b.Station) })
	return list
}

// list gives them in no order.
func (hs holders) list(now time.Time, wanted func(*holder) bool) (list []*api.Holder) {
	for key, h := range hs {
		if h.connections > 0 {
			h.lastMs = max(h.lastMs, now.UnixMilli())
		}
		if wanted(h) {
			list = append(list, &api.Holder{Identity: key.identity, Step: key.step, Serial: key.serial, Origin: h.origin, ExpiresUnix: h.expiresUnix, Connected: h.connections > 0, LastSeenUnixMs: h.lastMs})
		}
	}
	return list
}

func sortHolders(list []*api.Holder) {
	slices.SortFunc(list, func(a, b *api.Holder) int {
		return cmp.Or(cmp.Compare(a.Identity, b.Identity), cmp.Compare(a.Step, b.Step), cmp.Compare(a.Serial, b.Serial))
	})
}
