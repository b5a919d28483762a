package replica

import (
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/replica/consensus"
)

// Beside a gap, an entry commits though too few replicas can apply it. What it gives is then in as few as one machine's side files.
// So no checkpoint passes an entry until it is known to be backed, as consensus/gap.go defines that. The last checkpoint and the log
// can then make everything again, for this replica or for one that is away.
//
// The rule asks for proof, and not for news of a gap. So it holds under a new leader and after a restart, with nothing stored.

// backedWithin is how long the news takes to reach a follower while there is no gap.
const backedWithin = 5 * timing.Heartbeat

// electedWithin is how long a group with no leader waits for one, before it spends the disk's time on copying its log forward.
const electedWithin = timing.Deadline / 2

// backing is what a group knows of that, for the tasks beside it. It is safe for concurrent use.
type backing struct {
	to      atomic.Uint64 // the last entry that is known to be backed
	awaited atomic.Pointer[awaitedEntry]
}

// awaitedEntry is the one at which a checkpoint was last refused.
type awaitedEntry struct {
	index uint64
	since time.Duration
}

// mayPass says whether the next checkpoint may be at p, and waits so long for the news. It needs busy.
func (g *Group) mayPass(p consensus.Point, patience time.Duration) bool {
	if p.Applied == g.checkpointed { // it passes nothing
		return true
	}
	for since := g.process.Now(); g.backing.to.Load() < p.Applied.Index; {
		if g.process.Now()-since >= patience || !loop.Sleep(g.ctx, g.process, consensus.TickInterval/5) {
			if earlier := g.backing.lacking(); earlier != nil {
				since = earlier.since
			}
			g.backing.awaited.Store(&awaitedEntry{p.Applied.Index, since})
			return false
		}
	}
	return true
}

// lacking returns nil unless a checkpoint would still be refused.
func (b *backing) lacking() *awaitedEntry {
	if entry := b.awaited.Load(); entry != nil && b.to.Load() < entry.index {
		return entry
	}
	return nil
}

// UnbackedFor returns how long the replica has put off its checkpoint, because too few others can apply its entries.
func (g *Group) UnbackedFor() time.Duration {
	if entry := g.backing.lacking(); entry != nil {
		return g.process.Now() - entry.since
	}
	return 0
}
