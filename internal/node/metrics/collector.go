package metrics

import (
	"cmp"

	"github.com/prometheus/client_golang/prometheus"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/ops/health"
)

const secondsAYear = 365.25 * 24 * 3600

// statusCollector exports what the node's status holds.
type statusCollector struct{ node *Node }

// Describe sends nothing, which makes the collector unchecked: describing by
// collecting would ask for the status of a node that is still being built.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(ch chan<- prometheus.Metric) {
	s, led := c.node.led.update(c.node.status)
	out := emitter(ch)
	out.node(s)
	out.pace(health.PaceOf(s))
	out.health(c.node.health.Load())
	out.risk(s)
	out.groups(s)
	out.expected(s)
	out.kept(s, led)
	out.led(led)
}

type emitter chan<- prometheus.Metric

func (e emitter) node(s *api.NodeStatus) {
	ready := 0.0
	if s.Ready {
		ready = 1
	}
	e.gauge("reweave_build_info", "Always 1; the label holds the version.", 1, "version", s.Version)
	const levels = "The newest level of formats that this node reads, and the level that its cluster has taken up."
	e.gauge("reweave_format_level", levels, float64(s.Level), "of", "node")
	e.gauge("reweave_format_level", levels, float64(s.ClusterLevel), "of", "cluster")
	e.gauge("reweave_ready", "1 if every replica on this node is a trusted, caught-up voter.", ready)
	e.gauge("reweave_disk_free_bytes", "Free space on the data directory's disk.", float64(s.DiskFreeBytes))
	e.gauge("reweave_disk_size_bytes", "Size of the data directory's disk.", float64(s.DiskTotalBytes))
	e.gauge("reweave_station_connections", "Stations' open connections.", float64(s.StationConnections))
	e.gauge("reweave_certificate_expiry_timestamp_seconds", "When the node's certificate expires.", float64(s.CertificateExpiresUnix))
	e.counter("reweave_reports_acked_total", "Reports acknowledged to stations.", float64(s.ReportsAcked))
	e.gauge("reweave_second_pass_reach_seconds", "How far back this node's replicas can give reports a second pass.", s.SecondPass.GetReachS())
	e.gauge("reweave_second_passes_owed", "Second passes that are not done, in the shards that this node leads.", float64(s.SecondPass.GetOwed()))
	e.counter("reweave_second_pass_reports_total", "Reports that were searched again.", float64(s.SecondPass.GetReports()))
}

func (e emitter) pace(p *health.Pace) {
	if p == nil {
		return
	}
	for cause, wait := range map[string]float64{"cpu": p.CPUWaitS, "disk": p.DiskWaitS, "link": p.LinkWaitS} {
		slow := 0.0
		if cause == p.Slow {
			slow = 1
		}
		e.gauge("reweave_wait_seconds", "The time that a report has lately lost at this node. The longest is the node's wait.", wait, "cause", cause)
		e.gauge("reweave_slow", "1 while this node leaves work to the others for this cause.", slow, "cause", cause)
	}
	e.gauge("reweave_lead_share_ratio", "The part of its leaders that this node keeps.", p.LeadShare)
	e.gauge("reweave_cores_used", "The cores that this node has used in about the last ten seconds.", p.CoresUsed)
	e.gauge("reweave_cores_available", "The cores that it can use. While it is short of CPU, what it really gets.", p.CoresAvailable)
	e.gauge("reweave_memory_available_bytes", "The memory of its machine or container.", float64(p.MemoryBytes))
}

