package shard

import (
	"maps"
	"slices"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/erased"
	"fernmoor.example/reweave/internal/shard/held"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/table"
)

var errTooManyErasures = commandpb.Failure(codes.ResourceExhausted,
	"100,000 meters have been erased whose records may still be stored: try again when the oldest have gone, which takes at least three days")

var errTooManyHandovers = commandpb.Failure(codes.ResourceExhausted,
	"100,000 calls have lately passed keys to other meters: repeat this one when the oldest are forgotten, which takes at least three days")

// Erased returns the records that must not be served. The result never changes.
func (s *State) Erased() *erased.List { return s.erased }

func (p *parts) ends() erased.Ends {
	return erased.Ends{Readings: p.totals.Readings(), Verdicts: p.totals.Verdicts(), Kept: p.kept.End(), Held: p.held.End()}
}

// withoutEarlier makes room for an erasure, since a repeat takes the place of its meter's earlier one.
func withoutEarlier(l *lifecycle, e *commandpb.Erase) (rest *erased.List, addrs map[uint64][]frame.DevAddr, _ erased.Limits) {
	return l.erased.Without(e.GetDevEuis(), e.GetSparesLater())
}

// erase is withhold, if there is room.
func (l *lifecycle) erase(e *commandpb.Erase) *commandpb.Result {
	rest, _, _ := withoutEarlier(l, e)
	switch ofNobody := rest.Epochs().EndedByNobody(); {
	case rest.Len()-ofNobody+len(e.GetDevEuis()) > erased.Most:
		return errTooManyErasures
	case len(e.GetDevEuis()) == 0 && ofNobody >= erased.Most: // a handover's check
		return errTooManyHandovers
	}
	if e.GetOnlyCheck() {
		return &commandpb.Result{Refs: endedSessions(l.parts, e.GetFindEnded()), Epoch: uint32(epochNow(l.parts))}
	}
	return withhold(l, e, false)
}

// withhold withholds all that the shard has of some meters. Their sessions have ended, which has erased their keys and traces.
// It returns their addresses and keys, which the shards that it was split from need too, and so does a restore.
func withhold(l *lifecycle, e *commandpb.Erase, restoring bool) *commandpb.Result {
	rest, addrs, limits := withoutEarlier(l, e)
	earlier := maps.Clone(addrs)
	for eui := range earlier {
		earlier[eui] = slices.Clone(earlier[eui])
	}
	keys := newErasedKeys(l, e, restoring)
	keys.addCutoffs()
	for _, ref := range e.GetSessions() {
		if eui, addr := ref.GetDevEui(), frame.DevAddr(ref.GetDevAddr()); !slices.Contains(addrs[eui], addr) {
			addrs[eui] = append(addrs[eui], addr)
		}
		if r, ok := l.sessions.LookUp(ref); ok {
			eraseRow(l.parts, r)
		}
	}
	result := &commandpb.Result{ErasedUnixMs: l.nowMs}
	for _, eui := range e.GetDevEuis() {
		for _, addr := range l.cold.Addresses(eui) { // which its home may no longer list
			if !slices.Contains(addrs[eui], addr) {
				addrs[eui] = append(addrs[eui], addr)
			}
		}
		for _, addr := range addrs[eui] {
			result.Refs = append(result.Refs, &commandpb.SessionRef{DevEui: eui, DevAddr: uint32(addr)})
			for r := range l.sessions.Find(addr) { // one that has thawed is not listed either
				if m := l.sessions.At(r); m.EUI() == eui && !m.Live() {
					eraseRow(l.parts, r)
				}
			}
		}
		if e.GetSparesLater() {
			limits.Limit(eui, max(e.AtUnixMs, 1), keys.had[eui])
		}
	}
	for _, ref := range result.Refs { // the later reports at an address that it has handed over are the heir's
		at := erased.Place{EUI: ref.DevEui, Addr: frame.DevAddr(ref.DevAddr)}
		there := keys.at(at)
		result.ErasedKeys = append(result.ErasedKeys, there...)
		c, hadLimit := claimTo(there), limits.Addrs[at] != 0
		switch {
		case len(there) == 0:
		case !slices.ContainsFunc(there, func(key *commandpb.ErasedKey) bool { return !key.FromMark }):
			for _, key := range there {
				limits.Addrs[at] = max(limits.Addrs[at], key.UntilUnixMs)
			}
		case c.until == sessions.StillClaimed:
			delete(limits.Addrs, at)
		case !hadLimit && c.until > l.clock: // it came after the split, or the backup
		case !hadLimit && slices.Contains(earlier[at.EUI], at.Addr) && l.erased.Heard(erased.AfterAll).HasSince(at.EUI, c.until+1): // a repeat never covers less
		case c.unixMs > 0 && (e.GetSparesLater() || !rest.Epochs().Divides(c.until)):
			limits.Addrs[at] = max(limits.Addrs[at], c.unixMs)
		case rest.Epochs().CoverUntil(at.Addr, c.until):
			addrs[at.EUI] = slices.DeleteFunc(addrs[at.EUI], func(a frame.DevAddr) bool { return a == at.Addr })
		}
	}
	l.erased = rest.With(e.GetDevEuis(), addrs, l.ends(), l.clock, record.Epoch(e.GetEpoch()))
	limits.ApplyTo(l.erased, len(e.GetDevEuis()))
	l.resolveErasures()
	result.Epoch = uint32(epochNow(l.parts))
	return result
}

