package simulation

import (
	"math"
	"time"

	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/leader"
)

func (c *cluster) chance(p float64) bool { return c.Float64() < p }

func (c *cluster) upTo(d time.Duration) time.Duration { return time.Duration(c.Int64N(int64(d) + 1)) }

// spell returns a duration of up to limit, with short ones as likely as long.
func (c *cluster) spell(limit time.Duration) time.Duration { return c.upTo(limit >> c.IntN(6)) }

// about returns a number from least to most, with each order of magnitude as likely as another.
func (c *cluster) about(least, most int) int {
	return min(most, int(float64(least)*math.Pow(float64(most+1)/float64(least), c.Float64())))
}

func pick[T any](c *cluster, choices ...T) T { return choices[c.IntN(len(choices))] }

// drawFrom returns a source of choices with a taste of its own: it never makes some, and makes others very
// often. A run with a little of everything seldom does one thing often enough to reach a limit.
func drawFrom[T any](c *cluster, choices []T, usualWeight func(T) float64) func() T {
	var sums []float64
	sum := 0.0
	for i, choice := range choices {
		taste := pick(c, 0, 1, 1, 1, 4.0)
		if i == 0 {
			taste = max(taste, 1)
		}
		sum += taste * usualWeight(choice)
		sums = append(sums, sum)
	}
	return func() T {
		i := 0
		for at := c.Float64() * sum; sums[i] <= at; {
			i++
		}
		return choices[i]
	}
}

// sometimes shrinks a limit in a share of the runs, and leaves it as it is in the others.
func sometimes[T any](c *cluster, share float64, limit *T, small T) {
	if c.chance(share) {
		*limit = small
	}
}

// shrinkShards makes full tables common. Nearly all runs have few digests, which are most of what a checkpoint would cost.
func (c *cluster) shrinkShards() {
	l := &c.limits
	sometimes(c, 0.95, &l.Digests, c.about(64, 16<<10))
	sometimes(c, 0.99, &l.FarWraps, 128) // which covers mostCounters, at a thirtieth of the cost
	sometimes(c, 0.7, &l.LatestDigests, c.about(1, 256))
	if c.chance(0.15) {
		l.UsualGaps = c.about(1, 32)
		l.MostGaps = l.UsualGaps * c.about(1, 8)
	}
	sometimes(c, 0.1, &l.GapsOfOneSession, c.about(1, 8))
	sometimes(c, 0.7, &l.StretchFrames, c.about(4, 512))
	sometimes(c, 0.4, &l.MostGathered, c.about(64, 2048))
	sometimes(c, 0.3, &l.MostResolved, c.about(32, 512))
	sometimes(c, 0.3, &l.MostFarFrames, c.about(16, 512))
	sometimes(c, 0.4, &l.EntryBytes, c.about(1<<10, 32<<10))
}

// vary draws a random run's traffic and limits, and returns how long it runs before the first fault.
func (c *cluster) vary() (warmUp time.Duration) {
	c.datesEach = true
	c.rate, c.damaged, c.noise = float64(c.about(15, 80)), pick(c, 0.05, 0.2, 0.2, 0.5), pick(c, 0, 0, 0.25)
	if c.nodes <= 4 && c.chance(0.1) { // so that the feeds turn over
		c.rate = 250 * float64(c.shards)
	}
	sometimes(c, *splitShare, &c.splits, pick(c, 1, 2, 3, 4))
	c.fleetSize, c.diskBytes = int(c.rate)*c.about(3, 10), int64(c.shards+3*c.splits)*16<<20
	for i := c.IntN(5); i > 0 && !c.lodgers; i-- {
		c.cohortFrames = append(c.cohortFrames, c.about(60, 2400))
	}
	sometimes(c, 0.4, &c.otherLen, pick(c, 4, 11, 31, 39, 49, 96, 160)) // at 31 and 49 bytes, a frame has the size of another profile's at 40
	c.echoes = pick(c, 0, 0.1, 0.4)
	c.predictable, c.compareEvery = c.chance(0.1), 16
	sometimes(c, 0.2, &c.answers, c.randomBytes(pick(c, 3, 12, 15)))
	sometimes(c, 0.1, &c.scar, pick(c, make([]byte, 12), c.randomBytes(12)))
	c.nextFault = drawFrom(c, faults, func(fault) float64 { return 1 })

	// A cluster may start at the level that the last release leaves it at.
	if c.Float64() < 0.5 {
		c.level = levels.Previous
	}
	// With so short a log, checkpoints come every few seconds, and a replica that has been away needs a snapshot.
	sometimes(c, 0.7, &c.logSizedFor, 128<<10<<c.IntN(4))
	sometimes(c, 0.5, &c.recentBytes, c.shards*c.about(4<<10, 256<<10))
	c.waitingBytes = c.about(256<<10, 4<<20)
	sometimes(c, 0.1, &c.keptBytes, uint64(c.about(8<<10, 256<<10)))
	c.shrinkShards()
	if !c.lodgers && c.chance(0.6) { // ended sessions' rows are freed at once, or after a leap
		c.sweeping = leader.Sweeping{After: pick(c, 300*ms, 0, 0), Sweep: 300 * ms, ArchiveAt: uint32(c.about(1, 64)), Spare: c.about(1, 16)}
		sometimes(c, 0.7, &c.retiring, c.about(30, 600))
	}
	// A history that is kept whole is read again at the end, so most runs with leaps keep it.
	c.leaps, c.keepHistory = pick(c, 0, 0.3, 0.7), 10_000*time.Hour
	if c.leaps == 0 || c.chance(0.15) {
		c.keepHistory = pick(c, 3*time.Second+c.spell(20*time.Second), 5*time.Second, time.Hour)
	}
	chosenMix.reshape(c)
	return c.upTo(8 * time.Second)
}
