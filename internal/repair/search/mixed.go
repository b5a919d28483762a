package search

import (
	"slices"
	"time"
)

// Copies that show different addresses are alike if one address is damaged. But they also are if two meters
// sent the same FOpts, or if a receiver left the same bytes in both, and no comparison tells these cases apart.
// So a mixed group stays small, and is parted by address if its searches find nothing.
const (
	mostAddresses = 3
	// togetherFor covers a group's Quick and Full searches, and leaves its parts time for theirs.
	togetherFor = 3 * patience
)

// mixed is false for plain frames, which are not joined for their FOpts.
func (g *group) mixed() bool {
	return !g.plain() && slices.ContainsFunc(g.copies, func(c *Copy) bool { return c.addr != g.copies[0].addr })
}

// strangeness is 1 for a copy that shows another address, and otherwise 0.
func (c *Copy) strangeness(other *Copy) int {
	if other.addr != c.addr {
		return 1
	}
	return 0
}

// addresses counts those that a copy and some groups, which may be nil, show between them.
func addresses(c *Copy, groups ...*group) int {
	shown := append(make([]*Copy, 0, 2*mostAddresses+1), c)
	for _, g := range groups {
		for i := 0; g != nil && i < len(g.copies); i++ {
			if !slices.ContainsFunc(shown, func(other *Copy) bool { return other.addr == g.copies[i].addr }) {
				shown = append(shown, g.copies[i])
			}
		}
	}
	return len(shown)
}

// partMixed parts the mixed groups that have had their time. A pool that is behind gives them as much longer.
func (p *Pool) partMixed(now time.Duration) {
	for c := range p.mixed.due(now-p.Wait(), &p.index) {
		if p.settled(c) || !c.group.mixed() {
			continue
		}
		g := c.group
		// A copy that has just come gets its searches with the others, while the oldest can still wait.
		if newest := g.copies[len(g.copies)-1]; newest != c && g.news && now-c.arrived < 2*togetherFor && p.mixed.push(now+togetherFor, c) {
			continue
		}
		for left := g.copies; len(left) > 0; {
			var part, others []*Copy
			for _, one := range left {
				if one.addr == left[0].addr {
					part = append(part, one)
				} else {
					others = append(others, one)
				}
			}
			p.regroup(part, min(g.fulls, maxFulls-1), quickLane)
			left = others
		}
		*g = group{}
	}
}
