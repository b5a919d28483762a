package shard

import (
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/erased"
	"fernmoor.example/reweave/internal/shard/held"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/table"
)

// isErased alone decides whether a verified frame must give no reading, by whichever way it comes. It must not if it is from
// before an erasure of the meter whose session verifies it, or of another that had a claim to the same keys then.
// The cutoffs know that of a frame which reached the cluster later, and the list of one which had waited since.
func isErased(p *parts, o *offer) bool {
	if (lateErasure{p}).withholds(o) {
		return true
	}
	m := p.sessions.At(o.Session)
	if !o.Kept && (!o.came.searched || !p.erasureMeets(o.came) || !m.Usable()) || p.erased.Len() == 0 {
		return false
	}
	w := waited{p, o, erased.HeardMs(o.reports)}
	if w.precedes(m.EUI(), claim{until: sessions.StillClaimed}) {
		return true
	}
	_, ended := p.sessions.SharingKeys(m.EUI(), m.Addr(), m.NwkSKey())
	return slices.ContainsFunc(ended, func(r table.Row) bool {
		former := p.sessions.At(r)
		until, has := sessions.ClaimOf(former)
		return has && w.precedes(former.EUI(), claim{until, sessions.HandoverMs(former)})
	})
}

// claim says when a meter's keys passed to another: on the shard's clock, and by the time of day, or 0 if that is not known.
type claim struct {
	until  time.Duration
	unixMs int64
}

// waited is a frame that was kept or searched.
type waited struct {
	*parts
	o       *offer
	heardMs int64
}

// precedes reports whether it came before a meter's erasure, and before the end of its claim. It dates the frame only if the answer matters.
func (w waited) precedes(eui uint64, c claim) bool {
	list, o := w.erased.Heard(w.heardMs), w.o
	if o.Kept {
		return list.HasKept(eui, o.Offset) && (c.until == sessions.StillClaimed || w.erased.KeptBefore(c.until, o.Offset) && (!o.Rebuilt || !w.isHeirs(c)))
	}
	if !list.HasSince(eui, o.came.notBefore(w.parts)) {
		return false
	}
	switch at := o.came.date(w.parts); {
	case !list.HasSince(eui, at):
		return false
	case at <= c.until:
		return o.came.held != nil || !w.isHeirs(c)
	default: // another call's epoch may have ended between its shard and the handover
		return o.came.held == nil && at-c.until <= erased.HandoverLasts && w.heardMs > erased.Whenever && w.heardMs <= c.unixMs
	}
}

// isHeirs is for a frame that may have come before a handover. The times of day decide only if no epoch and no held copy can.
func (w waited) isHeirs(c claim) bool {
	if c.until == sessions.StillClaimed || c.unixMs == 0 || w.heardMs <= c.unixMs || w.erased.Epochs().Divides(c.until) {
		return false
	}
	h := w.held.OldestOf(w.o.came.sources)
	return h == nil || h.Since > c.until
}

// claimsNeeded returns a test of whether isErased may yet need a meter's ended rows, which alone tie its keys to its erasure.
func claimsNeeded(p *parts) func(eui uint64) bool {
	coversKept := p.erased.CoversKept(p.kept.Floor())
	return func(eui uint64) bool {
		return coversKept(eui) || p.erased.HasSince(eui, p.oldestCopy())
	}
}

// arrival says when the shard took in the first copy of a frame that is not kept.
type arrival struct {
	// searched is false for a frame that has only just come.
	searched bool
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
	if a.unverified {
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
	return p.erased.AnySince(a.notBefore(p))
}

// oldestCopy returns a time before which no copy came whose own search may still give a reading.
func (p *parts) oldestCopy() time.Duration {
	if h := p.held.Oldest(); h != nil {
		return min(h.Since, p.clock-timing.CopiesLast)
	}
	return p.clock - timing.CopiesLast
}
