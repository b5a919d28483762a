package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// summarize prints a run's raw figures, which also show that it had something to check.
func (c *checker) summarize() {
	var slowest time.Duration
	backlog, again := 0, 0
	for i, x := range c.Reports {
		slowest = max(slowest, c.wait(i))
		if v := c.verdicts[i]; len(v) > 0 && v[0].At > x.Offered+deadline+patience {
			backlog++
		} else if len(v) > 0 && v[0].At < c.Restored && v[len(v)-1].At > c.Restored {
			again++
		}
	}
	fmt.Printf("%d transmissions, %d reports, %d as backlog, %d resent after a restore, %d readings, %d meters erased\n",
		len(c.Sent), len(c.Reports), backlog, again, len(c.delivered), len(c.Erasures))
	if len(c.Losses) > 0 {
		givenUp := slices.DeleteFunc(slices.Clone(c.Reports), func(x report) bool { return !x.GivenUp })
		fmt.Printf("%d reports were acknowledged in the losses %v, and are excused\n", len(givenUp), c.Losses)
	}
	fmt.Printf("slowest verdict %.1f s, refusals %v\n", slowest.Seconds(), c.Refusals)

	lines := map[string][]string{}
	add := func(line, format string, args ...any) {
		lines[line] = append(lines[line], fmt.Sprintf(format, args...))
	}
	tried, recovered := c.recovery()
	for what, n := range tried {
		add("recovered with no clean copy", "%s %.0f%% of %.0f", what, 100*recovered[what]/n, n)
	}
	for who, x := range c.Consumers {
		live := len(slices.DeleteFunc(slices.Clone(x.Got), func(a arrival) bool { return a.Replay }))
		add("arrivals+replays", "%s %d+%d", who, live, len(x.Got)-live)
	}
	for _, t := range c.Takeovers {
		add("seconds of silence, "+t.Fault, "%s %.1f", t.Target, c.silence(t).Seconds())
	}
	for _, line := range slices.Sorted(maps.Keys(lines)) {
		slices.Sort(lines[line])
		fmt.Printf("%s: %s\n", line, strings.Join(lines[line], ", "))
	}
}
