package shard

import (
	"slices"
	"time"

	"fernmoor.example/reweave/internal/core/levels"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shard/sessions"
	"fernmoor.example/reweave/internal/core/shard/table"
	"fernmoor.example/reweave/internal/core/timing"
)

// One rule says whether a frame that has waited, as a kept frame or as held copies, must give no reading: it
// came before the erasure of the meter whose session verifies it, or of another that had a claim to the same keys then.

// isErased applies that rule. covers says whether the frame came before a meter's erasure, and before the end of its claim.
func (p *parts) isErased(m record.Session, covers func(eui uint64, until time.Duration) bool) bool {
	if covers(m.EUI(), sessions.StillClaimed) {
		return true
	}
	if !p.level.Has(levels.WholeErasures) || p.erased.Len() == 0 {
		return false
	}
	_, ended := p.sessions.SharingKeys(m.EUI(), m.Addr(), m.NwkSKey())
	return slices.ContainsFunc(ended, func(r table.Row) bool {
		until, has := sessions.ClaimOf(p.sessions.At(r))
		return has && covers(p.sessions.At(r).EUI(), until)
	})
}

// claimsNeeded returns a test of whether that rule may yet need a meter's ended rows, which alone tie its keys to its erasure.
func claimsNeeded(p *parts) func(eui uint64) bool {
	coversKept := p.erased.CoversKept(p.kept.Floor())
	return func(eui uint64) bool {
		return p.level.Has(levels.WholeErasures) && (coversKept(eui) || p.erased.HasSince(eui, p.oldestCopy()))
	}
}

func (p *parts) isKeptErased(m record.Session, offset uint64) bool {
	return p.isErased(m, func(eui uint64, until time.Duration) bool {
		return p.erased.HasKept(eui, offset) && (until == sessions.StillClaimed || p.erased.KeptBefore(until, offset))
	})
}

// isHeldErased asks when the frame's first copy came only if the answer matters.
func (p *parts) isHeldErased(m record.Session, came func() time.Duration) bool {
	if !p.erasureMeetsCopies() || !m.Usable() {
		return false
	}
	return p.isErased(m, func(eui uint64, until time.Duration) bool {
		if !p.erased.HasSince(eui, p.oldestCopy()) {
			return false
		}
		at := came()
		return at <= until && p.erased.HasSince(eui, at)
	})
}

// backdateKept must follow the keeping of a frame from copies, which may have come before an erasure.
func (p *parts) backdateKept(came func() time.Duration) {
	if p.erasureMeetsCopies() {
		p.erased = p.erased.KeptFromCopies(came(), p.kept.Floor(), p.kept.End())
	}
}

func (p *parts) erasureMeetsCopies() bool {
	return p.level.Has(levels.WholeErasures) && p.erased.AnySince(p.oldestCopy())
}

// oldestCopy returns a time before which no copy came whose own search may still give a reading.
func (p *parts) oldestCopy() time.Duration {
	if h := p.held.Oldest(); h != nil {
		return min(h.Since, p.clock-timing.CopiesLast)
	}
	return p.clock - timing.CopiesLast
}

// sourcesCame dates a rebuilt frame. If this shard holds none of its copies, as when all
// their addresses were damaged, it is taken to be as old as it can be.
func (p *parts) sourcesCame(sources []byte) time.Duration {
	if h := p.held.OldestOf(sources); h != nil {
		return h.Since
	}
	return p.clock - timing.CopiesLast
}

// searchedCame dates one that no session has verified. Only its keys can tell which of the searched reports are
// its copies, so it may be as old as any of them, and one that is not held may be as old as can be.
func searchedCame(p *parts, searched []byte) time.Duration {
	came := p.sourcesCame(searched)
	if p.level.Has(levels.ErasureMarks) {
		for r := range record.Reports(searched) {
			came = min(came, p.sourcesCame(r))
		}
	}
	return came
}
