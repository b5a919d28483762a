package simulation

import (
	"sort"
	"time"

	"fernmoor.example/reweave/internal/node/hosted"
)

// ages says when a shard's verdicts were written, on its own clock.
type ages struct {
	writes []write
	// ahead is the most that the clock has been ahead of the calendar.
	ahead time.Duration
	// clock is that of its latest entry.
	clock time.Duration
}

// write is the verdicts of one entry. They end at an offset, and at a position, which does not jump after an accepted loss.
type write struct {
	end, position, count uint64
	clock                time.Duration
}

func (c *cluster) noteAges(in hosted.Inspection) {
	now := write{end: in.Replica.Verdicts.Numbered().End(), position: in.Replica.Verdicts.End(), clock: in.State.Clock()}
	a := c.replicas.ages[in.Shard]
	if a == nil {
		a = &ages{writes: []write{{}}, ahead: now.clock - c.calendar()}
		c.replicas.ages[in.Shard] = a
	}
	a.ahead, a.clock = max(a.ahead, now.clock-c.calendar()), now.clock
	c.replicas.behind = max(c.replicas.behind, c.calendar()-now.clock)
	if last := a.writes[len(a.writes)-1]; last.end < now.end {
		now.count = now.position - min(now.position, last.position)
		a.writes = append(a.writes, now)
	}
}

// slowestClock returns a time that every live shard has seen. One leap may follow another with no entry between them.
func (c *cluster) slowestClock() time.Duration {
	slowest := c.calendar()
	for _, shard := range c.shardMap().Live() {
		if a := c.replicas.ages[shard]; a != nil {
			slowest = min(slowest, a.clock)
		}
	}
	return slowest
}

// agedOut returns the write of a verdict, if some replica could rightly find that older than the history that it keeps.
func (c *cluster) agedOut(shard uint32, offset uint64) (_ write, ok bool) {
	a := c.replicas.ages[int(shard)]
	i := sort.Search(len(a.writes), func(i int) bool { return a.writes[i].end > offset })
	if i == len(a.writes) {
		return write{}, false
	}
	return a.writes[i], c.calendar()+a.ahead-a.writes[i].clock >= c.keepHistory
}
