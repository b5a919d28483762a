package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/pki"
)

// deploy/prometheus/alerts.yml has the same shares.
const (
	// One in troubleShare of the recent reports or readings is a problem, if there are leastCount.
	troubleShare, leastCount = 10, 20
	// One in goneShare of the stations is.
	goneShare = 5
	// A station is gone if it has no connection, and its last report is this old.
	goneAfter, forgottenAfter = 30 * time.Second, 24 * time.Hour
	stalledAfter              = time.Minute
)

// remedies is for the verdicts that a fault in the registry causes.
var remedies = map[api.Reason]string{
	api.Reason_REASON_UNKNOWN_METER: "Check that joins reach Reweave, or import the meters. If the frames are another network's, give the agents --prefix.",
	api.Reason_REASON_BAD_TAG:       "Check those meters' keys and headers.",
	api.Reason_REASON_WRONG_LENGTH:  "Check those meters' lengths.",
	api.Reason_REASON_WRONG_PROFILE: "Check those meters' profiles.",
	api.Reason_REASON_COUNTER_RESET: "Make those meters join again.",
}

// trafficProblems are those of meters, stations and consumers, which sound nodes may well have.
func trafficProblems(status *api.ClusterStatus, now time.Time) []Problem {
	trends := longestTrends(status)
	problems := slices.Concat(stationsGone(status, now), readingsMissed(trends), consumersStalled(trends))
	for i := range problems {
		problems[i].State, problems[i].Traffic = Degraded, true
	}
	return problems
}

// longestTrends has each shard once, as told by the replica that has watched it longest.
func longestTrends(status *api.ClusterStatus) map[uint32]*api.Trend {
	trends := map[uint32]*api.Trend{}
	for _, n := range status.Nodes {
		for _, r := range n.Replicas {
			if r.Trend.GetSeconds() > trends[r.Group].GetSeconds() {
				trends[r.Group] = r.Trend
			}
		}
	}
	return trends
}

func readingsMissed(trends map[uint32]*api.Trend) (problems []Problem) {
	var verdicts, delivered, lost uint64
	var seconds float64
	unrecoverable := map[api.Reason]uint64{}
	for _, t := range trends {
		verdicts, delivered, lost, seconds = verdicts+t.Verdicts, delivered+t.Delivered, lost+t.Lost, max(seconds, t.Seconds)
		for reason, reports := range t.Unrecoverable {
			unrecoverable[api.Reason(reason)] += reports
		}
	}
	note := func(part, whole uint64, things, fate, do string) {
		if part >= leastCount && part*troubleShare >= whole {
			problems = append(problems, Problem{Do: do,
				What: fmt.Sprintf("In the last %v, %d%% of %s (%s) %s.", inSeconds(seconds), 100*part/max(whole, part), things, humanize.Comma(int64(part)), fate)})
		}
	}
	note(lost, lost+delivered, "readings", "were lost", "`reweave report` shows which types and stations lose them. Any that a spool still holds will yet be delivered.")
	for _, reason := range slices.Sorted(maps.Keys(remedies)) {
		note(unrecoverable[reason], verdicts, "reports", "gave no reading: "+ReasonName(reason), remedies[reason]+" `reweave tail --audit` shows the reports.")
	}
	return problems
}

func inSeconds(seconds float64) time.Duration { return time.Duration(seconds) * time.Second }

func consumersStalled(trends map[uint32]*api.Trend) (problems []Problem) {
	stalled := map[string]float64{}
	for _, t := range trends {
		for name, seconds := range t.StalledS {
			stalled[name] = max(stalled[name], seconds)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(stalled)) {
		if wait := inSeconds(stalled[name]); wait >= stalledAfter {
			problems = append(problems, Problem{
				What: fmt.Sprintf("Consumer %s has left readings waiting for %v. They are kept for it, and fill the disks.", name, wait),
				Do:   "Start its forwarder, or mend the forwarder's target. If it is retired, run `reweave consumers remove`."})
		}
	}
	return problems
}

func stationsGone(status *api.ClusterStatus, now time.Time) []Problem {
	lastMs, connected := map[uint64]int64{}, map[uint64]bool{}
	for _, n := range status.Nodes {
		for _, s := range n.Stations {
			lastMs[s.Station], connected[s.Station] = max(lastMs[s.Station], s.LastReportUnixMs), connected[s.Station] || s.Connected
		}
	}
	revoked := map[string]bool{}
	for _, r := range status.Topology.GetRevoked() {
		revoked[r.Identity] = true
	}
	var present int
	var gone []string
	for _, eui := range slices.Sorted(maps.Keys(lastMs)) {
		switch silence := now.Sub(time.UnixMilli(lastMs[eui])); {
		case connected[eui] || silence < goneAfter:
			present++
		case silence < forgottenAfter && !revoked[pki.StationIdentity(eui).String()]:
			gone = append(gone, frame.EUI64(eui).String())
		}
	}
	if len(gone) == 0 || len(gone)*goneShare < present+len(gone) {
		return nil
	}
	return []Problem{{
		What:    fmt.Sprintf("%d of the last day's %d stations are not connected. One that still runs keeps its reports.", len(gone), present+len(gone)),
		Details: []string{"such as " + strings.Join(gone[:min(len(gone), 4)], ", ")},
		Do:      "`reweave stations list` names them all. Check their power, backhaul and credentials, and revoke any that is retired."}}
}
