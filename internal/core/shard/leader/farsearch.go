package leader

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/admit"
	"fernmoor.example/reweave/internal/core/shard/codec"
	"fernmoor.example/reweave/internal/core/shard/kept"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/verify"
)

// farSearch looks for the counters of one station's kept frames at one address,
// which no Window had. It goes on where it stopped. Stations take turns, and so
// do each one's searches, so a hopeless one holds up no other.
type farSearch struct {
	addr     frame.DevAddr
	station  uint64
	frames   []farFrame // none once it is over
	turns    int
	position uint64 // its address is not due before it
	ofRetry  bool
}

type farFrame struct {
	verify.FarSearch
	report record.Report
	name   uint64
	cause  searchCause
	// failed counts its trials, and unpaid says that some were.
	failed int
	unpaid bool
	// basis is what basisOf gave at its last step, if it has made one.
	basis uint64
}

// basisOf sums up what a search's guesses start from: the ways of reading a frame, their odds, and roughly their counters. It is never 0.
func basisOf(meters []verify.Meter) (sum uint64) {
	for _, m := range meters {
		sum += codec.Mix(uint64(m.Next/verify.Behind)<<16 | uint64(m.Session.Profile)<<8 | uint64(m.Odds))
	}
	return sum | 1
}

// searchCause says why a frame is searched.
type searchCause uint8

const (
	onArrival searchCause = iota
	// afterPut is for a Retry that a change to a session called for.
	afterPut
	// afterSaving is for one that searchUnpaid did. The frame has had its search, so this one goes only as far as it is paid for.
	afterSaving
	// afterSearch is for any other Retry. The frame's own match may have set that off, while the frames that
	// matched nothing are left alone. So paying for such a search would not count its risk.
	afterSearch
)

// hint names its session by ID, since the sweep may move that to another row before a Retry comes.
type hint struct {
	session uint64
	fcnt    uint32
	paid    bool
}

func (k *retries) hintsAt(addr frame.DevAddr) (hints []verify.Hint) {
	for _, h := range k.hints[addr] {
		for r := range k.shard.Sessions.Find(addr) {
			if k.shard.Sessions.At(r).ID() == h.session {
				hints = append(hints, verify.Hint{Match: verify.Match{Meter: uint32(r), FCnt: h.fcnt}, Paid: h.paid})
			}
		}
	}
	return hints
}

// nameOf is the same for the copies of a frame.
func nameOf(r record.Report) uint64 { return xxhash.Sum64(r.Frame()) }

// farSearches see to it that each frame that waits at an address gets one whole search for each change
// of the sessions there. Only a few of them are in memory at a time, and a further Retry fetches the next.
type farSearches struct {
	byAddr    map[frame.DevAddr]*addrSearches
	byStation map[uint64]*stationSearches
	turns     []uint64 // the stations that have any
	// Counts of frames: all, and those of searches that a Retry began.
	count, ofRetries int
}

type addrSearches struct {
	running []*farSearch
	// done names the frames that have had theirs. So each Retry that a search calls for gets further than the last.
	done map[uint64]bool
	// found names those of them whose counters are among the hints. They are done only while the hints last.
	found    []uint64
	leftOut  bool // some frame found its station's search full
	idleFrom time.Duration
}

type stationSearches struct {
	queue []*farSearch
	count int
}

const (
	// mostInASearch frames are seldom too few, since the one that is found proves all of its run.
	mostInASearch = 16
	// A search's turn is so many trials. It goes on to another frame after a few.
	searchTurn, turnsAFrame = 256, 4
)

func newFarSearches() farSearches {
	return farSearches{byAddr: map[frame.DevAddr]*addrSearches{}, byStation: map[uint64]*stationSearches{}}
}