func (e emitter) health(r *health.Report) {
	for _, c := range r.CrowdedZones {
		e.gauge("reweave_zone_majority_groups", "Groups that the loss of this zone would stop.", float64(c.Groups), "zone", c.Zone)
	}
	e.gauge("reweave_failures_to_spare", "How many more nodes may fail, whichever they are, with every group still serving.", float64(r.Failures))
	e.gauge("reweave_room_with_one_down_ratio", "How many times its present load the cluster could take at least, with any one node down. 0 if none may fail.", r.Room)
	e.gauge("reweave_short_spools", "Stations whose spools hold under eight hours of an outage.", float64(len(r.Spools.Short())))
	e.gauge("reweave_alerts", "Problems that reweave status lists for the whole cluster, as this node last saw it.", float64(len(r.Problems)))
	e.gauge("reweave_nodes_answering", "The nodes whose status this one then got. Where nodes disagree, believe one that got the most.", float64(r.Answering()))
	e.gauge("reweave_acknowledged_problems", "Further problems, which an operator has acknowledged.", float64(len(r.Acknowledged)))
	e.stationFaults(r.FaultyStations)
	counts := map[[2]string]float64{}
	for _, p := range r.Problems {
		counts[[2]string{cmp.Or(p.Kind, "other"), string(p.Risk)}]++
	}
	for labels, count := range counts {
		e.gauge("reweave_problems", "The same by kind, and by whether data is safe, at risk or being lost.", count, "kind", "risk", labels[0], labels[1])
	}
}

func (e emitter) risk(s *api.NodeStatus) {
	for _, r := range []struct {
		check  string
		trials uint64
		wrong  float64
	}{{"tag", s.FailedTagTrials, s.ExpectedWrong}, {"mic", s.FailedMicTrials, health.PlainRisk(s)}} {
		e.counter("reweave_failed_trials_total", "Candidates that failed the tag of lean and strong, or the MIC of plain.",
			float64(r.trials), "check", r.check)
		e.counter("reweave_expected_wrong_deliveries_total", "The sum of 2^-bits over failed trials.", r.wrong, "check", r.check)
		e.gauge("reweave_expected_wrong_deliveries_per_year", "Expected wrong deliveries in a year at this process's mean rate.",
			r.wrong/max(s.UptimeS, 1)*secondsAYear, "check", r.check)
	}
}

func (e emitter) groups(s *api.NodeStatus) {
	var leading, following, leaderless, waiting, sessions, held float64
	lag, kept, stalled := map[string]uint64{}, map[string]uint64{}, map[string]float64{}
	for _, r := range s.Replicas {
		if r.Waiting != "" {
			waiting++
		}
		switch r.Leader {
		case 0:
			leaderless++
		case s.Id:
			leading++
			sessions += float64(r.Totals.GetSessions())
			held += float64(r.Totals.GetHeld())
			for _, c := range r.Consumers {
				owed, keptHere := c.Owed(r.Totals)
				lag[c.Name], kept[c.Name] = lag[c.Name]+owed, kept[c.Name]+keptHere
				stalled[c.Name] = max(stalled[c.Name], r.Trend.GetStalledS()[c.Name])
			}
		default:
			following++
		}
	}
	for role, count := range map[string]float64{"leader": leading, "follower": following, "leaderless": leaderless} {
		e.gauge("reweave_replicas", "Replicas on this node.", count, "role", role)
	}
	e.gauge("reweave_replicas_waiting", "Replicas that wait for something; reweave status says for what.", waiting)
	e.gauge("reweave_sessions", "Meters' sessions in the shards that this node leads.", sessions)
	e.gauge("reweave_held_copies", "Damaged copies that wait for a verdict in the shards that this node leads.", held)
	for name, readings := range lag {
		e.gauge("reweave_consumer_kept_readings", "Readings kept for a consumer in the shards that this node leads.", float64(kept[name]), "consumer", name)
		e.gauge("reweave_consumer_lag_readings", "Readings that a consumer has yet to confirm or settle in the shards that this node leads.",
			float64(readings), "consumer", name)
		e.gauge("reweave_consumer_stalled_seconds", "The longest that readings of one of those shards have waited while it confirmed none.",
			stalled[name], "consumer", name)
	}
}

// expected gives gauges, since a late reading takes a missing one back.
func (e emitter) expected(s *api.NodeStatus) {
	var all api.Tally
	var silent uint64
	for _, r := range s.Replicas {
		if r.Leader == s.Id {
			all.Add(r.Totals.Tally())
			silent += r.Totals.GetSilentMeters()
		}
	}
	missing := float64(all.Lost+all.Unheard) - float64(all.Belated) // below 0 if another node counts them as unheard
	for outcome, readings := range map[string]float64{"heard_clean": float64(all.Delivered - all.Rescued), "rescued": float64(all.Rescued), "missing": missing} {
		e.gauge("reweave_expected_readings", "All readings that were ever expected, in the shards that this node leads.", readings, "outcome", outcome)
	}
	e.gauge("reweave_silent_meters", "Meters that have missed their last two readings, in the shards that this node leads.", float64(silent))
}

