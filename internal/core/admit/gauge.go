package admit

import (
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/internal/core/timing"
)

// Reports in flight measure overload, whatever its cause: they pile up when the
// CPU, a disk or a peer cannot keep pace. The limit is what the node has lately
// acknowledged in queueFor, so the wait stays short on a machine of any speed,
// and no report is stored after its station has given up on it. Below capacity
// the wait is shorter than queueFor, and the limit grows by itself.
//
// An acknowledgement takes two round trips between nodes even with no queue, and
// backlog is refused at half the limit. So what a round trip takes beyond nearTrip is
// allowed for tripsAllowed times over, up to the time for which a report is tried.
// A node that is short of CPU sees long round trips too, and a longer queue would lengthen
// them further. So its own lateness is taken off, once for each end of the trip.
//
// A node that has been calm has not shown what it can do. So for the first
// graceFor of a rush its limit is at least rushLimit, unless it was lately full.
//
// A failover or a pause leaves a queue that drains by itself, and a refusal would only
// delay those reports more. So live reports may exceed the limit by half, until the load has
// been over it for peakFor. It must then be under it for peaksApart times as long.
const (
	queueFor      = timing.Queue
	nearTrip      = 50 * time.Millisecond
	tripsAllowed  = 8
	longestPulse  = 60 * time.Millisecond
	rateEvery     = 100 * time.Millisecond
	lowestLimit   = 2_048
	rushLimit     = 32_768
	graceFor      = 300 * time.Millisecond
	fullLasts     = 2 * time.Second
	strainedAfter = 200 * time.Millisecond
	strainLasts   = time.Second
	peakFor       = time.Second
	peaksApart    = 4
	highestLimit  = 262_144
)

// Gauge holds the load and its limit. One goroutine updates it, and any may ask.
type Gauge struct {
	// load is the reports in flight if every shard were like the median one,
	// plus those admitted since. A few stuck shards do not count.
	load     atomic.Int64
	limit    atomic.Int64
	trip     atomic.Int64 // a time.Duration
	strained atomic.Bool
	mayPeak  atomic.Bool
	ration   ration

	rate                   float64
	acked                  uint64
	at                     time.Duration
	earned                 int64 // the limit, by the rate alone
	calmAt, fullUntil      time.Duration
	lightAt, strainedUntil time.Duration
	updatedAt, patience    time.Duration
	late                   time.Duration // how late the last few updates have been
}

// Begin gives a node that starts the limit of one that has been calm.
func (g *Gauge) Begin() { g.limit.Store(rushLimit) }

// Update takes the reports in flight to each shard, which it sorts, and all that were ever acknowledged.
func (g *Gauge) Update(now time.Duration, depths []int, acked uint64) {
	slices.Sort(depths)
	load := int64(depths[(len(depths)-1)/2] * len(depths))
	g.load.Store(load)
	if g.updatedAt > 0 {
		g.late += (max(0, min(now-g.updatedAt, timing.Paused)-longestPulse) - g.late) / 4
	}
	if elapsed := now - g.at; elapsed >= rateEvery {
		// It rises at once and falls over a second, to ride out a failover.
		g.rate = max(float64(acked-g.acked)/elapsed.Seconds(), g.rate*0.9)
		g.acked, g.at = acked, now
		wait := min(queueFor+tripsAllowed*max(0, time.Duration(g.trip.Load())-nearTrip-2*g.late), timing.Store)
		g.earned = int64(min(g.rate*wait.Seconds(), highestLimit))
	}
	if load >= g.limit.Load()*3/4 {
		g.fullUntil = now + fullLasts
	} else if load < lowestLimit/2 && now >= g.fullUntil {
		g.calmAt = now
	}
	least := int64(lowestLimit)
	if now-g.calmAt < graceFor {
		least = rushLimit
	}
	g.limit.Store(max(g.earned, least))
	if load < max(g.earned, lowestLimit)/4 {
		g.lightAt = now
	} else if now-g.lightAt >= strainedAfter || now < g.strainedUntil {
		g.strainedUntil = now + strainLasts
	}
	g.strained.Store(now < g.strainedUntil)
	g.ration.update(now, acked, g.limit.Load())
	g.timePeak(now, load >= g.limit.Load())
}

func (g *Gauge) timePeak(now time.Duration, over bool) {
	elapsed := min(now-g.updatedAt, rateEvery) // a pause of this node is no standing queue
	g.updatedAt = now
	if over {
		g.patience = max(g.patience-elapsed, 0)
	} else {
		g.patience = min(g.patience+elapsed/peaksApart, peakFor)
	}
	if g.patience == 0 || g.patience == peakFor {
		g.mayPeak.Store(g.patience > 0)
	}
}

// Add counts reports that have just been taken.
func (g *Gauge) Add(reports int64) { g.load.Add(reports) }

// SetRoundTrip gives the time to the other nodes and back, when nothing is queued.
func (g *Gauge) SetRoundTrip(trip time.Duration) { g.trip.Store(int64(trip)) }

// Allows reports whether one of some streams, which has own reports in flight, may have more.
// As load rises it refuses backlog, then the streams that have more than an equal part
// of what is left, and at twice the limit all. So the load settles at the limit.
func (g *Gauge) Allows(own, streams int, backlog bool) bool {
	load, limit := g.load.Load(), g.limit.Load()
	if backlog {
		return load < limit/2
	}
	if g.mayPeak.Load() {
		limit += limit / 2
	}
	allowed := Quota[int64]{Limit: 2 * limit, Used: load}.Allows(int64(own * streams))
	if !allowed {
		g.ration.refused.Store(true)
	}
	return allowed
}

// Limit returns the load at which live reports begin to be refused.
func (g *Gauge) Limit() int { return int(g.limit.Load()) }

// Strained reports whether the queue has stood at a quarter of its limit, for longer than a hiccup.
func (g *Gauge) Strained() bool { return g.strained.Load() }

// Busy reports whether the node is close to refusing live reports, or has lately done so.
func (g *Gauge) Busy() bool { return 4*g.load.Load() >= 3*g.limit.Load() || g.ration.binds.Load() }
