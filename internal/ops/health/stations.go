package health

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/pki"
)

const (
	// revocationTakes is for its time, which is in whole seconds, and its way to every node.
	revocationTakes = 2 * time.Second
	// leastJudged is how many reports a share of damaged ones needs, and how many a deaf station must owe.
	leastJudged = 30
	// Damage at one in weatherShare of the stations, and at leastWeather, is the weather's doing.
	weatherShare, leastWeather = 10, 5
)

// StationFault is one gateway that may need a crew.
type StationFault struct {
	Station frame.EUI64 `json:"station"`
	// Fault is StationDown, StationDeaf or StationDamaging.
	Fault      string    `json:"fault"`
	What       string    `json:"what"`
	LastReport time.Time `json:"last_report"`
	// Position is latitude and longitude, if the station gave them.
	Position []float64 `json:"position,omitempty"`
	// Widespread says that so many stations have this fault that its cause is probably none of theirs.
	Widespread   bool             `json:"widespread,omitempty"`
	Acknowledged *Acknowledgement `json:"acknowledged,omitempty"`
}

// Raised reports whether it raises an alarm of its own.
func (f StationFault) Raised() bool { return !f.Widespread && f.Acknowledged == nil }

// station is what all nodes know of one.
type station struct {
	eui       frame.EUI64
	latest    *api.StationStatus
	connected bool
	// silence leaves out the time in which no node ran.
	silence time.Duration
}

// stations are those that have reported and are not retired, in order.
type stations struct {
	all []station
	// unsure says that a node gave no status though it runs. Any station may be reporting to it.
	unsure bool
	// usualPause is for how long all meters may rest.
	usualPause time.Duration
}

func stationsOf(status *api.ClusterStatus, now time.Time) (found stations) {
	byEUI := map[uint64]station{}
	for _, n := range status.Nodes {
		found.unsure, found.usualPause = found.unsure || n.Slow != nil, max(found.usualPause, inSeconds(n.SilenceAfterS))
		for _, told := range n.Stations {
			s := byEUI[told.Station]
			if s.latest == nil || told.LastReportUnixMs > s.latest.LastReportUnixMs {
				s.latest = told
			}
			s.eui, s.connected = frame.EUI64(told.Station), s.connected || told.Connected
			byEUI[told.Station] = s
		}
	}
	revokedAt := map[string]int64{}
	for _, r := range status.Topology.GetRevoked() {
		revokedAt[r.Identity] = max(revokedAt[r.Identity], r.IssuedUpToUnix)
	}
	// One that has reported since its revocation has a new credential, and is not retired.
	retired := func(s station) bool {
		at := revokedAt[pki.StationIdentity(uint64(s.eui)).String()]
		return at > 0 && s.lastReport().Before(time.Unix(at, 0).Add(revocationTakes))
	}
	outage := lastOutage(status, now)
	for _, eui := range slices.Sorted(maps.Keys(byEUI)) {
		s := byEUI[eui]
		s.silence = now.Sub(s.lastReport()) - outage.since(s.latest.LastReportUnixMs)
		if s.connected || s.latest.LastReportUnixMs > 0 && (s.silence < goneAfter || !retired(s)) {
			found.all = append(found.all, s)
		}
	}
	return found
}

func (s station) lastReport() time.Time { return time.UnixMilli(s.latest.LastReportUnixMs).UTC() }

// damage returns the share of its recent reports that were damaged, and the least that the true one may be.
func (s station) damage() (share, atLeast float64) {
	reports := float64(s.latest.Recent.GetReports())
	share = float64(s.latest.Recent.GetDamaged()) / reports
	return share, share - 2*math.Sqrt(max(share*(1-share), 0)/reports)
}

// owed is how many reports it would have made in some time, at the rate that it had.
func (s station) owed(in time.Duration) float64 {
	return float64(s.latest.Recent.GetReports()) / max(float64(s.latest.Recent.GetSeconds()), 1) * in.Seconds()
}

func (ss stations) gone(alarms Alarms) []Problem {
	var present int
	var gone []string
	for _, s := range ss.all {
		switch {
		case s.connected || s.silence < goneAfter:
			present++
		case s.silence < forgottenAfter && alarms.covers[[2]string{StationDown, s.eui.String()}].Kind == "":
			gone = append(gone, s.eui.String())
		}
	}
	if ss.unsure || len(gone) == 0 || float64(len(gone))/float64(present+len(gone)) < alarms.threshold(stationsGoneKind) {
		return nil
	}
	return []Problem{{Kind: stationsGoneKind,
		What: fmt.Sprintf("%d of the last day's %d stations are not connected.", len(gone), present+len(gone)),
		Risk: AtRisk, Data: stoppedStations, Details: []string{"such as " + strings.Join(gone[:min(len(gone), 4)], ", ")},
		Do: "`reweave stations list` names them all. Check their power, backhaul and credentials, and revoke any that is retired."}}
}

