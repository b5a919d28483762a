package search

import (
	"bytes"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/infer"
	"fernmoor.example/reweave/internal/core/repair"
	"fernmoor.example/reweave/internal/core/shard/record"
)

const maxEchoes = 64

// group is the copies that seem to be of one transmission. A wrong grouping
// wastes time and nothing else, since the tag judges every candidate.
type group struct {
	copies  []*Copy      // oldest first
	finding []byte       // once a candidate has held
	match   *infer.Match // its likeliest sender by history, if any

	news  bool // it has gained a fresh copy since its last Full search
	fulls uint8
	// prior is that of its last Quick search. Full must use the same, since it
	// leaves out what Quick would find with it.
	prior *repair.DamagePrior
}

// known returns the group's finding, or that of a copy's own shard.
func (g *group) known() []byte {
	found := g.finding
	for i := 0; found == nil && i < len(g.copies); i++ {
		found = g.copies[i].finding()
	}
	return found
}

// worthSearching reports whether a search may find the group's transmission.
func (g *group) worthSearching() bool {
	if len(g.copies) == 0 { // they were forgotten during a search
		return false
	}
	return (g.worthBlindSearch() || identified(g.match, g.referred()) || slices.ContainsFunc(g.copies, func(c *Copy) bool { return c.unmatched })) && g.known() == nil
}

// worthBlindSearch is false for a foreign frame by itself, and for strays that
// all come from one node, which has searched them already.
func (g *group) worthBlindSearch() bool {
	return slices.ContainsFunc(g.copies, func(c *Copy) bool { return c.travels() || c.Origin != g.copies[0].Origin })
}

// take adds a copy, and reports whether it brings new bytes or new senders.
func (g *group) take(c *Copy) bool {
	c.group, c.votes, c.fresh = g, true, true
	voters := 0
	for _, v := range g.copies {
		if v.votes && bytes.Equal(v.Report.Frame(), c.Report.Frame()) {
			repeat := v.Report.Station() == c.Report.Station()
			// Otherwise this node has taken over the copy's shard, and with it the search.
			if v.Request != nil || c.Request == nil {
				c.votes, c.fresh = c.votes && !repeat, false
			} else if repeat {
				v.votes = false
			}
		}
		if v.votes {
			voters++
		}
	}
	if voters >= repair.MaxCopies {
		c.votes, c.fresh = false, false
	}
	if c.votes || len(g.copies)-voters < maxEchoes {
		g.copies = append(g.copies, c)
	}
	c.unmatched = c.fresh && c.Request != nil || len(c.Referred) > 0 && !g.certain()
	return c.fresh || c.unmatched
}

// drop takes out a copy that is being forgotten.
func (g *group) drop(c *Copy) {
	if at := slices.Index(g.copies, c); at >= 0 {
		g.copies = slices.Delete(g.copies, at, at+1)
	}
}

// place puts a copy in a group, joins the groups that it links, and queues a
// search if there is anything new to go on. p.mu must be held.
func (p *Pool) place(c *Copy, now time.Duration) {
	var g *group
	news := false
	for _, other := range p.index.add(c) {
		if other.group == g || !repair.Similar(other.Report.Frame(), c.Report.Frame()) {
			continue
		}
		p.settled(other.group) // which may give it another
		theirs := other.group
		switch {
		case theirs == g || p.mayBeRival(c, theirs.finding):
		case g == nil:
			g = theirs
		case g.finding != nil:
			p.settle(theirs, g.finding)
		case theirs.finding != nil:
			p.settle(g, theirs.finding)
		default:
			for _, moved := range theirs.copies {
				news = g.take(moved) || news
			}
			g.fulls, g.match = max(g.fulls, theirs.fulls), betterMatch(g.match, theirs.match)
			*theirs = group{}
		}
	}
	if g == nil {
		g = &group{}
	}
	if g.finding != nil {
		c.group = g
		p.resolve([]*Copy{c}, g.finding)
	} else if g.take(c) || news {
		g.news = true
		p.schedule.add(g, quickLane, now)
	}
}

// settled reports whether a group's transmission is known. If one shard has
// just found it, this is where the copies in other shards are told.
func (p *Pool) settled(g *group) bool {
	if found := g.known(); found != nil {
		p.settle(g, found)
	}
	return g.finding != nil
}

// settle ends a group's search, and tells its copies' shards. Those that
// may be of another reading make up a new group, whose search goes on.
func (p *Pool) settle(g *group, finding []byte) {
	if g.finding != nil {
		return
	}
	var rivals *group
	g.finding, g.copies = finding, slices.DeleteFunc(g.copies, func(c *Copy) bool {
		if !p.mayBeRival(c, finding) {
			return false
		}
		if rivals == nil {
			rivals = &group{news: true}
		}
		rivals.take(c)
		return true
	})
	p.resolve(g.copies, finding)
	if rivals != nil {
		p.schedule.add(rivals, quickLane, p.now())
	}
}

// mayBeRival reports whether a copy may be of another reading with the counter of a finding, if there
// is one. A verdict names a reading only for its copies, and a shard believes what the search tells it.
// One from which the frame was rebuilt is beyond doubt, however much of its tag it lost.
func (p *Pool) mayBeRival(c *Copy, finding []byte) bool {
	if finding == nil || c.source || c.finding() != nil {
		return false
	}
	f, err := record.ParseFinding(finding)
	layout, heard := c.Report.Layout(p.cfg.Format), c.Report.Frame()
	return err == nil && len(heard) == len(f.Frame) && repair.MayBeRival(layout, heard, f.Frame, true)
}

func (p *Pool) resolve(copies []*Copy, finding []byte) {
	if !slices.ContainsFunc(copies, func(c *Copy) bool { return c.finding() == nil }) {
		return
	}
	resolutions := map[int]*control.Resolution{}
	for _, c := range copies {
		if c.finding() != nil {
			continue
		}
		if resolutions[c.Shard] == nil {
			resolutions[c.Shard] = &control.Resolution{Finding: finding}
		}
		resolutions[c.Shard].Held = append(resolutions[c.Shard].Held, c.Number)
	}
	for number, resolution := range resolutions {
		p.cfg.Resolve(number, resolution)
	}
}