func (e emitter) kept(s *api.NodeStatus, c counts) {
	var waiting, expiring, oldest, used float64
	for _, r := range s.Replicas {
		if r.Leader == s.Id {
			waiting += float64(r.Totals.GetKeptWaiting())
			expiring += float64(r.Totals.GetKeptExpiring())
			oldest, used = max(oldest, r.Totals.GetKeptOldestS()), max(used, r.Totals.GetKeptRoomUsed())
		}
	}
	e.gauge("reweave_kept_frames", "Intact frames that wait for their keys or a second frame, in the shards that this node leads.", waiting)
	e.gauge("reweave_kept_expiring_frames", "Those of them that expire within 24 hours.", expiring)
	e.gauge("reweave_kept_oldest_seconds", "How long the oldest of them has waited.", oldest)
	e.gauge("reweave_kept_room_used_ratio", "The most of its room for them that any station has used. At 1 its frames are dropped.", used)
	e.counter("reweave_kept_frames_added_total", "Frames that were kept under this node's lead.", float64(c.keptAdded))
	for outcome, frames := range map[string]uint64{"delivered": c.keptDelivered, "duplicate": c.keptDuplicates, "expired": c.keptExpired, "dropped": c.keptDropped} {
		e.counter("reweave_kept_frames_ended_total", "Frames whose wait ended, or that found no room, under this node's lead.", float64(frames), "outcome", outcome)
	}
}

func (e emitter) led(c counts) {
	const takenBack = "Those of the rescued whose clean copy came after all, and of the lost that were delivered."
	e.counter("reweave_readings_rescued_total", "Readings of which no clean copy came, rebuilt under this node's lead.", float64(c.rescues))
	e.counter("reweave_readings_lost_total", "Readings that gaps in meters' counters showed under this node's lead.", float64(c.losses))
	e.counter("reweave_readings_taken_back_total", takenBack, float64(c.rescuesBack), "was", "rescued")
	e.counter("reweave_readings_taken_back_total", takenBack, float64(c.lossesBack), "was", "lost")
	const readings = "Readings delivered under this node's lead."
	e.counter("reweave_readings_total", readings, float64(c.clean), "outcome", "clean")
	e.counter("reweave_readings_total", readings, float64(c.recovered), "outcome", "recovered")
	e.counter("reweave_verdicts_total", "Reports resolved under this node's lead.", float64(c.verdicts))
	for reason := 1; reason < reasons; reason++ {
		e.counter("reweave_reports_unrecoverable_total", "Reports found unrecoverable under this node's lead.",
			float64(c.unrecoverable[reason]), "reason", label(api.Reason(reason).String(), "REASON_"))
	}
	e.counter("reweave_airtime_seconds_total", "Air time of delivered transmissions.", float64(c.airtimeUs)/1e6)
	e.counter("reweave_airtime_recovered_seconds_total", "Air time of recovered transmissions.", float64(c.recoveredUs)/1e6)
	e.counter("reweave_airtime_as_plain_seconds_total", "Air time of delivered transmissions, had they been plain frames.", float64(c.asPlainUs)/1e6)
	e.counter("reweave_elections_won_total", "Times that this node became a group's leader.", float64(c.elections))
}

func (e emitter) gauge(name, help string, value float64, label ...string) {
	e.emit(prometheus.GaugeValue, name, help, value, label)
}

func (e emitter) counter(name, help string, value float64, label ...string) {
	e.emit(prometheus.CounterValue, name, help, value, label)
}

// emit sends one sample. Label has the names, and then as many values.
func (e emitter) emit(kind prometheus.ValueType, name, help string, value float64, label []string) {
	half := len(label) / 2
	e <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, label[:half], nil), kind, value, label[half:]...)
}
