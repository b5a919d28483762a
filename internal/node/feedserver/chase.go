package feedserver

import (
	"sync"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
)

// A busy node's spare time may be less than a feed's growth takes to read. A consumer that came back far behind would then
// lose ground for as long as that lasts. So the streams that are behind in a feed may together read chaseFactor times
// what it gains, without spare time. However many they are, that costs what two live consumers do.
// The one that is nearest to the end goes first, since it needs none once it is there. The others get what it leaves.
const chaseFactor, mostChased = 2, 2 * farBehind

// chases has one for each feed that a stream has been behind in. The zero value is ready.
type chases struct {
	mu     sync.Mutex
	byFeed map[feedName]chase
}

type feedName struct {
	shard    int
	verdicts bool
}

type chase struct {
	seenAt time.Duration
	end    uint64
	saved  int64  // records, which a batch may overdraw
	front  uint64 // the offset that the last batch to use any began at
}

func (f *follower) feedName() feedName { return feedName{f.number, f.feed == f.Verdicts} }

// allow reports whether a stream at an offset may read a batch, for which it must then pay.
func (cs *chases) allow(now time.Duration, name feedName, offset, end uint64) bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c, known := cs.byFeed[name]
	if !known || now-c.seenAt > timing.Deadline {
		c = chase{end: end}
	}
	c.saved = min(c.saved+chaseFactor*int64(min(end-min(end, c.end), mostChased)), mostChased)
	c.seenAt, c.end = now, max(c.end, end)
	allowed := c.saved > mostChased/2 || c.saved > 0 && offset >= c.front
	if allowed {
		c.front = offset
	}
	if cs.byFeed == nil {
		cs.byFeed = map[feedName]chase{}
	}
	cs.byFeed[name] = c
	return allowed
}

// pay takes the records that a batch has passed. Those that an index skips, or a fork, cost next to nothing.
func (cs *chases) pay(name feedName, records uint64) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c := cs.byFeed[name]
	c.saved -= int64(min(records, farBehind))
	cs.byFeed[name] = c
}
