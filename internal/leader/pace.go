package leader

import (
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/derived/arrivals"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/repair/infer"
	"fernmoor.example/reweave/internal/shard/held"
	"fernmoor.example/reweave/internal/shard/table"
)

// mostPassedOn bounds the postponed copies of one Tick, to a few milliseconds.
const mostPassedOn = 2048

// While the search is pressed, a held copy waits for its siblings before anything
// is looked up for it. By then a clean one has explained many, and the rest go to
// the search together.

// Pace is how a search that is short of CPU wants its copies. The zero value is all, at once.
type Pace struct {
	Wait time.Duration
	// Choosy sends all faint copies to the lobby, and Probing all but those at one address in probeEvery.
	Choosy, Probing bool
	// Learning asks for the copies that need no search too, or it would see only the worst damage.
	Learning bool
}

const probeEvery = 32

func (p Pace) takesFaint(addr frame.NwkAddr) bool {
	return !p.Choosy && (!p.Probing || addr%probeEvery == 0)
}

func (s *searches) pace() Pace {
	if s.Pace == nil {
		return Pace{}
	}
	return s.Pace()
}

// A passage says how far a copy has got on its way to the search.
type passage uint8

const (
	// notWaiting is for one that has been passed on, or never will be.
	notWaiting passage = iota
	postponed
	// postponedAsNoise is for one that looks like noise, and whose end is no meter's.
	postponedAsNoise
	// Such a copy is faint if no meter at its address is like it, and no better copy is there. It is then
	// inLobby, from where a better one may still take it along, or else passedAsFaint.
	inLobby
	passedAsFaint
	// awaitingAnswer is for any other copy in the lobby.
	awaitingAnswer
)

// Faint reports whether only the search's Pace has kept it out of the lobby. It is for the leader's goroutine.
func (r *SearchRequest) Faint() bool { return r.passage == passedAsFaint }

// want has a copy searched, unless the rest of its entry explains it.
func (s *searches) want(r *SearchRequest) {
	r.passage, s.postponed = postponed, append(s.postponed, r)
	if r.Reason == api.Reason_REASON_NOISE && s.endsLikeNoise(r.Copy) {
		r.passage = postponedAsNoise
	}
}

// passOn passes on the copies that have waited, each with the others at its address.
func (s *searches) passOn(clock time.Duration) {
	pace := s.pace()
	if s.glimpses.waiting {
		s.unglimpsedBefore = s.shard.Held.End() + uint64(len(s.holding))
	}
	s.teaching, s.glimpses.waiting = pace.teaches(), pace.Choosy
	for left := mostPassedOn; left > 0 && len(s.postponed) > 0 && s.postponed[0].Since <= clock-pace.Wait; left-- {
		if left%table.WarmBatch == 0 {
			s.warmRequests(s.postponed[:min(table.WarmBatch, len(s.postponed))])
		}
		switch first := pop(&s.postponed); {
		case first.waits() && first.passage != awaitingAnswer:
			s.passOnOne(first, pace, clock)
		case len(first.Finding()) > 0 && first.isPostponed() && s.teaching:
			s.out.Searches = append(s.out.Searches, first)
		}
	}
	s.tendLobby(clock, pace)
}

func (p Pace) teaches() bool { return p.Learning && p.Wait == 0 }

func (r *SearchRequest) isPostponed() bool {
	return r.passage == postponed || r.passage == postponedAsNoise
}

func (s *searches) passOnOne(first *SearchRequest, pace Pace, clock time.Duration) {
	switch {
	case first.passage == postponedAsNoise && s.isFaint(first, pace):
		if pace.takesFaint(first.addr) {
			s.search(first, nil)
			first.passage = passedAsFaint
		} else {
			s.lookUp(first, LookHere, clock)
		}
	case first.isPostponed() && (pace.Choosy || first.Number < s.unglimpsedBefore) && s.glimpses.mendHeld(clock-s.skew, first):
		for r := first; r != nil; r = r.next { // the entry will explain them
			if r.addr == first.addr && r.isPostponed() && r.Finding() == nil {
				r.passage = awaitingAnswer
				s.lobby[0] = append(s.lobby[0], visitor{SearchRequest: r, sinceMs: uint32(clock.Milliseconds())})
			}
		}
	case first.passage == postponed && s.isStranger(first) && s.lookUp(first, LookEverywhere, clock):
	default:
		s.searchWithNeighbours(first)
	}
}

func (s *searches) searchWithNeighbours(first *SearchRequest) {
	s.search(first, nil)
	for r := *s.requests.chain(first.addr); r != nil; r = r.next {
		if r.addr == first.addr && r.waits() {
			s.search(r, first)
		}
	}
}