func (k *retries) searchFar(addr frame.DevAddr, r record.Report, cause searchCause) {
	s, station, name, ofRetry := &k.far, r.Station(), nameOf(r), cause != onArrival
	if cause == afterSaving && (k.layoutOf(r).Profile() == frame.Plain || k.unpaid.spent[name]) {
		return
	}
	here := s.byAddr[addr]
	if here == nil {
		here = &addrSearches{}
		s.byAddr[addr] = here
	}
	if here.idleFrom = k.workedAt; ofRetry && cause != afterSaving && here.done[name] {
		return
	}
	own := s.byStation[station]
	if own == nil {
		own = &stationSearches{}
		s.byStation[station], s.turns = own, append(s.turns, station)
	}
	at := slices.IndexFunc(here.running, func(other *farSearch) bool { return other.station == station })
	switch room := (admit.Quota[int]{Limit: k.limits.MostFarFrames, Used: s.count}); {
	case at >= 0 && here.running[at].takeOver(name, cause):
		return
	case at >= 0 && (len(here.running[at].frames) == mostInASearch || !room.Allows(own.count)):
		if cause == afterSaving {
			k.queueUnpaid(addr, 0)
		} else {
			here.leftOut = true
		}
		return
	case cause == afterSaving && !room.Allows(own.count):
		k.queueUnpaid(addr, 0)
		return
	case !room.Allows(own.count):
		k.postpone(addr, briefPause)
		return
	case at < 0:
		fresh := &farSearch{addr: addr, station: station, position: k.dueEnd(), ofRetry: ofRetry}
		if ofRetry { // a new frame's own step makes it due
			k.markDue(addr, kept.InHand)
		}
		at, here.running, own.queue = len(here.running), append(here.running, fresh), append(own.queue, fresh)
	}
	one := here.running[at]
	one.frames = append(one.frames, farFrame{report: slices.Clone(r), name: name, cause: cause})
	s.recount(one, 1)
}

// takeOver reports whether a search has a frame already. If so, it will not end sooner than one for this cause would.
func (one *farSearch) takeOver(name uint64, cause searchCause) bool {
	at := slices.IndexFunc(one.frames, func(f farFrame) bool { return f.name == name })
	if at >= 0 && one.frames[at].cause == afterSaving {
		one.frames[at].cause = cause
	}
	return at >= 0
}

func (s *farSearches) recount(one *farSearch, by int) {
	s.count += by
	s.byStation[one.station].count += by
	if one.ofRetry {
		s.ofRetries += by
	}
}

// runningAt reports whether an address has any.
func (s *farSearches) runningAt(addr frame.DevAddr) bool {
	here := s.byAddr[addr]
	return here != nil && len(here.running) > 0
}

// drop ends the searches for some frames at an address.
func (s *farSearches) drop(here *addrSearches, which func(farFrame) bool) {
	here.running = slices.DeleteFunc(here.running, func(one *farSearch) bool {
		before := len(one.frames)
		one.frames = slices.DeleteFunc(one.frames, which)
		s.recount(one, len(one.frames)-before)
		return len(one.frames) == 0
	})
}

// restart is for an address whose sessions have changed.
func (s *farSearches) restart(addr frame.DevAddr) {
	if here := s.byAddr[addr]; here != nil {
		here.done = nil
		for _, one := range here.running {
			for i := range one.frames {
				one.frames[i].FarSearch = verify.FarSearch{}
			}
		}
	}
}

// forgetFound lets the frames that gave hints be searched again. A Retry that began
// before such a frame was stored has used up its hint, and the next one needs it.
func (here *addrSearches) forgetFound() {
	if here == nil {
		return
	}
	for _, name := range here.found {
		delete(here.done, name)
	}
	here.found = nil
}

// from returns a position that is not after that of any address with a search.
func (s *farSearches) from() uint64 {
	first := uint64(math.MaxUint64)
	for _, own := range s.byStation {
		for _, one := range own.queue {
			if len(one.frames) > 0 {
				first = min(first, one.position)
			}
		}
	}
	return first
}

// forgetIdle drops what is known of the addresses whose searches have long been over.
func (k *retries) forgetIdle(now time.Duration) {
	maps.DeleteFunc(k.far.byAddr, func(addr frame.DevAddr, here *addrSearches) bool {
		return len(here.running) == 0 && now-here.idleFrom > time.Minute && !k.later.has(addr) && (k.retry == nil || k.retry.why[addr] == 0)
	})
}