// beginEpoch is for a handover, or for a shard that has missed an epoch. That may have been an erasure's, so
// its leader must then flag the earlier reports, of which the copies with damaged addresses are for other shards.
func beginEpoch(p *parts, epoch record.Epoch, missed bool) *commandpb.Result {
	if missed && epoch > p.erased.Epochs().Now() && !p.sealed() {
		p.cold.NoteAnyErasure(p.clock)
	}
	p.erased = p.erased.Epochs().Beginning(epoch, p.ends(), p.clock)
	p.resolveErasures()
	return &commandpb.Result{}
}

func epochNow(p *parts) record.Epoch { return p.erased.Epochs().Now() }

// askingForEpoch has the result of a command that can hand keys over name the shard's epoch, if that must be ended.
// It goes by the rows at the addresses that the command names, so that the repeat of a call which failed halfway is asked too, and no other call waits for it.
func askingForEpoch[S interface{ GetDevAddr() uint32 }](p *parts, named []S, result *commandpb.Result) *commandpb.Result {
	epochs := p.erased.Epochs()
	if result.Code != 0 || !epochs.SpansHandover(p.clock) { // failures are shared
		return result
	}
	for _, session := range named {
		for r := range p.sessions.Find(frame.DevAddr(session.GetDevAddr())) {
			m := p.sessions.At(r)
			if until, has := sessions.ClaimOf(m); has && !m.Live() && until != sessions.StillClaimed && epochs.Spans(until, p.clock) {
				result.Epoch = uint32(epochNow(p))
				return result
			}
		}
	}
	return result
}

func eraseRow(p *parts, r table.Row) {
	p.sessions.KeepAtMost(r, p.clock+sessions.KeepEnded) // it has the EUI
	p.sessions.Doubts().Remember(r, nil)
	p.dormant.Drop(r)
	p.accounts.Schedule.Hearings().Erase(r)
}

func endedSessions(p *parts, euis []uint64) []*commandpb.SessionRef {
	if len(euis) == 0 {
		return nil
	}
	euis = slices.Sorted(slices.Values(euis))
	return slices.Collect(refsWhere(p, func(eui uint64, live bool) bool {
		if live || eui == 0 { // as in a row that is free
			return false
		}
		_, wanted := slices.BinarySearch(euis, eui)
		return wanted
	}))
}

// amidErasure returns what to store of a verdict while copies from before an erasure are held, so
// that its place in the feed cannot say which side its report came on. h is its held copy, if it has one.
func amidErasure(p *parts, verdict []byte, reason api.Reason, h *held.Copy) []byte {
	switch {
	case h != nil && p.erased.HasHeld(h.Number, verdict, p.format):
		return erased.WithheldVerdict(h.Report)
	case h == nil && reason != api.Reason_REASON_UNSPECIFIED: // a second pass may read it
		return record.FollowingErasures(verdict)
	}
	return verdict
}

// resolveErasures must follow each entry, since a copy that was held at an erasure gets its verdict later.
func (p *parts) resolveErasures() {
	if !p.erased.Unresolved() {
		return
	}
	heldBefore := p.held.End()
	if oldest := p.held.Oldest(); oldest != nil {
		heldBefore = oldest.Number
	}
	p.erased = p.erased.Resolved(heldBefore, p.totals.Verdicts())
}

// forgetErasures takes a leader's word for what has passed its age. What is still needed, the state knows itself.
func (l *lifecycle) forgetErasures(aged *commandpb.Aged) *commandpb.Result {
	gone := erased.Ends{Readings: min(aged.GetReadings(), l.consumers.Needed()), Verdicts: min(aged.GetVerdicts(), l.totals.Verdicts()), Kept: l.kept.Floor()}
	l.erased = l.erased.Forgetting(gone, l.clock)
	return &commandpb.Result{}
}
