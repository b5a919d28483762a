package health

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// TroubledMeter is a meter whose frames give no readings, though its network key verifies them.
type TroubledMeter struct {
	DevEUI string    `json:"dev_eui"`
	Reason string    `json:"reason"`
	Frames uint64    `json:"frames"`
	Last   time.Time `json:"last_heard"`
}

func (m TroubledMeter) String() string {
	return fmt.Sprintf("%s: %s, the last at %s", m.DevEUI, english.Plural(int(m.Frames), "frame", ""), m.Last.Format(time.RFC3339))
}

// troubles has what to say of the meters that are named for each reason. What has a place for their number.
var troubles = map[api.Reason]struct {
	// leastFrames make a meter worth naming.
	leastFrames uint64
	Problem
}{
	api.Reason_REASON_KEY_IN_DOUBT: {1, Problem{
		What: "The keys of %s are in doubt, so the frames give no readings.",
		Risk: AtRisk, Data: "Each intact frame waits for the right keys for up to 72 hours, and is then lost.",
		Do: "Import those meters again, with the keys that they use. If only an AppSKey has changed, add --old-key-wrong, or --old-key-until and the time of that change. Conformant meters also need the right --fleet-key on every node.",
	}},
	api.Reason_REASON_COUNTER_RESET: {1, Problem{
		What: "The counters of %s have begun again under the same keys.",
		Risk: Losing, Data: "Each reading whose counter was used before is lost.",
		Do: "Make those meters join again.",
	}},
	api.Reason_REASON_COUNTER_USED: {3, Problem{
		What: "The latest frames of %s have counters that were delivered long ago.",
		Risk: AtRisk, Data: closedCounters, Do: closedCountersRemedy,
	}},
	api.Reason_REASON_COUNTER_TOO_OLD: {3, Problem{
		What: "The latest frames of %s have counters that are closed, as by a handover.",
		Risk: AtRisk, Data: closedCounters, Do: closedCountersRemedy,
	}},
}

const (
	closedCounters       = "If those are new readings, as after a meter's restart, they are lost. They may instead be old frames to which a station gives the present time."
	closedCountersRemedy = "Check those stations' clocks. Make a meter join again if it stays on this list."
)

func troubledMeters(status *api.ClusterStatus) (named []TroubledMeter) {
	type key struct {
		eui    uint64
		reason api.Reason
	}
	all := map[key]*api.TroubledMeter{} // two nodes may name a meter while its shard changes leader
	for _, n := range status.Nodes {
		for _, m := range n.TroubledMeters {
			if k := (key{m.DevEui, m.Reason}); m.Frames >= troubles[m.Reason].leastFrames && m.Frames > all[k].GetFrames() {
				all[k] = m
			}
		}
	}
	for _, m := range api.MostTroubled(slices.Collect(maps.Values(all))) {
		named = append(named, TroubledMeter{frame.EUI64(m.DevEui).String(), ReasonName(m.Reason), m.Frames, time.UnixMilli(m.LastUnixMs).UTC()})
	}
	return named
}

func metersTroubled(named []TroubledMeter) (problems []Problem) {
	for _, reason := range slices.Sorted(maps.Keys(troubles)) {
		meters := slices.DeleteFunc(slices.Clone(named), func(m TroubledMeter) bool { return m.Reason != ReasonName(reason) })
		if len(meters) == 0 {
			continue
		}
		many := english.Plural(len(meters), "meter", "")
		if len(meters) == api.TroubledListed {
			many = "at least " + many
		}
		p := troubles[reason].Problem
		p.Kind, p.subject, p.What, p.Details = "troubled_meters", ReasonName(reason), fmt.Sprintf(p.What, many), firstFew(meters)
		problems = append(problems, p)
	}
	return problems
}