// isStranger reports whether no meter at a copy's address seems to have sent it.
func (s *searches) isStranger(c *SearchRequest) bool {
	if s.LookUp == nil || !s.layoutOf(c.Report).HasChecks() {
		return false
	}
	best, _ := s.sieve.sift(c.addr, s.scopeOf(c.Report, false), c.Report.Frame())
	return best == unlike
}

// isFaint is for a copy that endsLikeNoise. A meter that history cannot predict counts as like it, unless the search is Choosy.
func (s *searches) isFaint(c *SearchRequest, pace Pace) bool {
	for r := *s.requests.chain(c.addr); r != nil; r = r.next {
		if r.addr == c.addr && r.Finding() == nil && (r.passage == notWaiting || r.passage == postponed || r.passage == awaitingAnswer) {
			return false
		}
	}
	best, _ := s.sieve.sift(c.addr, s.scopeOf(c.Report, false), c.Report.Frame())
	return best == unlike || best == untold && pace.Choosy
}

// warmRequests reads what search will need.
func (s *searches) warmRequests(requests []*SearchRequest) {
	var space [table.WarmBatch]*SearchRequest
	waiting := space[:0]
	for _, r := range requests {
		if r.waits() {
			waiting = append(waiting, r)
		}
	}
	for _, r := range waiting {
		s.warmed += r.Report[0] + r.Report[len(r.Report)-1]
		if *s.requests.chain(r.addr) != nil {
			s.warmed++
		}
	}
	var hashSpace [2 * table.WarmBatch]uint64
	hashes := hashSpace[:0]
	for _, r := range waiting {
		hashes = arrivals.AppendHashes(hashes, r.Report.Frame())
	}
	s.warmed += s.shard.Arrivals.Warm(hashes)
	if !s.glimpses.waiting {
		s.warmMeters(len(waiting), func(i int) frame.NwkAddr { return waiting[i].addr })
		return
	}
	addrs := make([]frame.NwkAddr, 0, len(space))
	for _, r := range waiting {
		addrs = append(addrs, r.addr)
	}
	s.glimpses.warm(addrs)
}

func (r *SearchRequest) waits() bool {
	return r.passage != notWaiting && r.passage != passedAsFaint && r.Finding() == nil
}

// search looks up what the search needs of the meters at a copy's address,
// unless that has just been done for a neighbour there.
func (s *searches) search(r, neighbour *SearchRequest) {
	layout, size := s.layoutOf(r.Report), len(r.Report.Frame())
	r.passage, r.Funds = notWaiting, s.funds()
	s.out.Searches = append(s.out.Searches, r)
	if r.Reason == api.Reason_REASON_NOISE {
		r.Foreign = s.shard.Sessions.AnyAtNwkAddr(r.addr) || s.Noise(r.Report, layout) // if registered, it has failed the test already
	}
	scope := s.scopeOf(r.Report, r.Number >= held.Again)
	if neighbour != nil && (neighbour.Senders != nil && layout.IsStandard() || severalMeters(neighbour.Senders)) && len(neighbour.Report.Frame()) == size && s.layoutOf(neighbour.Report).IsStandard() == layout.IsStandard() && scope.isUsual() {
		r.Senders = neighbour.Senders
	} else {
		r.Senders = s.sendersAt(r.addr, r.Report, scope, r.Foreign)
	}
	if !r.Foreign && layout.HasChecks() {
		r.Counters = s.countersAt(layout, r.addr, r.Report.Station(), scope)
	} else if !s.shard.Sessions.AnyAtNwkAddr(r.addr) {
		r.Counters = repair.NoMeters()
	}
}

// severalMeters is false for senders that the sift may have chosen for one copy.
func severalMeters(senders []infer.Sender) bool {
	return len(senders) > 1 && senders[0].Session != senders[len(senders)-1].Session
}

// endsLikeNoise reports whether a copy shows no prefix in use.
func (s *searches) endsLikeNoise(h *held.Copy) bool {
	layout := s.layoutOf(h.Report)
	// A plain frame has its prefix beside its address, so one burst often spoils both.
	if layout.IsStandard() {
		return false
	}
	// Only damage at a frame's end can change these bits of its prefix.
	shown := int(layout.Addr(h.Report.Frame()) >> (32 - frame.PrefixBits))
	for _, prefix := range s.shard.Sessions.PrefixesInUse() {
		if (prefix^shown)>>layout.Spec().FoldedAddrBits == 0 {
			return false
		}
	}
	return true
}
