package fitness

import (
	"time"

	"fernmoor.example/reweave/internal/core/timing"
)

// A disk is slow once its syncs have taken over slowSync, and slowFactor times a
// peer's, for slowAfter. A busy node's syncs also wait for a core, and its leaders
// would only overload its peers, so it must be slower still,
// unless it was slow already: then it may well be the cause.
const (
	slowSync, busySlowSync = timing.DiskSlow, timing.DiskSlowIfBusy
	slowFactor             = 8
	waitsInSync            = 4 // for a core
	slowAfter              = 2 * time.Second
	slowRemembered         = 10 * time.Second
)

// Disk is the state of the one that holds the node's log.
type Disk struct {
	Full, Failing bool
	// Fsync is a recent average, and Unsynced the age of the oldest write that waits.
	Fsync, Unsynced time.Duration
}

func (d Disk) latency() time.Duration { return min(max(d.Fsync, d.Unsynced/4), time.Hour) }

// slowness judges whether the disk has lately been failing, or far slower than a peer's.
// A leader's disk is in the way of every acknowledgement, and a follower's only if it is the quicker one.
type slowness struct {
	lagging time.Duration // for how long it has looked slow, without a break
	left    time.Duration // for how long it still counts as slow
	held    time.Duration // the process's longest recent wait for a core
}

func (s *slowness) judge(o *Observations, passed time.Duration) (slow bool) {
	mine, slower := o.Disk.latency(), false
	for _, peer := range o.Alive {
		slower = slower || mine > slowSync && mine.Microseconds()/slowFactor > int64(peer.FsyncUs)
	}
	s.lagging += passed
	s.held = max(min(o.Held, busySlowSync/waitsInSync), s.held-s.held/16)
	busy := o.Busy || mine < waitsInSync*s.held // its own stations may be few, and its followers' work too much
	if !slower || busy && mine < busySlowSync && s.left == 0 {
		s.lagging = 0
	}
	s.left = max(0, s.left-passed)
	if o.Disk.Failing && len(o.Alive) > 0 || s.lagging >= slowAfter {
		s.left = slowRemembered
	}
	return s.left > 0
}
