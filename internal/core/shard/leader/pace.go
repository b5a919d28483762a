package leader

import (
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/repair"
	"fernmoor.example/reweave/internal/core/shard/arrivals"
	"fernmoor.example/reweave/internal/core/shard/held"
	"fernmoor.example/reweave/internal/core/shard/table"
)

// mostPassedOn bounds the postponed copies of one Tick, to a few milliseconds.
const mostPassedOn = 2048

// While the search is pressed, a held copy waits for its siblings before anything
// is looked up for it. By then a clean one has explained many, and the rest go to
// the search together.

// Pace is how a search that is short of CPU wants its copies. The zero value is all, at once.
type Pace struct {
	Wait time.Duration
	// Choosy leaves out a copy that looks like noise and shows no prefix in use, unless
	// another at its address is passed on.
	Choosy bool
}

func (s *searches) pace() Pace {
	if s.Pace == nil {
		return Pace{}
	}
	return s.Pace()
}

func (s *searches) pressed() bool { return s.pace().Wait > 0 }

// postponement says whether a copy waits to be searched.
type postponement uint8

const (
	notPostponed postponement = iota
	postponedForSiblings
	// postponedAsFaint is for one that a Choosy search wants only beside a better copy.
	postponedAsFaint
)

// want has a copy searched, unless the rest of its entry explains it.
func (s *searches) want(r *SearchRequest, faint bool) {
	r.postponed, s.postponed = postponedForSiblings, append(s.postponed, r)
	if faint {
		r.postponed = postponedAsFaint
	}
}

// passOn passes on the copies that have waited, each with the others at its address.
func (s *searches) passOn(clock time.Duration) {
	pace := s.pace()
	for left := mostPassedOn; left > 0 && len(s.postponed) > 0 && s.postponed[0].Since <= clock-pace.Wait; left-- {
		if left%table.WarmBatch == 0 {
			s.warmRequests(s.postponed[:min(table.WarmBatch, len(s.postponed))], pace)
		}
		first := pop(&s.postponed)
		if first.postponed != notPostponed && first.Finding() != nil && pace.Wait == 0 {
			s.out.Searches = append(s.out.Searches, first) // to learn from, or the search would see only the worst damage
		}
		if !first.goesAlone(pace) {
			continue
		}
		s.search(first, nil)
		for r := *s.requests.chain(first.addr); r != nil; r = r.next {
			if r.addr == first.addr && r.waits() {
				s.search(r, first)
			}
		}
	}
}

// warmRequests reads what search will need.
func (s *searches) warmRequests(requests []*SearchRequest, pace Pace) {
	var space [table.WarmBatch]*SearchRequest
	waiting := space[:0]
	for _, r := range requests {
		if r.goesAlone(pace) {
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
	s.warmMeters(len(waiting), func(i int) frame.NwkAddr { return waiting[i].addr })
}

func (r *SearchRequest) waits() bool { return r.postponed != notPostponed && r.Finding() == nil }

// goesAlone reports whether a copy is passed on for its own sake.
func (r *SearchRequest) goesAlone(pace Pace) bool {
	return r.waits() && (!pace.Choosy || r.postponed != postponedAsFaint)
}

// search looks up what the search needs of the meters at a copy's address,
// unless that has just been done for a neighbour there.
func (s *searches) search(r, neighbour *SearchRequest) {
	layout, size := s.layoutOf(r.Report), len(r.Report.Frame())
	r.postponed, r.Spare, r.Solvent = notPostponed, s.Budget.Spare(), s.Budget.Solvent()
	s.out.Searches = append(s.out.Searches, r)
	if r.Reason == api.Reason_REASON_NOISE {
		r.Foreign = s.shard.Sessions.AnyAtNwkAddr(r.addr) || s.Noise(r.Report, layout) // if registered, it has failed the test already
	}
	scope := s.scopeOf(r.Report, r.Number >= held.Again)
	if neighbour != nil && neighbour.Senders != nil && len(neighbour.Report.Frame()) == size && s.layoutOf(neighbour.Report).IsStandard() == layout.IsStandard() && scope.isUsual() {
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

// isFaint reports whether a copy looks like noise, and its end is no meter's. If its address is
// none either, it is hopeless, as most noise is. It is held all the same, since a few
// real copies are too, and their siblings may explain them.
func (s *searches) isFaint(h *held.Copy, layout *frame.Layout) bool {
	// A plain frame has its prefix beside its address, so one burst often spoils both.
	if h.Reason != api.Reason_REASON_NOISE || layout.IsStandard() {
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
