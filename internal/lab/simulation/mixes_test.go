package simulation

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/leader"
)

// mix narrows the random runs to one kind of trouble, which they then meet many times as often.
// It changes only what is drawn. The runs are still random, and are checked as all others are.
type mix struct {
	// These name all that may be drawn. An empty list rules nothing out.
	steps, faults, episodes []string
	shape                   func(*cluster)
}

var mixes = map[string]mix{
	"late-keys": {
		steps: []string{"send", "send through a station that is offline", "are imported"},
		shape: func(c *cluster) { c.cohortFrames = slices.Repeat([]int{60}, 12) },
	},
	"newcomers": {
		steps: []string{"send", "are imported"},
		shape: func(c *cluster) { c.cohortFrames, c.usualSync = slices.Repeat([]int{1}, 100), 100*ms },
	},
	"mistakes": {
		steps: []string{"send", "are imported", "are imported with mistakes"},
		shape: func(c *cluster) { c.cohortFrames, c.usualSync = slices.Repeat([]int{120}, 24), 100*ms },
	},
	"removals": {
		steps: []string{"send", "are imported", "are removed"},
		shape: func(c *cluster) { c.cohortFrames, c.usualSync = []int{2400, 2400}, 20*ms },
	},
	"erasures": {
		steps: []string{"send", "are imported", "are erased"},
		shape: func(c *cluster) { c.cohortFrames, c.clocksAgree, c.damaged = slices.Repeat([]int{120}, 12), true, 0.3 },
	},
	"days": {
		steps: []string{"send", "join again"},
		shape: func(c *cluster) {
			c.cohortFrames, c.leaps, c.keepHistory = slices.Repeat([]int{60}, 8), 1, 10_000*time.Hour
		},
	},
	"backlogs": {
		steps: []string{"send through a station that is offline", "join again", "are imported", "are removed", "count again"},
		shape: func(c *cluster) {
			c.cohortFrames, c.leaps, c.keepHistory = slices.Repeat([]int{60}, 8), 1, 10_000*time.Hour
		},
	},
	"snapshots": {
		steps:  []string{"send"},
		faults: []string{"wiped"},
		shape:  func(c *cluster) { c.cohortFrames, c.logSizedFor = []int{2400, 2400}, 128<<10 },
	},
	"gaps": {
		steps: []string{"send", "are unheard for long", "send for days, with radio loss and a station offline", "have their backlog sent", "are imported"},
		shape: func(c *cluster) {
			c.cohortFrames, c.retiring = []int{600, 600, 600}, 600
			c.sweeping = leader.Sweeping{After: 300 * ms, Sweep: 300 * ms, ArchiveAt: 16, Spare: 1}
		},
	},
	"holders": {
		faults: []string{"restarted"},
		shape:  func(c *cluster) { c.newHolders, c.rate, c.logSizedFor, c.compareEvery = 1, 150, 128<<10, 4 },
	},
	"clocks":    {faults: []string{"wrong about the time of day"}, shape: func(c *cluster) { c.keepHistory = time.Hour }},
	"blackouts": {episodes: []string{"the power fails again and again"}},
	"relays":    {episodes: []string{"one node carries all from one majority to the next"}},
}

// chosenMix is nil unless -mix names one.
var chosenMix *mix

func init() {
	flag.Func("mix", fmt.Sprint("narrow the random runs to one of ", slices.Sorted(maps.Keys(mixes))), func(name string) error {
		m, ok := mixes[name]
		if !ok {
			return fmt.Errorf("there is no mix %q", name)
		}
		chosenMix = &m
		steps, faults, episodes = m.choices()
		return nil
	})
}

func (m *mix) choices() ([]step, []fault, []episode) {
	return named(steps, m.steps, func(s step) string { return s.name }),
		named(faults, m.faults, func(f fault) string { return f.name }),
		named(episodes, m.episodes, func(e episode) string { return e.name })
}

func named[T any](all []T, names []string, nameOf func(T) string) []T {
	some := slices.DeleteFunc(slices.Clone(all), func(v T) bool { return names != nil && !slices.Contains(names, nameOf(v)) })
	if len(some) < len(names) {
		panic(fmt.Sprintf("not all of %q exist", names))
	}
	return some
}

// reshape also makes the cluster small and its fleet quiet, so that a run is cheap.
func (m *mix) reshape(c *cluster) {
	if m == nil {
		return
	}
	c.nodes, c.shards, c.splits, c.level, c.leaps = c.size, 1, 0, 0, 0
	c.rate, c.fleetSize, c.damaged, c.noise, c.predictable, c.cohortFrames = 30, 150, 0.05, 0, false, nil
	if m.shape != nil {
		m.shape(c)
	}
}
