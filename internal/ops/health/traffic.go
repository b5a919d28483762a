package health

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"fernmoor.example/reweave/api"
)

const (
	// A share of the recent reports or readings is a problem only if there are leastCount.
	leastCount = 20
	// This many from registered meters are one however large the fleet: one a second, over a whole trend.
	manyCount = 600
	// leastTrend lets the stations begin their backlogs before a share of lost readings is believed.
	leastTrend = 3 * time.Second
)

// remedies is for the verdicts that a fault in the registry causes.
var remedies = map[api.Reason]string{
	api.Reason_REASON_UNKNOWN_METER:   "Check that joins reach Reweave, or import the meters. If the frames are another network's, give the agents --prefix.",
	api.Reason_REASON_BAD_TAG:         "Check those meters' keys and headers.",
	api.Reason_REASON_WRONG_LENGTH:    "Check those meters' lengths.",
	api.Reason_REASON_WRONG_PROFILE:   "Check those meters' profiles.",
	api.Reason_REASON_KEY_IN_DOUBT:    "Import those meters with the keys that they use.",
	api.Reason_REASON_COUNTER_RESET:   "Make those meters join again.",
	api.Reason_REASON_COUNTER_TOO_OLD: "Check whether those meters have restarted or were handed over with too high a counter, and how old the stations' backlogs are.",
	api.Reason_REASON_UNCONFIRMED:     "Check those meters' keys and counters. If only a counter has jumped, the meter's next frame settles it.",
}

// trafficProblems are those of meters, stations and consumers, which sound nodes may well have.
func trafficProblems(status *api.ClusterStatus, r Report, stations stations, alarms Alarms, now time.Time) []Problem {
	trends, troubled := longestTrends(status), r.TroubledMeters
	late := backlogOf(status, r.SecondPass, now)
	problems := slices.Concat(stationsSilent(status, now), stations.gone(alarms), metersSilent(r.Totals, late, alarms), readingsMissed(trends, late, alarms),
		metersTroubled(troubled), payloadsGarbled(status), consumersStalled(trends, alarms.span(consumerStalled)))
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

func readingsMissed(trends map[uint32]*api.Trend, late backlog, alarms Alarms) (problems []Problem) {
	var verdicts, delivered, lost uint64
	var seconds float64
	unrecoverable := map[api.Reason]uint64{}
	for _, t := range trends {
		verdicts, delivered, lost, seconds = verdicts+t.Verdicts, delivered+t.Delivered, lost+t.Lost, max(seconds, t.Seconds)
		for reason, reports := range t.Unrecoverable {
			unrecoverable[api.Reason(reason)] += reports
		}
	}
	tell := func(part, whole uint64, things, fate string) string {
		share := humanize.FtoaWithDigits(100*float64(part)/float64(max(whole, part)), 2)
		return fmt.Sprintf("In the last %v, %s%% of %s (%s) %s.", inSeconds(seconds), share, things, count(part), fate)
	}
	damaged := unrecoverable[api.Reason_REASON_TOO_DAMAGED] + unrecoverable[api.Reason_REASON_NOISE]
	many := func(readings uint64) bool { return large(readings, lost+delivered, alarms.threshold(readingsLost)) }
	switch {
	case !many(lost) || inSeconds(seconds) < leastTrend:
	case late.widespread || late.stations > 0 && !many(lost-min(lost, late.spooled)):
		problems = append(problems, Problem{Kind: "backlog",
			What: fmt.Sprintf("A backlog is catching up, from %s. %s", english.Plural(late.stations, "station", ""), tell(lost, lost+delivered, "readings", "have yet to come")),
			Risk: Safe, Data: "No loss is known yet: stations send their newest reports first, and then what they have kept.",
			Do: "Wait. Whatever is missing once the stations have caught up is lost."})
	case late.inRepair && !many(lost-min(lost, damaged)): // a damaged copy gives one reading at most
		problems = append(problems, Problem{Kind: "backlog", What: "A backlog is being repaired. " + tell(lost, lost+delivered, "readings", "have yet to come"),
			Risk: AtRisk, Data: "No loss is known yet: a second pass has still to search the backlog's damaged copies.",
			Do: "Wait. Whatever is missing once no second pass is owed is lost."})
	default:
		problems = append(problems, Problem{Kind: readingsLost, What: tell(lost, lost+delivered, "readings", "were lost"),
			Risk: Losing, Data: "Readings are being lost, but for any that a station's spool still holds.",
			Do: "`reweave report` shows which types and stations lose them."})
	}
	for _, reason := range slices.Sorted(maps.Keys(remedies)) {
		reports := unrecoverable[reason]
		if large(reports, verdicts, alarms.threshold(ReasonName(reason))) || reason != api.Reason_REASON_UNKNOWN_METER && reports >= manyCount {
			p := Problem{Kind: ReasonName(reason), What: tell(reports, verdicts, "reports", "gave no reading: "+ReasonName(reason)),
				Risk: AtRisk, Data: "Readings are at risk: none of these has been delivered yet. An intact frame waits for the right registration for up to 72 hours, and is then lost.",
				Do: remedies[reason] + " `reweave tail --audit` shows the reports."}
			if reason == api.Reason_REASON_COUNTER_RESET || reason == api.Reason_REASON_COUNTER_TOO_OLD {
				p.Risk, p.Data = Losing, "Those meters' readings are being lost."
			}
			problems = append(problems, p)
		}
	}
	return problems
}

func large(part, whole uint64, share float64) bool {
	return part >= leastCount && float64(part)/float64(max(whole, 1)) >= share
}

func metersSilent(t Totals, late backlog, alarms Alarms) []Problem {
	if !large(t.Silent, t.Scheduled, alarms.threshold(metersSilentKind)) {
		return nil
	}
	risk := Losing
	if late.widespread || late.inRepair {
		risk = AtRisk
	}
	return []Problem{{Kind: metersSilentKind,
		What: fmt.Sprintf("%s of the %s meters with an interval have missed their last two readings.", count(t.Silent), count(t.Scheduled)),
		Risk: risk, Data: "Readings are missing, unless stations still keep them or they wait for their meters' keys.",
		Do: "`reweave worklist` gives the likely causes, and `reweave meters export --silent` lists them all."}}
}

func inSeconds(seconds float64) time.Duration { return time.Duration(seconds) * time.Second }

func consumersStalled(trends map[uint32]*api.Trend, stalledAfter time.Duration) (problems []Problem) {
	stalled := map[string]float64{}
	for _, t := range trends {
		for name, seconds := range t.StalledS {
			stalled[name] = max(stalled[name], seconds)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(stalled)) {
		if wait := inSeconds(stalled[name]); wait >= stalledAfter {
			problems = append(problems, Problem{Kind: consumerStalled, subject: name,
				What: fmt.Sprintf("Consumer %s has left readings waiting for %v.", name, wait),
				Risk: Safe, Data: "No data is lost: they are kept for it, and fill the disks.",
				Do: "Start its forwarder, or mend the forwarder's target. If it is retired, run `reweave consumers remove`."})
		}
	}
	return problems
}
