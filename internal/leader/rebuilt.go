package leader

import (
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
)

// A candidate that no session verifies is either wrong, or has come before its keys. Those that are probably right are kept.

// worthKeeping returns the best of some candidates, or nil if all are too likely to be wrong.
func (t *term) worthKeeping(request *peerpb.Candidates) *peerpb.Candidate {
	ofNewcomer := func(c *peerpb.Candidate) bool { return c.Likely && t.suggestsNewSession(c.Frame, request.Reports) }
	for _, good := range [...]func(*peerpb.Candidate) bool{(*peerpb.Candidate).GetSure, (*peerpb.Candidate).GetFirm, ofNewcomer} {
		if at := slices.IndexFunc(request.Candidates, good); at >= 0 {
			return request.Candidates[at]
		}
	}
	return nil
}

// suggestsNewSession reports whether a rebuilt frame has one of a session's first counters, or an address that
// was heard as it is and has no meter. A wrong one seldom has either.
func (t *term) suggestsNewSession(rebuilt, sources []byte) bool {
	const firstCounters = 4
	layout := record.RebuiltLayout(t.shard.Format, rebuilt, sources)
	if addr := layout.NwkAddr(rebuilt); !t.shard.Sessions.AnyAtNwkAddr(addr) {
		for r := range record.Reports(sources) {
			if len(r.Frame()) == len(rebuilt) && layout.NwkAddr(r.Frame()) == addr {
				return true
			}
		}
	}
	return layout.Counter(rebuilt) < firstCounters
}

// keepCandidate adds one to the kept frames. From then on its trials are paid for as those of a frame that came intact.
// Its reports are acknowledged already, so it cannot be refused. It leaves half of the room to frames that can, since
// its keys will bring a second pass. Nothing would for a sure one whose meter is registered.
func (k *keeper) keepCandidate(now time.Duration, c *peerpb.Candidate, request *peerpb.Candidates) {
	sources := request.Reports
	if k.KeptRoom == 0 || k.copies.has(now, c.Frame, 0, hearingOf(sources)) {
		return
	}
	layout := record.RebuiltLayout(k.shard.Format, c.Frame, sources)
	addr, next := layout.Addr(c.Frame), entry.FollowsNothing
	if c.Sure && len(k.metersAt(layout, addr, anyMeter)) > 0 {
		next = entry.FollowsSearch
	}
	key := math.MaxUint64 - uint64(next) // a clean copy is still new, and so is one that has earned a search
	if k.copies.has(now, c.Frame, key, hearingOf(sources)) {
		return
	}
	lookalikes, _ := kept.LookalikeBytes(k.shard.Kept, addr) // which have their own room
	r, limit := record.Report(lastOf(sources).AppendAs(nil, k.shard.Format, layout)), k.KeptRoom/2+lookalikes
	if copy(r.Frame(), c.Frame); !k.inFleet(now, r) {
		limit = k.KeptRoom/othersPart + lookalikes
	} else if next == entry.FollowsSearch {
		limit = k.KeptRoom
	}
	came := dating{k.term}.came(now, greatestAge(request, sources))
	if request.Again { // without a session it is left to the pass that its keys will bring
		if c.Sure && k.mayHaveSender(addr, sources) {
			k.keepAgain(k.KeptRoom, r, sources, came)
		}
		return
	}
	if k.copies.add(now, c.Frame, key, hearingOf(sources)); !k.keepWithin(limit, entry.Step{Follows: next, Came: came, Report: r, Data: sources}) {
		k.countDropped(r)
	}
}