// faults judges each station against the median one, so that neither the weather nor the meters' pauses are blamed on it.
func (ss stations) faults(alarms Alarms) (faults []StationFault) {
	var shares []float64
	var silences []time.Duration
	for _, s := range ss.all {
		if s.connected && s.latest.Recent.GetReports() >= leastJudged {
			share, _ := s.damage()
			shares, silences = append(shares, share), append(silences, s.silence)
		}
	}
	usualShare, usualSilence := median(shares), median(silences)
	downAfter, deafAfter, worseBy := alarms.span(StationDown), max(alarms.span(StationDeaf), ss.usualPause), alarms.threshold(StationDamaging)
	for _, s := range ss.all {
		f := StationFault{Station: s.eui, LastReport: s.lastReport().Truncate(time.Second)}
		share, atLeast := s.damage()
		switch longer := s.silence - usualSilence; {
		case !ss.unsure && !s.connected && s.silence >= downAfter:
			f.Fault, f.What = StationDown, fmt.Sprintf("not connected, and no report for %v", s.silence.Truncate(time.Second))
		case !ss.unsure && s.connected && longer >= deafAfter && s.owed(longer) >= leastJudged:
			f.Fault, f.What = StationDeaf, fmt.Sprintf("connected, but no report for %v", s.silence.Truncate(time.Second))
		case s.connected && s.latest.Recent.GetReports() >= leastJudged && atLeast >= usualShare+worseBy:
			f.Fault, f.What = StationDamaging, fmt.Sprintf("%.0f%% of its copies are damaged, and %.0f%% of the median station's", 100*share, 100*usualShare)
		default:
			continue
		}
		if p := s.latest.Position; p.GetLatitude() != 0 || p.GetLongitude() != 0 { // one with no fix sends zeros
			f.Position = []float64{p.Latitude, p.Longitude}
		}
		f.Acknowledged = alarms.covering(f.Fault, s.eui.String())
		faults = append(faults, f)
	}
	return faults
}

// median takes the lower of two.
func median[T cmp.Ordered](all []T) (middle T) {
	if slices.Sort(all); len(all) > 0 {
		middle = all[(len(all)-1)/2]
	}
	return middle
}

const stoppedStations = "Readings are at risk: a station that still runs keeps its reports, but what only a stopped one would hear is lost."

// stationFaults has, for each fault, what to say of one station and of several, and what a crew should do.
var stationFaults = []struct{ kind, one, many, data, remedy string }{
	{StationDown, "is down", "are down", stoppedStations, "Check its power, backhaul, packet forwarder and credential. Revoke it if it is retired."},
	{StationDeaf, "hears nothing", "hear nothing", "Readings are at risk: what no other station hears is lost.", "Check its antenna, cable and concentrator, and its channel plan."},
	{StationDamaging, "damages its frames", "damage their frames", "Readings are at risk: what no other station hears must be repaired, or is lost.",
		"Check its antenna and cable for water or damage, and look for a transmitter nearby."},
}

// Remedy says what a crew should do at the station.
func (f StationFault) Remedy() string {
	for _, fault := range stationFaults {
		if fault.kind == f.Fault && !f.Widespread {
			return fault.remedy
		}
	}
	return "Many stations have this fault, so look first for a common cause, such as the weather or a backhaul."
}

// addStationFaults raises one problem for each kind, however many stations have it. It needs the other problems.
func (r *Report) addStationFaults(ss stations, alarms Alarms) {
	r.FaultyStations = ss.faults(alarms)
	damaging := len(slices.DeleteFunc(slices.Clone(r.FaultyStations), func(f StationFault) bool { return f.Fault != StationDamaging }))
	widespread := map[string]bool{
		StationDown:     slices.ContainsFunc(r.Problems, func(p Problem) bool { return p.Kind == stationsGoneKind }),
		StationDamaging: damaging >= leastWeather && damaging*weatherShare >= len(ss.all),
	}
	for _, fault := range stationFaults {
		var raised []string
		known := map[Acknowledgement][]string{}
		for i := range r.FaultyStations {
			switch f := &r.FaultyStations[i]; {
			case f.Fault != fault.kind:
			case f.Acknowledged != nil:
				alike := *f.Acknowledged
				alike.Subject = ""
				known[alike] = append(known[alike], f.Station.String()+": "+f.What)
			case widespread[f.Fault]:
				f.Widespread = true
			default:
				raised = append(raised, f.Station.String()+": "+f.What)
			}
		}
		problem := func(named []string) Problem {
			return Problem{Kind: fault.kind, State: Degraded, Traffic: true, Risk: AtRisk, Data: fault.data, Details: firstFew(named),
				What: fmt.Sprintf("%d of %s %s.", len(named), english.Plural(len(ss.all), "station", ""), english.PluralWord(len(named), fault.one, fault.many)),
				Do:   "`reweave worklist` says where to send a crew. For each: " + strings.ToLower(fault.remedy[:1]) + fault.remedy[1:]}
		}
		if len(raised) > 0 {
			r.Problems = append(r.Problems, problem(raised))
		}
		for _, alike := range slices.SortedFunc(maps.Keys(known), func(a, b Acknowledgement) int { return cmp.Or(a.Until.Compare(b.Until), cmp.Compare(a.Note, b.Note)) }) {
			p := problem(known[alike])
			p.Acknowledged = &alike
			r.Acknowledged = append(r.Acknowledged, p)
		}
	}
}