// stepFarSearches returns how much of the work it has used. A trial counts twice,
// so that searches without end take less than a backlog may.
func (k *retries) stepFarSearches(now time.Duration, work int) (used int) {
	s := &k.far
	for used < work && len(s.turns) > 0 {
		station := pop(&s.turns)
		own := s.byStation[station]
		if len(own.queue) == 0 {
			delete(s.byStation, station)
			continue
		}
		one := pop(&own.queue)
		if len(one.frames) > 0 {
			used += 2 * k.stepFarSearch(now, one)
		}
		if len(one.frames) > 0 {
			own.queue = append(own.queue, one)
		}
		s.turns = append(s.turns, station)
	}
	return used
}

func (k *retries) stepFarSearch(now time.Duration, one *farSearch) (trials int) {
	f, here := &one.frames[one.turns/turnsAFrame%len(one.frames)], k.far.byAddr[one.addr]
	one.turns++
	layout, name := k.layoutOf(f.report), f.name
	meters := k.keptMetersAt(layout, one.addr)
	if basis := basisOf(meters); basis != f.basis {
		if f.basis != 0 { // the frame may now lie among the guesses that are over, or in the Window, which only a Retry tries
			f.FarSearch = verify.FarSearch{}
			k.markDue(one.addr, kept.Changed)
		} else if stopped := k.unpaid.stopped[one.addr][name]; f.cause == afterSaving && stopped.basis == basis {
			f.FarSearch = stopped.FarSearch
		}
		f.basis = basis
	}
	// The last frame of a search goes furthest, since it holds up no other, and one that is found proves all of its run.
	f.MostWraps, f.FromSavings = k.limits.FarWraps, f.cause == afterSaving
	f.Thorough = f.FromSavings || len(one.frames) == 1 && !here.leftOut && k.far.count <= 1+k.limits.MostFarFrames/8
	var result verify.Result
	var paid bool
	if f.cause == afterSearch {
		result = f.Step(layout, f.report.Frame(), meters, searchTurn)
	} else {
		before := stoppedSearch{f.FarSearch, f.basis}
		result, paid = k.Budget.PayForStep(now, one.station, &f.FarSearch, layout, f.report.Frame(), meters, searchTurn)
		if f.FromSavings && !paid {
			k.unpaid.noteStopped(one.addr, name, before)
		}
		if layout.Profile() != frame.Plain && !paid && !f.unpaid { // whatever the step has found
			f.unpaid = true
			delete(k.unpaid.spent, name)
			k.queueUnpaid(one.addr, leastWanted+2*f.failed)
		} else if others := len(one.frames)+len(here.running) > 2 || here.leftOut || f.FromSavings; others && paid && result.OK &&
			meters[result.Meter].Gaps.Open(meters[result.Meter].ID, result.FCnt) {
			k.unpaid.add(&k.unpaid.queues[0], one.addr, 0, k.limits.MostFarFrames) // for the other frames, whose paid searches end here
		}
	}
	if f.failed += result.Failed; result.Starved && (paid || !f.FromSavings) {
		return result.Failed + 1
	}
	if here.done == nil {
		here.done = map[uint64]bool{}
	}
	if here.idleFrom = k.workedAt; !result.Starved {
		if here.done[name] = true; f.FromSavings && paid && !result.OK {
			k.unpaid.noteSpent(name)
		}
	}
	if result.OK { // the Retry begins the others again, if they are still needed
		k.hints[one.addr] = append(k.hints[one.addr], hint{k.shard.Sessions.At(k.proof(result).Session).ID(), result.FCnt, paid})
		here.found = append(here.found, name)
		k.hinted.Add(f.report.Frame(), 0, 0)
	}
	k.far.drop(here, func(other farFrame) bool { return result.OK || other.name == name })
	k.afterFarSearches(one.addr, result.OK)
	return result.Failed + 1
}

// afterFarSearches calls for the next Retry of an address, if its searches are over and have found a counter or left a frame out.
func (k *retries) afterFarSearches(addr frame.DevAddr, found bool) {
	switch here := k.far.byAddr[addr]; {
	case k.far.runningAt(addr):
	case found || here != nil && here.leftOut:
		here.leftOut = false
		k.markDue(addr, kept.Changed)
	case k.pages[addr] != nil: // a hint may be for a frame on another page
	case k.later.awaitsRetry(addr): // or for one that the risk budget starved, and the searches must not begin all over again
	default:
		delete(k.hints, addr)
		here.forgetFound()
	}
}
