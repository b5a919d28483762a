package intake

import (
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/fitness"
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
//
// A node that has been calm has not shown what it can do. So for the first
// graceFor of a rush its limit is at least rushLimit, unless it was lately full.
const (
	queueFor      = 500 * time.Millisecond
	nearTrip      = 50 * time.Millisecond
	tripsAllowed  = 8
	rateEvery     = 100 * time.Millisecond
	lowestLimit   = 2_048
	rushLimit     = 32_768
	graceFor      = 300 * time.Millisecond
	fullLasts     = 2 * time.Second
	strainedAfter = 200 * time.Millisecond
	strainLasts   = time.Second
	highestLimit  = 262_144
)

// gauge holds the load and its limit. Gather updates it.
type gauge struct {
	// load is the reports in flight if every shard were like the median one,
	// plus those admitted since. A few stuck shards do not count.
	load     atomic.Int64
	limit    atomic.Int64
	trip     atomic.Int64 // a time.Duration
	strained atomic.Bool

	depths                 []int // by shard
	rate                   float64
	acked                  uint64
	at                     time.Duration
	earned                 int64 // the limit, by the rate alone
	calmAt, fullUntil      time.Duration
	lightAt, strainedUntil time.Duration
}

func (g *gauge) update(now time.Duration, acked uint64) {
	slices.Sort(g.depths)
	load := int64(g.depths[(len(g.depths)-1)/2] * len(g.depths))
	g.load.Store(load)
	if elapsed := now - g.at; elapsed >= rateEvery {
		// It rises at once and falls over a second, to ride out a failover.
		g.rate = max(float64(acked-g.acked)/elapsed.Seconds(), g.rate*0.9)
		g.acked, g.at = acked, now
		wait := min(queueFor+tripsAllowed*max(0, time.Duration(g.trip.Load())-nearTrip), timing.Store)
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
}

// SetRoundTrip gives the time to the other nodes and back, when nothing is queued.
func (in *Intake) SetRoundTrip(trip time.Duration) { in.gauge.trip.Store(int64(trip)) }

// pressure returns why the node takes nothing from a stream that has `ahead`
// reports in flight already, if it does not. As load rises, it refuses backlog,
// then stations that have more than an equal share, and then all.
func (in *Intake) pressure(ahead int, backlog bool) api.RefusalReason {
	switch load, limit := in.gauge.load.Load(), in.gauge.limit.Load(); {
	case fitness.Door(in.door.Load()) == fitness.Shut:
		return api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE
	case backlog && load >= limit/2, load >= limit && int64(ahead*in.Streams()) > limit, load >= 2*limit:
		return api.RefusalReason_REFUSAL_REASON_OVERLOADED
	}
	return taken
}

// Strained reports whether the queue has stood at a quarter of its limit, for longer than a hiccup.
func (in *Intake) Strained() bool { return in.gauge.strained.Load() }

// Busy reports whether the node is close to refusing live reports.
func (in *Intake) Busy() bool { return 4*in.gauge.load.Load() >= 3*in.gauge.limit.Load() }

// shardLimit bounds what waits for one shard: at least a failover's worth.
func (in *Intake) shardLimit() int {
	return max(2*api.MaxBatchReports, 4*int(in.gauge.limit.Load())/len(in.outboxes))
}
