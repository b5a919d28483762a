package retry

import (
	"maps"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/verify"
)

// What a far search finds with trials that the budget could not pay for needs a second frame, which may never come.
// So the frames at its address are searched again, as fast as the budget's savings pay for that.
//
// An address is queued before the outcome of an unpaid trial is known, or because its meter is silent. So the frames that match
// nothing are searched again just as the others are, and pay for them. A new leader has no queue, so it reviews all the frames that wait.
//
// Strangers can send more frames than the cap could pay whole searches for, and nothing but the search tells theirs from a meter's.
// So a search goes one verify.Depth at a time, and each depth has its own lane and share of the savings. In a lane the addresses take
// turns, and an address's frames go oldest first for each station. A short jump thus waits only for other frames' short
// searches, and no frame waits for a later one of its station and address.

// savings makes those searches.
type savings struct {
	*jobs
	lanes  lanes
	review review
	// retriedUpgrade says that this leader has begun the review that an upgrade calls for.
	retriedUpgrade bool
	// readAt is when it may have another Round, and reviewed says that the last was a review's.
	readAt   time.Duration
	reviewed bool
	// short says that the last step could not be paid for.
	short bool
	// clearAt is when the pressing lanes were last empty.
	clearAt time.Duration
	// shortFor is for how much of the time since then the leader has run, and lacked the savings for them.
	shortFor time.Duration
	// settled has, by address, an offset before which all frames have had their whole search.
	settled map[frame.DevAddr]uint64
	// proven names the frames that need none, and that may yet stay kept.
	proven map[uint64]bool
	// mends counts the times that bad blocks have become readable.
	mends uint64
}

// progress is how far the searches from savings have come at one address.
type progress struct {
	cursors  [verify.Depths]cursor
	basis    uint64 // with which those were reached, or 0 before the first turn
	mends    uint64 // likewise
	restarts int
	pressing bool
	written  uint64 // the bytes of steps, as of the last time that it was queued
	end      uint64 // of the kept frames, since when none has moved
	queued   [laneCount]bool
	places   int // in the lanes' queues and hands
}

// find is a frame that a search from savings has proven.
type find struct {
	keptFrame
	hint
	proof entry.Proof
}

// queue has an address's frames searched. It is pressing if a meter there is silent or has yet to be heard.
func (s *savings) queue(addr frame.DevAddr) {
	pressing := false
	for r := range s.shard.Sessions.Find(addr) {
		m := s.shard.Sessions.At(r)
		pressing = pressing || m.Live() && (!s.shard.Counters.IsProven(r) || m.UnitsSinceHeard(s.clock()) >= silentUnits)
	}
	s.add(s.at(addr), pressing)
}

func (s *savings) add(j *job, pressing bool) {
	if j.paid == nil {
		j.paid = &progress{end: s.shard.Kept.End(), mends: s.mends}
		j.paid.restart(s.settled[j.addr])
	}
	j.paid.pressing = pressing
	j.paid.written, _ = s.leader.Steps()
	s.join(j, 0)
	s.settle(j)
}

// join leaves a job to a review if its lane is full.
func (s *savings) join(j *job, depth verify.Depth) {
	if !s.lanes.of(depth, j.paid.pressing).join(j, s.now, s.limits.MostFarFrames) {
		s.review.wanted = true
	}
}

// settle ends the progress of a job that is in no lane. To forget it costs only another search.
func (s *savings) settle(j *job) {
	const most = 1 << 18
	if j.paid.places > 0 {
		return
	}
	if before := j.paid.finished(); before > 0 {
		putWithin(&s.settled, most, j.addr, before)
	}
	j.paid = nil
	s.release(j)
}

// noteProven spares a frame its search.
func (s *savings) noteProven(name uint64) { putWithin(&s.proven, 1<<16, name, true) }

// putWithin first empties a map that is full.
func putWithin[K comparable, V any](m *map[K]V, most int, key K, value V) {
	if *m == nil || len(*m) == most {
		*m = map[K]V{}
	}
	(*m)[key] = value
}

// finished returns an offset before which all frames have had every depth.
func (p *progress) finished() uint64 {
	before := p.cursors[0].floor
	for _, c := range p.cursors {
		before = min(before, c.floor)
	}
	return before
}

// restart also voids the turns in hand.
func (p *progress) restart(floor uint64) {
	for depth := range p.cursors {
		p.cursors[depth] = cursor{floor: floor}
	}
	p.basis, p.restarts = 0, p.restarts+1
}

// restart is for a job whose sessions have changed. A settled address is queued too, since its unpaid search
// may have lasted longer. That one takes the place of the search that a put brings, and does not queue it again.
func (s *savings) restart(j *job) {
	_, settled := s.settled[j.addr]
	if delete(s.settled, j.addr); j.paid != nil {
		j.paid.restart(0)
	}
	if settled || j.paid != nil {
		s.queue(j.addr)
	}
}

// rebase begins a job's unfinished searches again if its meters have moved, since their depths would no longer adjoin.
func (s *savings) rebase(j *job) {
	p, basis := j.paid, s.basisAt(j.addr)
	if p.mends != s.mends {
		s.restart(j)
	} else if p.basis != basis && p.basis != 0 {
		p.restart(p.finished())
		s.join(j, 0)
	}
	p.basis, p.mends = basis, s.mends
}

