package shard

import (
	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/sessions"
)

// A home that has given up a history may lack the listings of sessions that other shards
// still store. After each fork, one census of all shards gives them back.

// CensusOwed returns the base of the shard's last fork if no census has followed it, and else 0.
func CensusOwed(s *State) uint64 { return s.censusOwed() }

func (p *parts) censusOwed() uint64 {
	if base := p.readingForks.Last().Base; !p.sealed() && base != p.regainedFor {
		return base
	}
	return 0
}

// census pages by a hash of the address, as ListSessions does, so it misses no session whose row moves.
func (l *lifecycle) census(c *commandpb.Census) *commandpb.Result {
	const rowsInPage, allHashes = 1 << 16, 1 << 32
	home := codec.Range{Part: int(c.GetHome().GetPart()), Of: int(c.GetHome().GetOf())}
	if !isRange(home) {
		return commandpb.Failure(codes.InvalidArgument, "a census needs the range of a home")
	}
	from := uint64(c.GetFrom())
	to := min(from+allHashes*rowsInPage/max(uint64(l.sessions.Used()), rowsInPage), allHashes)
	page := &commandpb.Result{NextPage: uint32(to % allHashes), Epoch: uint32(epochNow(l.parts))}
	for r := range l.sessions.Table().Between(from, to) {
		if m := l.sessions.At(r); home.Has(m.EUI()) && sessions.NeedsListing(m) {
			page.Refs = append(page.Refs, refTo(m))
		}
	}
	return page
}

func (l *lifecycle) regain(r *commandpb.Regain) *commandpb.Result {
	switch {
	case !l.directory.Regain(r.GetRefs()):
		return sessions.ErrFull
	case r.GetCompleteFor() == l.readingForks.Last().Base:
		l.regainedFor = r.GetCompleteFor()
	}
	return &commandpb.Result{Refs: l.directory.StruckBesideOthers(r.GetRefs())}
}
