package admit

import (
	"math"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
)

// A leader's answers are its grant. A node may have in flight to a shard what that shard has lately stored for it in
// headroom times the allowed wait. So all nodes together queue that much of the leader's own pace, however many they
// are, and however quick the other shards. Nothing needs saying on the wire, which a leader that is stuck could not do.
//
// A failover or a burst leaves a queue that drains by itself. So the credit binds only once the wait has been over what
// is allowed for as long again, and until it has been short, with nothing refused, for burstsApart times that.

// Credit is what one node may send to one shard. The zero value is that of a shard which has been prompt.
type Credit[Station comparable] struct {
	leader uint32
	at     time.Duration
	stored int     // since at
	pace   float64 // reports a second
	strain time.Duration
	// taken is about what each station has in flight. It is nil unless the credit binds.
	taken   map[Station]float64
	refused bool // a report, since at
	failing bool // the last answer took nothing
	limit   int
	invited float64 // reports that should be on their way from the stations
}

// Answered notes how many reports of a request the shard has stored.
func (c *Credit[Station]) Answered(stored int) { c.stored, c.failing = c.stored+stored, stored == 0 }

// LedBy takes the node that leads the shard, or 0. A new one has the benefit of the doubt, since the last may have left for being slow.
func (c *Credit[Station]) LedBy(node uint32) {
	if node != 0 && node != c.leader {
		c.leader, c.strain, c.taken, c.refused = node, 0, nil, false
	}
}

// Pulse takes the age of the oldest request that has no answer, and the number of live shards.
func (c *Credit[Station]) Pulse(now, wait time.Duration, d *Decision, shards int) {
	elapsed := min(now-c.at, timing.Paused)
	if elapsed <= 0 {
		return
	}
	c.pace += (float64(c.stored)/(now-c.at).Seconds() - c.pace) * elapsed.Seconds() / queueFor.Seconds()
	c.invited *= math.Exp(-elapsed.Seconds() / invitedCome.Seconds())
	if wait > d.Allowed || c.refused {
		c.strain = min(c.strain+elapsed, queueFor)
	} else {
		c.strain = max(c.strain-elapsed/burstsApart, 0)
	}
	if c.strain == 0 {
		c.taken = nil
	} else if c.strain == queueFor && c.taken == nil {
		c.taken = map[Station]float64{}
	}
	for station, reports := range c.taken {
		if c.taken[station] = reports * (1 - elapsed.Seconds()/d.Allowed.Seconds()); reports < 1 {
			delete(c.taken, station)
		}
	}
	c.limit = max(int(c.pace*d.Granted.Seconds()), lowestLimit/shards)
	c.at, c.stored, c.refused = now, 0, false
}

// Take reports whether a station may send one more report, when the shard has so many in flight.
func (c *Credit[Station]) Take(from Station, inFlight int) bool {
	return c.taken == nil || c.share(from, inFlight)
}

func (c *Credit[Station]) share(from Station, inFlight int) bool {
	if !(Quota[int]{Limit: c.limit, Used: inFlight}).Allows(int(c.taken[from])) {
		c.refused = true
		return false
	}
	c.taken[from]++
	return true
}

// invitedCome is about how long a station takes to answer an invitation: a pulse each way, and its uplink.
const invitedCome = 2 * longestPulse

// Room returns how many of the reports that were refused the node should invite back now. They may fill half of the
// credit, or three quarters while they are live, so that none that is invited is refused. A shard that is failing gets one at a time.
func (c *Credit[Station]) Room(inFlight int, live bool) int {
	if c.failing {
		return max(0, 1-inFlight-int(math.Round(c.invited)))
	}
	part := c.limit / 2
	if live {
		part = c.limit * 3 / 4
	}
	return max(0, part-inFlight-int(c.invited))
}

// Stores reports whether the shard took the last reports that it was sent.
func (c *Credit[Station]) Stores() bool { return !c.failing }

// Invite notes that it has.
func (c *Credit[Station]) Invite(reports int) { c.invited += float64(reports) }

// FullFor estimates how soon the shard will have stored so many reports, if it stores any.
func (c *Credit[Station]) FullFor(reports int) time.Duration {
	if c.failing || c.pace < 1 {
		return 0
	}
	return time.Duration(min(float64(reports)/c.pace, timing.Store.Seconds()) * float64(time.Second))
}
