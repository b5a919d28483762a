package leader

import (
	"bytes"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/repair/infer"
	"fernmoor.example/reweave/internal/shard/held"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// SearchRequest is a held copy that the leader wants explained. Its fields are in an order that takes
// 80 bytes, which space.HeldBytes counts on.
type SearchRequest struct {
	*held.Copy
	// Senders are the meters at the address that it shows whose next reading can be predicted.
	Senders []infer.Sender
	finding atomic.Pointer[[]byte]
	next    *SearchRequest // in its requestIndex
	// Counters are those of the meters there, unless it is Foreign.
	Counters repair.Counters
	addr     frame.NwkAddr
	// Foreign says that it is too unlike the fleet's frames to be searched alone.
	Foreign bool
	// Funds are those of the risk budget when it came.
	Funds Funds
	// Lead is what came of looking it up.
	Lead    Lead
	passage passage
}

// Funds say what the risk budget can afford.
type Funds uint8

// Spare funds can pay for the least likely candidates, and Solvent ones are at least not low.
const (
	Low Funds = iota
	Solvent
	Spare
)

func (s *searches) funds() Funds {
	switch {
	case s.Budget.Spare():
		return Spare
	case s.Budget.Solvent():
		return Solvent
	}
	return Low
}

// Finding returns the encoded finding once the leader has found the copy's
// transmission, and nil until then. It is safe to call from any goroutine.
func (r *SearchRequest) Finding() []byte {
	if f := r.finding.Load(); f != nil {
		return *f
	}
	return nil
}

// Explain sets what Finding returns.
func (r *SearchRequest) Explain(f *record.Finding) {
	r.finding.Store(new(f.Append(make([]byte, 0, 32+len(f.Frame)))))
}

// unshared stands for the finding of a copy that the search will never see.
var unshared = []byte{}

// explain is Explain, but encodes the finding only if the search may read it.
func (s *searches) explain(r *SearchRequest, f *record.Finding) {
	if r.waits() && (!r.isPostponed() || !s.teaching) {
		r.finding.Store(&unshared)
	} else {
		r.Explain(f)
	}
}

// searches sees to it that each held copy gets its verdict in time: that of a sibling, of
// the search, or at last the one that it was stored with.
type searches struct {
	*term
	keeper   *keeper
	glimpses *glimpses
	since    time.Duration // when the term began, on the shard's clock
	givenUp  uint64        // the copies before this number have been
	// unglimpsedBefore is past each copy that was held while glimpses waited. It is owed its own, though the pace has eased since.
	unglimpsedBefore uint64
	requests         requestIndex
	postponed        []*SearchRequest // oldest first
	lobby            lobby
	teaching         bool // as of the last Pace
	passes           passUpkeep
}

func (s *searches) resume(t *term, keeper *keeper, glimpses *glimpses, now time.Duration) {
	*s = searches{term: t, keeper: keeper, glimpses: glimpses, since: now + t.skew, requests: newRequestIndex(t.MaxHeld)}
	for h := range t.shard.Held.From(0) {
		t.room.Charge(h.Report.Station())
		s.watch(h, s.addrOf(h), 0)
	}
	s.passOn(t.shard.Clock())
}

// watch explains a copy that has just been stored, or starts looking. The recent frames before some position have been tried.
func (s *searches) watch(h *held.Copy, addr frame.NwkAddr, since uint64) {
	if f, ok := s.recentOf(h, addr, since); ok {
		s.resolve(h, &f)
		return
	}
	r := &SearchRequest{Copy: h, addr: addr}
	s.requests.add(r)
	if !h.Intact() {
		s.want(r)
	}
}

// verified explains the copies that wait for a frame, and remembers it for
// those to come. For them, a confirmed frame's standard form is a repeat.
func (s *searches) verified(addr frame.NwkAddr, f record.Finding, seen *sighting, confirmed []byte, delivered bool) {
	for r := *s.requests.chain(addr); r != nil; r = r.next {
		if r.addr != addr || r.Finding() != nil {
			continue
		}
		if is, presumed := s.isOf(r.Copy, addr, &f, seen); is {
			own := f
			own.Presumed = presumed
			s.explain(r, &f)
			s.resolve(r.Copy, &own)
		}
	}
	if !delivered && len(seen.sources) == 0 {
		if _, known := s.recent.match(addr, f.Frame, 0); known {
			return
		}
	}
	f.Repeat = confirmed
	s.recent.add(addr, &f, seen)
}

// found is for a frame that may have been verified in another shard.
func (s *searches) found(number uint64, f *record.Finding, vouched []byte) {
	h := s.shard.Held.Get(number)
	if h == nil {
		return
	}
	heard := h.Report.Frame()
	if h.Intact() && !bytes.Equal(heard, f.Frame) || !bytes.Equal(heard, vouched) && !repair.CopyOf(s.layoutOf(h.Report), heard, f.Frame) {
		return
	}
	if r := *s.requests.link(s.addrOf(h), h); r != nil {
		if r.Finding() != nil {
			return
		}
		s.explain(r, f)
	}
	own := *f // which may have been presumed of another copy
	own.Presumed = f.Presumed && bytes.Equal(heard, vouched)
	s.resolve(h, &own)
}

func (s *searches) addrOf(h *held.Copy) frame.NwkAddr {
	return s.layoutOf(h.Report).NwkAddr(h.Report.Frame())
}

func (s *searches) recentOf(h *held.Copy, addr frame.NwkAddr, since uint64) (record.Finding, bool) {
	if h.Intact() {
		return s.recent.match(addr, h.Report.Frame(), 0)
	}
	return s.sibling(addr, h.Report, since)
}

func (s *searches) isOf(h *held.Copy, addr frame.NwkAddr, f *record.Finding, seen *sighting) (is, presumed bool) {
	if h.Intact() {
		return bytes.Equal(h.Report.Frame(), f.Frame), false
	}
	return s.isCopy(h.Report, addr, f, seen)
}

func (s *searches) released(h *held.Copy, addr frame.NwkAddr) {
	s.out.Waits = append(s.out.Waits, s.shard.Clock()-h.Since)
	s.requests.remove(addr, h)
}

// giveUp ends the wait of the copies whose time has run out. A new leader searches for
// a while before it gives up on any, unless the copy would miss its deadline.
func (s *searches) giveUp(clock time.Duration) {
	s.passes.tick(s.term, clock-s.since)
	heldBy := clock - timing.Hold
	if clock < s.since+timing.Resume {
		heldBy = clock - timing.HoldAtMost
	}
	before := s.givenUp
	for h := range s.shard.Held.From(before) {
		if h.Since > heldBy {
			break
		}
		if h.Intact() {
			s.keeper.lastChance(clock-s.skew, h)
		}
		before = h.Number + 1
	}
	if before > s.givenUp {
		s.log.GiveUp(before)
		s.givenUp = before
	}
}

// warmEvents takes at most table.WarmBatch. It gives those of held copies their addresses.
func (s *searches) warmEvents(events []event) {
	var space [table.WarmBatch]frame.NwkAddr
	addrs := space[:0]
	for i := range events {
		if h := events[i].held; h != nil {
			s.warmed += h.Report[0] + h.Report[record.HeaderBytes]
		}
	}
	for i := range events {
		switch e := &events[i]; e.kind {
		case eventVerified:
			addrs = append(addrs, e.addr)
		case eventHeld, eventReleased:
			e.addr = s.addrOf(e.held)
			addrs = append(addrs, e.addr)
		default:
		}
	}
	var sum byte
	var firsts [len(space)]*SearchRequest
	for i, addr := range addrs {
		sum, firsts[i] = sum+byte(s.recent.bucket(addr)[0]), *s.requests.chain(addr)
	}
	for _, first := range firsts[:len(addrs)] {
		if first != nil {
			sum += byte(first.addr)
		}
	}
	s.warmed += sum
}
