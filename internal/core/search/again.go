package search

import (
	"slices"

	"fernmoor.example/reweave/internal/core/shard/held"
)

// again reports whether a copy is in its second pass, and afterErasure whether a meter has been erased since it came.
func (c *Copy) again() bool        { return c.Number >= held.Again }
func (c *Copy) afterErasure() bool { return c.Number == held.AgainAfterErasure }

// drop counts a search of some copies that has been left out.
func (p *Pool) drop(copies ...*Copy) {
	if p.cfg.Dropped(); slices.ContainsFunc(copies, (*Copy).again) {
		p.droppedAgain.Add(1)
	}
}

// DroppedAgain counts those that were of a second pass, which must repeat them.
func (p *Pool) DroppedAgain() uint64 { return p.droppedAgain.Load() }

// renews reports whether a copy is news although the pool still has one with the same bytes, which was searched
// before its keys came. It is not if it would take the place of one that knows the meters at its address, and does not itself.
func (c *Copy) renews(earlier *Copy) bool {
	return c.again() && (c.Request != nil || earlier.Request == nil && len(c.Referred) == 0)
}
