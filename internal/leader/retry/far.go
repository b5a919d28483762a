package retry

import (
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/verify"
)

// farSearch looks for the counters of one station's kept frames at one address,
// which no Window had. It goes on where it stopped. Stations take turns, and so
// do each one's searches, so a hopeless one holds up no other.
type farSearch struct {
	job     *job
	station uint64
	plain   bool       // such frames have a search of their own, since it is short and the savings make up for none
	frames  []farFrame // in the order of their coming, and none once it is over
	turns   int
	ofRound bool
}

type farFrame struct {
	verify.FarSearch
	report record.Report
	name   uint64
	cause  searchCause
	// position is one from which its address is due. Each frame has its own, since a
	// search that always gets new ones is never over, and would keep all later addresses due.
	position uint64
	// unpaid says that some of its trials were.
	unpaid bool
	// basis is what basisAt gave at its last step, if it has made one.
	basis uint64
}

// basisAt sums up what a search's guesses start from: the sessions, their ways of sending, and roughly their counters. It is odd, and so never 0.
func (s *jobs) basisAt(addr frame.DevAddr) (sum uint64) {
	for r := range s.shard.Sessions.Find(addr) {
		if m := s.shard.Sessions.At(r); m.Usable() {
			sum += codec.Mix(m.ID() ^ (uint64(m.Next()/verify.Behind)<<32 | uint64(m.Kind())<<16 | uint64(m.Profile())<<8 | uint64(m.Sending())<<4 | uint64(m.Version())))
		}
	}
	return sum | 1
}

// searchCause says why a frame is searched.
type searchCause uint8

const (
	onArrival searchCause = iota
	// afterPut is for a Round that a change to a session called for.
	afterPut
	// afterSearch is for any other Round. The frame's own match may have set that off, while the frames that
	// matched nothing are left alone. So paying for such a search would not count its risk.
	afterSearch
)

// hint names its session by ID, since the sweep may move that to another row before a Round comes.
type hint struct {
	session uint64
	fcnt    uint32
	paid    bool
}

func (s *farSearches) hintsOf(j *job) (hints []verify.Hint) {
	all := slices.Clone(j.hints)
	for _, f := range j.finds {
		all = append(all, f.hint)
	}
	for _, h := range all {
		for r := range s.shard.Sessions.Find(j.addr) {
			if s.shard.Sessions.At(r).ID() == h.session {
				hints = append(hints, verify.Hint{Match: verify.Match{Meter: uint32(r), FCnt: h.fcnt}, Paid: h.paid})
			}
		}
	}
	return hints
}

// nameOf is the same for the copies of a frame.
func nameOf(r record.Report) uint64 { return xxhash.Sum64(r.Frame()) }

// farSearches see to it that each frame that waits at an address gets one whole search for each change
// of the sessions there. Only a few of them are in memory at a time, and a further Round fetches the next.
type farSearches struct {
	*jobs
	savings *savings

	byStation map[uint64]*stationSearches
	turns     []uint64 // the stations that have any
	// Counts of frames: all, and those of searches that a Round began.
	count, ofRounds int
	// remembered has the jobs that have been given a cursor, and found the frames whose counters a search has found.
	remembered []*job
	found      verify.Seen
}

// searched is how far the searches at one address have come.
type searched struct {
	running []*farSearch
	// done names the frames that have had theirs. So each Round that a search calls for gets further than the last.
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

func (s *farSearches) begin(j *job, r record.Report, cause searchCause) {
	station, name, ofRound, plain := r.Payer(), nameOf(r), cause != onArrival, s.layoutOf(r).HasOnlyMIC()
	if j.far == nil {
		j.far, s.remembered = &searched{}, append(s.remembered, j)
	}
	here := j.far
	if here.idleFrom = s.now; ofRound && here.done[name] {
		return
	}
	own := s.byStation[station]
	if own == nil {
		own = &stationSearches{}
		s.byStation[station], s.turns = own, append(s.turns, station)
	}
	at := slices.IndexFunc(here.running, func(other *farSearch) bool { return other.station == station && other.plain == plain })
	switch room := (admit.Quota[int]{Limit: s.limits.MostFarFrames, Used: s.count}); {
	case at >= 0 && slices.ContainsFunc(here.running[at].frames, func(f farFrame) bool { return f.name == name }):
		return
	case at >= 0 && len(here.running[at].frames) == mostInASearch || !room.Allows(own.count):
		if at >= 0 {
			here.leftOut = true
		} else {
			s.postpone(j, briefPause)
		}
		if cause != afterSearch && !plain { // the search that it gets later will be unpaid
			s.savings.queue(j.addr)
		}
		return
	case at < 0:
		fresh := &farSearch{job: j, station: station, plain: plain, ofRound: ofRound}
		if ofRound { // a new frame's own step makes it due
			s.markDue(j.addr, kept.InHand)
		}
		at, here.running, own.queue = len(here.running), append(here.running, fresh), append(own.queue, fresh)
	case here.running[at].newest().position < s.dueEnd():
		s.markDue(j.addr, kept.InHand)
	}
	one := here.running[at]
	one.frames = append(one.frames, farFrame{report: slices.Clone(r), name: name, cause: cause, position: s.dueEnd()})
	s.recount(one, 1)
}

func (one *farSearch) newest() *farFrame { return &one.frames[len(one.frames)-1] }

func (s *farSearches) recount(one *farSearch, by int) {
	s.count += by
	s.byStation[one.station].count += by
	if one.ofRound {
		s.ofRounds += by
	}
}

// drop ends the searches for some frames at an address.
func (s *farSearches) drop(here *searched, which func(farFrame) bool) {
	here.running = slices.DeleteFunc(here.running, func(one *farSearch) bool {
		before := len(one.frames)
		one.frames = slices.DeleteFunc(one.frames, which)
		s.recount(one, len(one.frames)-before)
		return len(one.frames) == 0
	})
}

// restartSearches is for a job whose sessions have changed.
func (j *job) restartSearches() {
	if here := j.far; here != nil {
		here.done = nil
		for _, one := range here.running {
			for i := range one.frames {
				one.frames[i].FarSearch = verify.FarSearch{}
			}
		}
	}
}

// forgetFound lets the frames that gave hints be searched again. A Round that began
// before such a frame was stored has used up its hint, and the next one needs it.
func (here *searched) forgetFound() {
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
				first = min(first, one.frames[0].position)
			}
		}
	}
	return first
}