// noteMended has all frames searched again, since the cursors have passed those that could not be read.
func (s *savings) noteMended() { s.review.wanted, s.settled, s.mends = true, nil, s.mends+1 }

// nextRound returns nil unless it is time for one. The review and the lanes alternate.
func (s *savings) nextRound() (r *Round) {
	if s.now < s.readAt {
		return nil
	}
	first, second := s.nextReview, s.nextFetch
	if s.reviewed {
		first, second = second, first
	}
	if r = first(); r == nil {
		r = second()
	}
	return r
}

// nextFetch returns a Round for the next turns of the lanes that have none in hand, or nil.
func (s *savings) nextFetch() *Round {
	var turns []*turn
	read := 0
	_, applied := s.leader.Steps()
	for i := range s.lanes.all {
		for _, t := range s.lanes.all[i].nextTurns(min(s.limits.MostGathered/16+1, s.limits.MostGathered-read)) {
			if s.rebase(t.job); t.paid.written > applied { // a frame may still be on its way
				s.join(t.job, 0)
			}
			t.cursor, t.restarts = t.paid.cursors[t.lane.depth], t.paid.restarts
			read += t.reads
			t.from, turns = maps.Clone(t.from), append(turns, t) // another goroutine will read it
		}
	}
	if turns == nil {
		return nil
	}
	return &Round{turns: turns}
}

// takeRound hands a Round's frames to the review, or to their lanes.
func (s *savings) takeRound(r *Round) {
	if s.reviewed = r.reviews > 0; s.reviewed {
		s.reviewFrames(r)
	}
	for _, t := range r.turns {
		if r.failed {
			t.floor, t.more = t.paid.cursors[t.lane.depth].floor, true
		}
		if len(t.frames) == 0 {
			s.endTurn(t)
		} else {
			s.lanes.hand(t, s.now)
		}
	}
}

// endTurn queues a job for the rest of that depth, and for the next one that it has yet to finish.
func (s *savings) endTurn(t *turn) {
	p, depth := t.paid, t.lane.depth
	if t.restarts == p.restarts {
		if p.cursors[depth] = t.reached(); t.more || len(t.frames) > 0 {
			s.join(t.job, depth)
		}
		if s.shard.Kept.MovedSince(p.end) { // which may have taken its frames past the shallower cursors
			p.end = s.shard.Kept.End()
			s.join(t.job, 0)
		}
		for deeper := depth + 1; deeper < verify.Depths; deeper++ {
			if p.cursors[deeper].floor < p.cursors[depth].floor {
				s.join(t.job, deeper)
				break
			}
		}
	}
	p.places--
	s.settle(t.job)
}

// canStep reports whether it has frames in hand, and is not known to lack the savings for them.
func (s *savings) canStep() bool { return !s.short && s.lanes.next() != nil }

// step returns how much of the work it has used. A trial counts twice, as in any far search.
func (s *savings) step(work int) (used int) {
	for s.short = false; used < work && s.canStep(); {
		l := s.lanes.next()
		t := l.inHand[0]
		s.rebase(t.job)
		if len(t.frames) == 0 || t.restarts != t.paid.restarts || len(t.finds) > 0 || t.isOver(s.now) { // a find may prove the others
			s.endTurn(pop(&l.inHand))
			continue
		}
		trials := s.search(t)
		s.lanes.charge(l, trials)
		used += 2*trials + 1
	}
	return used
}

// search makes a step for a turn's first frame.
func (s *savings) search(t *turn) (trials int) {
	f := t.frames[0]
	layout, name := s.layoutOf(f.report), nameOf(f.report)
	if !s.shard.Kept.Waits(f.offset) || s.proven[name] {
		t.nextFrame()
		return 0
	}
	meters, proofs := s.leader.MetersAt(layout, t.addr)
	t.search.Depth, t.search.MostWraps = t.lane.depth, s.limits.FarWraps
	result, paid := s.leader.Budget().StepFromSavings(&t.search, layout, f.report.Frame(), meters, searchTurn)
	s.noteMIC(result, proofs, f.report)
	switch s.short = !paid; {
	case result.OK:
		p := proofs[result.Meter]
		p.FCnt = result.FCnt
		t.finds = append(t.finds, find{f, hint{s.shard.Sessions.At(p.Session).ID(), p.FCnt, true}, p})
		t.paid.pressing = t.paid.pressing || meters[result.Meter].Gaps.Open(meters[result.Meter].ID, p.FCnt)
		s.noteProven(name)
		s.markDue(t.addr, kept.Changed)
	case !result.Starved:
		t.nextFrame()
	}
	return result.Failed
}

// patience outlasts a storm.
const patience = time.Hour

// saveUp is to be called once a second. It leaves repair all that it wants through a storm, but not for so long that frames could expire.
func (s *savings) saveUp() {
	const longWait = 6 * time.Hour
	budget := s.leader.Budget()
	pressing, likelySince := s.lanes.pressing(s.now)
	if !pressing || s.clearAt == 0 {
		s.clearAt, s.shortFor = s.now, 0
	} else if s.short {
		s.shortFor += time.Second
	}
	switch {
	case !pressing || !s.short:
	case s.now-s.clearAt < patience:
		budget.SaveForFar(s.now)
	case s.now-likelySince < longWait:
		budget.TakeForFar(s.now, 1.0/8)
	default:
		budget.TakeForFar(s.now, 1.0/2)
	}
}
