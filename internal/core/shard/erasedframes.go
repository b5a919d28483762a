package shard

import (
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/levels"
	"fernmoor.example/reweave/internal/core/shard/entry"
	"fernmoor.example/reweave/internal/core/shard/held"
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

// arrival says when the shard took in the first copy of a frame that is not kept.
type arrival struct {
	// Came is what the entry says.
	entry.Came
	// held is the frame itself, if the shard holds it. Otherwise sources are the reports that it came from.
	held    *held.Copy
	sources []byte
	// unverified says that only the frame's keys can tell which of those are its copies, so that it may be as old as any of them.
	unverified bool
}

// date returns that time. It takes a pass over the held copies.
func (a *arrival) date(p *parts) time.Duration {
	if a.held != nil {
		return a.held.Since
	}
	came := a.dateOf(p, a.sources)
	if a.unverified && p.level.Has(levels.ErasureMarks) {
		for r := range record.Reports(a.sources) {
			came = min(came, a.dateOf(p, r))
		}
	}
	return came
}

// dateOf takes some reports to be as old as their epoch allows, if this shard holds none, as when all their addresses were damaged.
func (a *arrival) dateOf(p *parts, reports []byte) time.Duration {
	if h := p.held.OldestOf(reports); h != nil {
		return min(h.Since, a.within(p, h.Since))
	}
	return a.within(p, p.clock-timing.CopiesLast)
}

// notBefore is a bound of date that takes no pass.
func (a *arrival) notBefore(p *parts) time.Duration {
	return min(p.oldestCopy(), a.within(p, p.oldestCopy()))
}

// within corrects an estimate by what the entry says.
func (a *arrival) within(p *parts, estimate time.Duration) time.Duration {
	if a.Earliest != 0 {
		estimate = min(estimate, a.Earliest)
	}
	return p.erased.Epochs().Date(a.Epoch, estimate)
}

// isErasedSince dates the frame only if the answer matters.
func (p *parts) isErasedSince(m record.Session, a arrival) bool {
	if !p.erasureMeets(a) || !m.Usable() {
		return false
	}
	return p.isErased(m, func(eui uint64, until time.Duration) bool {
		if !p.erased.HasSince(eui, a.notBefore(p)) {
			return false
		}
		at := a.date(p)
		return at <= until && p.erased.HasSince(eui, at)
	})
}

// backdateKept must follow the keeping of a frame from copies, which may have come before an erasure.
func (p *parts) backdateKept(addr frame.DevAddr, a arrival) {
	if !p.erasureMeets(a) {
		return
	}
	came := a.date(p)
	if a.Epoch != record.NoEpoch { // logs from before epochs must replay alike
		for _, r := range slices.Sorted(p.sessions.Find(addr)) {
			m := p.sessions.At(r)
			if until, has := sessions.ClaimOf(m); has && !m.Live() && came <= until && until != sessions.StillClaimed {
				p.erased = p.erased.Relisting(until)
			}
		}
	}
	p.erased = p.erased.KeptFromCopies(came, p.kept.Floor(), p.kept.End())
}

func (p *parts) erasureMeets(a arrival) bool {
	return p.level.Has(levels.WholeErasures) && p.erased.AnySince(a.notBefore(p))
}

// oldestCopy returns a time before which no copy came whose own search may still give a reading.
func (p *parts) oldestCopy() time.Duration {
	if h := p.held.Oldest(); h != nil {
		return min(h.Since, p.clock-timing.CopiesLast)
	}
	return p.clock - timing.CopiesLast
}