// forgetIdle drops what is known of the addresses whose searches have long been over.
func (s *farSearches) forgetIdle() {
	s.remembered = slices.DeleteFunc(s.remembered, func(j *job) bool {
		if j.far != nil && !j.searching() && s.now-j.far.idleFrom > time.Minute && !j.awaits(forPause|forRound) {
			j.far = nil
			s.release(j)
		}
		return j.far == nil
	})
}

// step returns how much of the work it has used. A trial counts twice,
// so that searches without end take less than a backlog may.
func (s *farSearches) step(work int) (used int) {
	for used < work && len(s.turns) > 0 {
		station := pop(&s.turns)
		own := s.byStation[station]
		if len(own.queue) == 0 {
			delete(s.byStation, station)
			continue
		}
		one := pop(&own.queue)
		if len(one.frames) > 0 {
			used += 2 * s.turn(one)
		}
		if len(one.frames) > 0 {
			own.queue = append(own.queue, one)
		}
		s.turns = append(s.turns, station)
	}
	return used
}

func (s *farSearches) turn(one *farSearch) (trials int) {
	j := one.job
	f, here := &one.frames[one.turns/turnsAFrame%len(one.frames)], j.far
	one.turns++
	layout, name := s.layoutOf(f.report), f.name
	meters, proofs := s.leader.MetersAt(layout, j.addr)
	if f.basis == 0 && f.cause == afterPut { // the search leaves out the Window, in which a Round has just failed
		s.noteMIC(verify.Try(layout, f.report.Frame(), meters, verify.Window, len(meters)), proofs, f.report)
	}
	if basis := s.basisAt(j.addr); basis != f.basis {
		if f.basis != 0 { // the frame may now lie among the guesses that are over, or in the Window, which only a Round tries
			f.FarSearch = verify.FarSearch{}
			s.markDue(j.addr, kept.Changed)
		}
		f.basis = basis
	}
	// The last frame of a search goes furthest, since it holds up no other, and one that is found proves all of its run.
	f.MostWraps = s.limits.FarWraps
	f.Thorough = len(one.frames) == 1 && !here.leftOut && s.count <= 1+s.limits.MostFarFrames/8
	var result verify.Result
	var paid bool
	if f.cause == afterSearch {
		result = f.Step(layout, f.report.Frame(), meters, searchTurn)
	} else {
		result, paid = s.leader.Budget().PayForStep(s.now, one.station, &f.FarSearch, layout, f.report.Frame(), meters, searchTurn)
		if !layout.HasOnlyMIC() && !paid && !f.unpaid { // whatever the step has found
			f.unpaid = true
			s.savings.queue(j.addr)
		} else if others := len(one.frames)+len(here.running) > 2 || here.leftOut; others && paid && result.OK &&
			meters[result.Meter].Gaps.Open(meters[result.Meter].ID, result.FCnt) {
			s.savings.add(j, true) // for the other frames, whose paid searches end here
		}
	}
	// The other version's ways come last. A fleet that sends it would take days to fail all the others first.
	if result.OnlyMIC && verify.LeadsToOtherVersion(layout, f.report.Frame(), meters[result.Meter], result.FCnt) {
		result, paid = verify.Result{OK: true, Meter: result.Meter, FCnt: result.FCnt, Failed: result.Failed}, false
	}
	s.noteMIC(result, proofs, f.report)
	if result.Starved {
		return result.Failed + 1
	}
	if here.done == nil {
		here.done = map[uint64]bool{}
	}
	here.idleFrom, here.done[name] = s.now, true
	if result.OK { // the Round begins the others again, if they are still needed
		j.hints = append(j.hints, hint{s.shard.Sessions.At(proofs[result.Meter].Session).ID(), result.FCnt, paid})
		here.found = append(here.found, name)
		s.found.Add(f.report.Frame(), 0, 0)
	}
	s.drop(here, func(other farFrame) bool { return result.OK || other.name == name })
	s.after(j, result.OK)
	return result.Failed + 1
}

// noteMIC lets the leader name a meter whose AppSKey is wrong. It takes nothing else from the trials.
func (s *jobs) noteMIC(result verify.Result, proofs []entry.Proof, r record.Report) {
	if result.OnlyMIC {
		p := proofs[result.Meter]
		p.FCnt = result.FCnt
		s.leader.NoteMIC(p, r)
	}
}

// after calls for the next Round of an address, if its searches are over and have found a counter or left a frame out.
func (s *farSearches) after(j *job, found bool) {
	switch here := j.far; {
	case j.searching():
	case found || here != nil && here.leftOut:
		here.leftOut = false
		s.markDue(j.addr, kept.Changed)
	case j.pages != nil: // a hint may be for a frame on another page
	case j.awaits(forPause) && j.pause.lasts != damagePause: // or for one that the risk budget starved, and the searches must not begin all over again
	default:
		j.hints = nil
		here.forgetFound()
	}
}
