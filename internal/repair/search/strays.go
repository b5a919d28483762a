package search

import (
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/repair/infer"
	"fernmoor.example/reweave/internal/shard/record"
)

// A stray is an unexplained copy that is passed to the node that gathers its
// radio channel. Every copy of a transmission has the same channel whatever
// became of its address, so that is where copies from different shards meet,
// with no clocks.

// channelOf numbers a report's frequency and spreading factor. Channel plans
// have blocks of eight frequencies, 200 kHz apart, so a block's channels get
// consecutive numbers, and taking them in turn spreads each spreading factor
// evenly over the nodes. A hash of only 48 keys would not.
func channelOf(r record.Report) uint64 {
	const spacing, block = 200_000, 8
	return uint64(r.SF())*block + (uint64(r.Frequency())+spacing/4)/spacing
}

// travels reports whether this node sends a copy on as a stray.
func (c *Copy) travels() bool { return c.Request != nil && !c.Request.Foreign }

// worthGathering reports whether a copy is sent on if it stays unexplained. One that looks foreign may have lost its tail, or be of a new range, and
// be just what a sibling with a damaged address lacks. But most are noise, so they travel only while there is CPU to spare,
// and only if most of their bytes may be sound.
func (p *Pool) worthGathering(c *Copy) bool {
	if !c.foreign() || !p.calm() || c.plain {
		return c.travels()
	}
	layout := c.Report.Layout(p.cfg.Format)
	return c.Report.MarksIn(layout).Count() <= layout.Chunks()/2
}

func (p *Pool) stray(c *Copy) *peerpb.Stray {
	return &peerpb.Stray{Shard: uint32(c.Shard), Held: c.Number, Report: c.Report, WaitedS: c.waitedS(p.now()), Epoch: uint32(c.Age.Epoch)}
}

// CopyOf returns the copy that a node has sent as a stray, whose report is r.
func CopyOf(from uint32, stray *peerpb.Stray, r record.Report, referred []infer.Sender) *Copy {
	age := record.Age{Epoch: record.Epoch(stray.Epoch), WaitedS: stray.WaitedS}
	return &Copy{Shard: int(stray.Shard), Number: stray.Held, Report: r, Origin: from, Age: age, Referred: referred}
}

func (p *Pool) reroutes() uint32 {
	if p.cfg.Reroutes == nil {
		return 0
	}
	return p.cfg.Reroutes()
}

// sendStray sends a copy to its gatherer, unless that has it already.
func (p *Pool) sendStray(c *Copy) {
	reroutes, to := p.reroutes(), p.cfg.Gatherer(channelOf(c.Report))
	if to != p.cfg.Node && (to != c.sentTo || reroutes != c.sentAfter) {
		p.cfg.SendStray(to, p.stray(c))
	}
	c.sentTo, c.sentAfter = to, reroutes
}

// sendEarly sends the copies of a group that Quick has probably not solved. Most
// will be explained by a clean copy, but a message is cheap beside the wait.
func (p *Pool) sendEarly(g *group) {
	for _, c := range g.copies {
		if c.fresh && c.travels() && c.sentTo == 0 {
			p.sendStray(c)
		}
	}
}

// unfollowed is about the strays that a pool which is short of CPU will not send again. Only missedUntil is for other goroutines.
type unfollowed struct {
	heldUntil   time.Duration
	reroutes    uint32
	missedUntil atomic.Int64 // a time.Duration
}

func (u *unfollowed) look(now time.Duration, reroutes uint32) {
	const leadersSee = time.Second // though some tick late
	if reroutes != u.reroutes && now < u.heldUntil {
		u.missedUntil.Store(int64(now + leadersSee))
	}
	u.reroutes = reroutes
}

// MissedStrays reports whether the ways to the gatherers have just changed, and some held copies will not follow.
func (p *Pool) MissedStrays() bool { return p.now() < time.Duration(p.unfollowed.missedUntil.Load()) }

// sendStrays sends the copies that have stayed unexplained, and again if their
// gatherer or the way to it changes while they are held. A pool that is short of CPU looks only once.
// One that is behind waits as long here, or it would send every copy unsearched.
func (p *Pool) sendStrays(now time.Duration) {
	p.unfollowed.look(now, p.reroutes())
	for c := range p.strays.due(now-p.Wait(), &p.index) {
		switch {
		case p.settled(c) || now-c.arrived > timing.Hold:
		case p.claim(c):
			p.strays.push(now+patience, c)
		default:
			// The index here may have named a stranger, or the list may have been lost.
			if c.fresh && !c.foreign() && !c.group.certain() && p.partial() && (!c.advertised || c.advertisedAfter != p.reroutes()) {
				c.advertised, c.advertisedAfter = true, p.reroutes()
				p.cfg.Advertise(p.stray(c))
			}
			p.sendStray(c)
			// Those that look foreign are mostly noise, so they leave the others room, and make no second pass owed.
			looksAgain := p.calm() && (!c.foreign() || !p.strays.halfFull()) && p.strays.push(now+patience, c)
			if !looksAgain && !c.foreign() {
				p.unfollowed.heldUntil = max(p.unfollowed.heldUntil, c.arrived+timing.Hold)
			}
		}
	}
}
