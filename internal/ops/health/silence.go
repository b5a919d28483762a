package health

import (
	"fmt"
	"time"

	"fernmoor.example/reweave/api"
)

const (
	// A station is gone if it has no connection, and its last report is this old.
	goneAfter, forgottenAfter = 30 * time.Second, 24 * time.Hour
)

// An outage is a time in which no node ran, so that no station can be blamed for its silence.
type outage struct{ fromMs, toMs int64 }

// lastOutage ignores a short one, which may only be the age of a node's last record before a crash.
func lastOutage(status *api.ClusterStatus, now time.Time) outage {
	o := outage{toMs: now.UnixMilli()}
	for _, n := range status.Nodes {
		if n.Error == "" {
			o.fromMs, o.toMs = max(o.fromMs, n.StoppedUnixMs), min(o.toMs, now.UnixMilli()-int64(n.UptimeS*1000))
		}
	}
	if o.fromMs == 0 || o.toMs-o.fromMs < goneAfter.Milliseconds() {
		return outage{}
	}
	return o
}

// since returns how much of the outage came after a time.
func (o outage) since(unixMs int64) time.Duration {
	return time.Duration(max(o.toMs-max(o.fromMs, unixMs), 0)) * time.Millisecond
}

func lastReportMs(status *api.ClusterStatus) (lastMs int64) {
	for _, n := range status.Nodes {
		for _, s := range n.Stations {
			lastMs = max(lastMs, s.LastReportUnixMs)
		}
	}
	return lastMs
}

// meanRate is in reports a second, up to the last one.
func meanRate(r *api.ReportsSince, lastMs int64) float64 {
	return float64(r.GetReports()) / max(float64(lastMs-r.GetSinceUnixMs())/1000, 1)
}

// ClusterReports returns what each node should remember of the cluster's traffic, given a status with detail, since a node's
// own count goes with its disk. The nodes' sum and their memories are all lower bounds, so that with the highest rate stands.
func ClusterReports(status *api.ClusterStatus, now time.Time) *api.ReportsSince {
	lastMs := lastReportMs(status)
	if lastMs == 0 {
		return nil
	}
	var reports uint64
	var seconds float64
	for _, n := range status.Nodes {
		own, within := reportsOf(n, now.Sub(time.UnixMilli(lastMs)))
		reports, seconds = reports+own, max(seconds, within)
	}
	weight := forgottenAfter.Seconds() / max(seconds, forgottenAfter.Seconds()) // so that it fades within days
	best := &api.ReportsSince{Reports: uint64(float64(reports) * weight), SinceUnixMs: lastMs - int64(seconds*weight*1000)}
	for _, n := range status.Nodes {
		if meanRate(n.ClusterReports, lastMs) > meanRate(best, lastMs) {
			best = n.ClusterReports
		}
	}
	return best
}

// reportsOf returns how many reports a node took before a silence, and in how long.
func reportsOf(n *api.NodeStatus, silence time.Duration) (reports uint64, seconds float64) {
	reports = n.EarlierReports
	for _, s := range n.Stations {
		reports += s.Reports
	}
	return reports, n.EarlierS + max(n.UptimeS-silence.Seconds(), 0)
}

// stationsSilent tells of a network that has stopped reporting, connected or not. The mean rate only spares
// a network that is always quiet. Any burst skews it, so it says nothing of what is missing: only meters' intervals do.
func stationsSilent(status *api.ClusterStatus, now time.Time) []Problem {
	const leastDue = 100
	lastMs := lastReportMs(status)
	silence := (now.Sub(time.UnixMilli(lastMs)) - lastOutage(status, now).since(lastMs)).Truncate(time.Second)
	var due, usualPause float64
	for _, n := range status.Nodes {
		if n.Slow != nil {
			return nil // it may be taking reports
		}
		usualPause = max(usualPause, n.SilenceAfterS)
		reports, seconds := reportsOf(n, silence)
		due += float64(reports) / max(seconds, 1) * silence.Seconds()
	}
	due = max(due, meanRate(ClusterReports(status, now), lastMs)*silence.Seconds())
	if lastMs == 0 || silence < goneAfter || silence.Seconds() < usualPause || due < leastDue {
		return nil
	}
	return []Problem{{Kind: silenceKind, What: fmt.Sprintf("No station has reported for %v.", silence),
		Risk: Losing, Data: "Whatever meters send meanwhile is lost, unless the stations still listen and keep their reports.",
		Do: "Check the stations' agents, packet forwarders and backhaul. If your meters all pause for this long, give the nodes a longer `--silence-after`."}}
}
