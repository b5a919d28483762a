package search

import (
	"bytes"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/repair/infer"
	"fernmoor.example/reweave/internal/shard/record"
)

const maxEchoes = 64

// group is the copies that seem to be of one transmission. A wrong grouping wastes time and nothing
// else: the tag judges every candidate, and a copy leaves a group that is mixed, or whose finding does not explain it.
type group struct {
	copies  []*Copy      // oldest first
	finding []byte       // once a candidate has held
	match   *infer.Match // its likeliest sender by history, if any

	// senderKnown stands for a certain match, in a group of plain frames.
	senderKnown bool

	news  bool // it has gained a fresh copy since its last Full search
	fulls uint8
	// forNewRanges counts its searches in newRangeLane.
	forNewRanges uint8
	// regrouped says that its copies have left another group, and had no Quick search since.
	regrouped bool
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
	} else if g.plain() {
		return g.mayHaveSender() && g.known() == nil
	}
	return (g.worthBlindSearch() || identified(g.match, g.referred()) || slices.ContainsFunc(g.copies, func(c *Copy) bool { return c.unmatched })) && g.known() == nil
}

// worthBlindSearch is false for a foreign frame by itself, and for strays that
// all come from one node, which has searched them already.
func (g *group) worthBlindSearch() bool {
	return slices.ContainsFunc(g.copies, func(c *Copy) bool { return c.travels() || c.Origin != g.copies[0].Origin })
}

// mayBeOfANewRange is false if its sender is known, or if all its copies are strays from one node, which has looked already.
// Nor is a second pass worth it, since the first meter of that range will bring another.
func (g *group) mayBeOfANewRange() bool {
	return g.known() == nil && !g.certain() && slices.ContainsFunc(g.copies, func(c *Copy) bool { return !c.again() && (c.Request != nil || c.Origin != g.copies[0].Origin) })
}

// searchAnew queues the searches of a group that has news.
func (p *Pool) searchAnew(g *group, l lane, now time.Duration) {
	p.schedule.add(g, l, now)
	if g.plain() {
		p.schedule.add(g, plainLane, now)
	} else if p.addresses.Load().AddrMask != 0 && p.calm() {
		p.schedule.add(g, newRangeLane, now)
	}
}

// take adds a copy, and reports whether it brings new bytes or new senders.
func (g *group) take(c *Copy) bool {
	c.group, c.votes, c.fresh = g, true, true
	voters := 0
	for _, v := range g.copies {
		if v.votes && bytes.Equal(v.Report.Frame(), c.Report.Frame()) {
			repeat := v.Report.Station() == c.Report.Station()
			// Otherwise this node has taken over the copy's shard, and with it the search.
			if (v.Request != nil || c.Request == nil) && !c.renews(v) {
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
	news, links := false, p.index.add(c)
	// A further referral brings only senders. Following its links again could refer the same copies again, without end.
	if at := slices.IndexFunc(links, c.repeatsReferral); at >= 0 {
		links = links[at : at+1]
	}
	// Those at its own address go first, so that no stranger takes their room.
	slices.SortStableFunc(links, func(a, b *Copy) int { return c.strangeness(a) - c.strangeness(b) })
	for _, other := range links {
		if other.group == g || !c.mayJoin(other) {
			continue
		}
		p.settled(other) // which may give it another group
		theirs := other.group
		switch {
		case theirs == g:
		case theirs.finding != nil && !p.explains(theirs.finding, c):
			if other.addr != c.addr { // or its own leader has just looked
				p.referTo(theirs.finding, c)
			}
		case theirs.finding != nil:
			if g != nil {
				p.settle(g, theirs.finding)
			}
			g = theirs
		case g != nil && g.finding != nil:
			p.settle(theirs, g.finding)
		case other.addr != c.addr && addresses(c, g, theirs) > mostAddresses:
		case g == nil:
			g = theirs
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
		if g.news = true; c.again() && c.fresh {
			g.fulls, g.match = 0, nil // its meter may have nearer readings by now
		}
		for i := 0; c.plain && i < len(g.copies); i++ {
			p.introduce(c, g.copies[i])
			p.introduce(g.copies[i], c)
		}
		if c.referred && len(g.copies) == 1 {
			p.searchAnew(g, blindLane, now)
		} else {
			p.searchAnew(g, quickLane, now)
		}
		if g.mixed() {
			p.mixed.push(now+togetherFor, c)
		}
	}
}

// settled reports whether a copy's transmission is known. If one shard has just
// found that of its group, this is where the copies in other shards are told.
func (p *Pool) settled(c *Copy) bool {
	if found := c.group.known(); found != nil {
		p.settle(c.group, found)
	}
	return c.group.finding != nil
}

// settle ends the search for the copies of a group that a finding explains, and tells their shards. The
// others make up a new group, whose search goes on unless the meter's own leader knows them for copies.
func (p *Pool) settle(g *group, finding []byte) {
	if g.finding != nil {
		return
	}
	var ended, rest []*Copy
	for _, c := range g.copies {
		if c.finding() != nil || p.explains(finding, c) {
			ended = append(ended, c)
			continue
		}
		if handedBack := p.referTo(finding, c); handedBack || c.source {
			ended = append(ended, c)
		} else {
			rest = append(rest, c)
		}
	}
	if len(ended) == 0 {
		return
	}
	g.finding, g.copies = finding, ended
	p.resolve(ended, finding)
	if len(rest) > 0 {
		p.regroup(rest, 0, blindLane)
	}
}

// regroup makes a new group of copies that have left another, and queues its search.
func (p *Pool) regroup(copies []*Copy, fulls uint8, l lane) {
	g := &group{news: true, regrouped: true, fulls: fulls}
	for _, c := range copies {
		g.take(c)
	}
	p.searchAnew(g, l, p.now())
	if g.mixed() {
		p.mixed.push(p.now()+togetherFor, copies[0])
	}
}

// explains reports whether a copy's bytes alone show it to be of a finding. Its shard asks the same again.
func (p *Pool) explains(finding []byte, c *Copy) bool {
	f, err := record.ParseFinding(finding)
	return err == nil && repair.CopyOf(c.Report.Layout(p.cfg.Format), c.Report.Frame(), f.Frame)
}

func (p *Pool) resolve(copies []*Copy, finding []byte) {
	if !slices.ContainsFunc(copies, func(c *Copy) bool { return c.finding() == nil }) {
		return
	}
	resolutions := map[int]*peerpb.Resolution{}
	for _, c := range copies {
		if c.finding() != nil {
			continue
		}
		if resolutions[c.Shard] == nil {
			resolutions[c.Shard] = &peerpb.Resolution{Finding: finding}
		}
		resolutions[c.Shard].Held = append(resolutions[c.Shard].Held, c.Number)
	}
	for number, resolution := range resolutions {
		p.cfg.Resolve(number, resolution)
	}
}
