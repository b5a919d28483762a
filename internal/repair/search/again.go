package search

import (
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/shard/held"
	"fernmoor.example/reweave/internal/shard/record"
)

// again reports whether a copy is in its second pass.
func (c *Copy) again() bool { return c.Number >= held.Again }

// drop counts a search of some copies that has been left out.
func (p *Pool) drop(copies ...*Copy) {
	if p.cfg.Dropped(); slices.ContainsFunc(copies, (*Copy).again) {
		p.droppedAgain.Add(1)
	}
}

// DroppedAgain counts those that were of a second pass, which must repeat them.
func (p *Pool) DroppedAgain() uint64 { return p.droppedAgain.Load() }

// SearchedAgain returns all the time that the searches of second passes have taken.
func (p *Pool) SearchedAgain() time.Duration { return time.Duration(p.searchedAgain.Load()) }

// PassWait returns how late their next longer search was, when a worker last looked.
func (p *Pool) PassWait() time.Duration { return time.Duration(p.passWait.Load()) }

// renews reports whether a copy is news although the pool still has one with the same bytes, which was searched
// before its keys came. It is not if it would take the place of one that knows the meters at its address, and does not itself.
func (c *Copy) renews(earlier *Copy) bool {
	return c.again() && (c.Request != nil || earlier.Request == nil && len(c.Referred) == 0)
}

// AddressTest returns a function, for one goroutine, that reports whether the blind searches
// of a transmission's copies would give a candidate at a wanted address. It tries no tag.
func (p *Pool) AddressTest() func(reports []record.Report, wanted func(frame.NwkAddr) bool) bool {
	solver := repair.NewSolver(p.cfg.Format)
	givesIn := func(l *frame.Layout, reports []record.Report, wanted func(frame.NwkAddr) bool) bool {
		equations, usual := p.equations(l, reports[0].SF())
		copies := make([]repair.Copy, len(reports))
		for i, r := range reports {
			copies[i] = repairCopy(r, l)
			copies[i].Counters = repair.NoMeters()
		}
		return (usual || p.unusual.admit(equations, false, p.now())) && slices.ContainsFunc([]repair.Effort{repair.Quick, repair.Deep}, func(effort repair.Effort) bool {
			found := solver.Candidates(equations, copies, p.hintsWith(p.prior.Load()), effort)
			return slices.ContainsFunc(found, func(c repair.Candidate) bool { return wanted(l.NwkAddr(c.Frame)) })
		})
	}
	return func(reports []record.Report, wanted func(frame.NwkAddr) bool) bool {
		l := reports[0].Layout(p.cfg.Format)
		return givesIn(l, reports, wanted) || reports[0].Unsure() && otherCode(l) != nil && givesIn(otherCode(l), reports, wanted)
	}
}
