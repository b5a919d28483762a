package simulation

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"fernmoor.example/reweave/api"
)

// counts shows which states runs have reached.
type counts struct {
	readings, recovered int
	simulated           time.Duration
	// seen counts each kind of event: faults, steps, verdicts, refusals, and every message that a node logs.
	// runs counts the runs that had it.
	seen, runs map[string]int
}

func (c *counts) see(event string) { c.seen[event]++ }

func (c *counts) add(one counts) {
	c.readings, c.recovered, c.simulated = c.readings+one.readings, c.recovered+one.recovered, c.simulated+one.simulated
	if c.seen == nil {
		c.seen, c.runs = map[string]int{}, map[string]int{}
	}
	for event, n := range one.seen {
		c.seen[event] += n
		c.runs[event]++
	}
}

// times counts the events whose names have some text.
func (c *counts) times(text string) (n int) {
	for event, count := range c.seen {
		if strings.Contains(event, text) {
			n += count
		}
	}
	return n
}

func (c counts) String() string {
	return fmt.Sprintf("%d readings, %d recovered, in %v", c.readings, c.recovered, c.simulated.Round(time.Second))
}

// table lists the events, the rarest first.
func (c *counts) table() string {
	events := slices.Sorted(maps.Keys(c.seen))
	slices.SortStableFunc(events, func(a, b string) int { return c.runs[a] - c.runs[b] })
	var b strings.Builder
	for _, event := range events {
		fmt.Fprintf(&b, "\n%7d runs %10d times  %s", c.runs[event], c.seen[event], event)
	}
	return b.String()
}

// unseen returns those of some events that no run had.
func (c *counts) unseen(events ...string) []string {
	return slices.DeleteFunc(events, func(event string) bool { return c.times(event) > 0 })
}

// These are parts of what nodes log.
const (
	snapshotInstalled = "installed a snapshot"
	damageMended      = "has been mended"
	replicaDropped    = "dropped a replica"
)

const (
	stationMoved   = "station: is asked to move"
	verdictAgedOut = "verdict: ages out unread"
	verdictErased  = "verdict: is erased unread"
	readingErased  = "reading: is erased unread"
	spanInDoubt    = "subscription: has a span in doubt"
)

func refused(reason api.RefusalReason) string { return "refusal: " + reason.String() }

func unrecoverable(reason api.Reason) string { return "verdict: " + reason.String() }

// everyOutcome lists each reason that the API has for a refusal or a verdict, so that a new one is missed at once.
func everyOutcome() (events []string) {
	for _, reason := range slices.Sorted(maps.Keys(api.RefusalReason_name))[1:] {
		events = append(events, refused(api.RefusalReason(reason)))
	}
	for _, reason := range slices.Sorted(maps.Keys(api.Reason_name))[1:] {
		events = append(events, unrecoverable(api.Reason(reason)))
	}
	return events
}
