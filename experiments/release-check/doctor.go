package main

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// doctor plants one violation at a time in a record that has none, and returns those that the check misses.
func doctor(sound *record) map[string][]string {
	missed, planted := map[string][]string{}, 0
	plant := func(kind, where string, change func(*record)) {
		r := sound.clone()
		change(r)
		if planted++; len(check(r).violations[kind]) == 0 {
			missed["missed in a doctored record"] = append(missed["missed in a doctored record"], kind+" in "+where)
		}
	}

	// The victim is a late one of the transmissions that had a single copy, clean and timed.
	c, id := index(sound), len(sound.Reports)-1
	for ; ; id-- {
		x := c.Reports[id]
		if t := c.Sent[x.Of]; !x.Damaged && !x.ViaAgent && len(c.copies[x.Of]) == 1 && len(c.verdicts[id]) == 1 &&
			c.verdicts[id][0].Outcome == api.Outcome_OUTCOME_CLEAN && t.Story == usual && !c.touchedByLoss(x.Of) && t.Profile != frame.Plain {
			break
		}
	}
	t := c.Sent[c.Reports[id].Of]
	v := slices.IndexFunc(c.Verdicts, func(v verdict) bool { return v.Report == id })
	drop := func(r *record, who string, which func(arrival) bool) {
		r.Consumers[who] = consumer{r.Consumers[who].Promise, slices.DeleteFunc(r.Consumers[who].Got, which)}
	}
	isVictim := func(a arrival) bool { return a.Name == t.Name || slices.Equal(a.Standard, t.Standard) }

	for who, x := range sound.Consumers {
		i := slices.IndexFunc(x.Got, isVictim)
		if x.Promise == oneFeed && i < 0 {
			continue // that of a lost cluster
		}
		plant(wrong, who, func(r *record) { a := &r.Consumers[who].Got[i]; a.Payload, a.Standard = t.Payload[1:], t.Standard[1:] })
		plant(lost, who, func(r *record) { drop(r, who, isVictim) })
		if again := x.Got[i]; x.Promise != atLeastOnce {
			again.Replay = false
			plant(repeated, who, func(r *record) { r.Consumers[who] = consumer{x.Promise, append(r.Consumers[who].Got, again)} })
		}
	}
	plant(unanswered, "a report", func(r *record) { r.Reports[id].Acked = 0 })
	plant(untrue, "a verdict", func(r *record) { r.Verdicts[v].Name.Counter++ })
	plant(unresolved, "a verdict", func(r *record) { r.Verdicts = slices.Delete(r.Verdicts, v, v+1) })
	plant(late, "a verdict", func(r *record) { r.Verdicts[v].At = r.Reports[id].Acked + deadline + time.Millisecond })
	plant(early, "a verdict", func(r *record) {
		x := &r.Verdicts[v]
		x.Outcome, x.Reason, x.At = api.Outcome_OUTCOME_UNRECOVERABLE, api.Reason_REASON_TOO_DAMAGED, r.Reports[id].Offered+patience-time.Millisecond
	})
	plant(unerased, "a feed", func(r *record) { r.Erasures[t.Name.Meter] = period{t.At + 2*datingError, t.At + 3*datingError} })
	plant(unrepaired, "the feeds", func(r *record) {
		for _, who := range clusters {
			drop(r, "feed-"+who, func(a arrival) bool { return c.Sent[c.byName[a.Name]].Case == "a late pair" })
		}
	})
	plant(skipped, "the verdicts", func(r *record) { r.Verdicts = slices.Delete(r.Verdicts, v, v+1) })
	at := c.delivered[t.Name].Place
	for kind, digest := range map[string]uint64{diverged: 1, hidden: 0} {
		plant(kind, "a replica", func(r *record) {
			x := &r.Replicas[slices.IndexFunc(r.Replicas, func(x replica) bool { return x.Shard == at.Shard && !x.OfVerdicts })]
			x.Digests = maps.Clone(x.Digests)
			x.Digests[at.Offset] = digest
		})
	}
	for _, x := range sound.Takeovers[:min(1, len(sound.Takeovers))] {
		plant(silent, x.Target, func(r *record) {
			drop(r, x.Target, func(a arrival) bool { return a.At > x.From && a.At <= x.From+x.Limit })
		})
	}
	fmt.Printf("the check was given %d doctored records\n", planted)
	return missed
}
