package retry

import (
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/cold"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/verify"
)

// Round is one reading of kept frames. A Queue names addresses, an Index gathers their frames
// from the disk, and the Queue then tries one address after another, a little at each Tick.
type Round struct {
	addrs  []frame.DevAddr
	tidy   bool // it wants the oldest frames, whatever their addresses, to move them
	limits Limits
	format *frame.Format
	sides  sides
	thaws  thaws
	// If reviews is set, it wants so many frames from an offset on, whatever their addresses.
	reviews    int
	reviewFrom uint64
	// If turns is set, it wants their frames, and tries none.
	turns []*turn
	// The frames that waited when it began.
	first, end uint64
	gone       kept.Offsets
	// from has the page to read at each address that has several.
	from map[frame.DevAddr]page

	reread bool // the blocks that were bad are to be tried again

	gathered atomic.Bool // from then on all belongs to the Queue
	failed   bool
	unread   int                    // how many frames wait that could not be read
	mended   bool                   // some can that could not
	frames   []keptFrame            // by address, and then by offset
	waiting  map[frame.DevAddr]int  // how many frames did, at each of their addresses
	vacant   []frame.DevAddr        // at which none did
	rest     []frame.DevAddr        // whose frames did not fit
	next     map[frame.DevAddr]page // the page after this one, where there is any

	turned  bool   // the Queue has taken note of next
	covers  uint64 // the due addresses before this position
	current *attempt
	// satOut has the addresses at which a plain frame did, and believed counts the others at which one was delivered.
	satOut   []frame.DevAddr
	believed int
	// overtaken has the addresses of sessions that were put after it began, as far as position scanned.
	overtaken map[frame.DevAddr]bool
	scanned   uint64
}

func (r *Round) isForSavings() bool { return r.reviews > 0 || r.turns != nil }

type keptFrame struct {
	addr    frame.DevAddr
	offset  uint64
	report  record.Report
	sources []byte // if it was rebuilt
}

// sides is the part of a Round that finds out which child of a split gets each kept frame.
type sides struct {
	whole    codec.Range
	from, to uint64
	data     []byte
}

// rounds runs one Round after another.
type rounds struct {
	*jobs
	far      *farSearches
	savings  *savings
	renewals *renewals

	// Positions of due addresses.
	taken   uint64 // those before it have been taken up
	ownFrom uint64 // the first of this term
	retried uint64 // those before it have all been in a Round that has ended

	current  *Round
	members  []*job        // which wait forRound
	nextAt   time.Duration // when the next may begin
	written  uint64        // the bytes of steps, as of the end of the last one
	dueFirst bool          // the last one was for the savings
	unread   unread
	shutOut  shutOut
	expiryBy time.Duration // see awaitsExpiry
	noted    verify.Seen   // the addresses at which it has found a plain frame that must wait
}

// deliveryWork is what a kept frame costs beside its trials, counted in trials.
const deliveryWork = 8

// step returns how much of the work it has used.
func (k *rounds) step(work int) (used int) {
	if k.current == nil {
		k.begin()
	}
	for r := k.current; r != nil && r.gathered.Load() && used < work; r = k.current {
		switch {
		case !r.turned:
			r.turned = true
			k.turnPages(r)
			k.noteUnread(r)
			k.thaw(r)
		case r.sides.data != nil:
			k.leader.Write(entry.Step{Code: entry.Sorted, Number: r.sides.from, Data: r.sides.data})
			r.sides.data = nil
		case r.isForSavings():
			used += min(len(r.frames), r.reviews) + len(r.turns)
			k.endForSavings(r)
		case r.current != nil && k.hasMoved(r.current):
			r.frames, r.current = append(r.current.frames, r.frames...), nil
		case r.current != nil:
			result, trials := r.current.resolver.Step(k.now, work-used)
			used += trials
			if result != nil {
				used += deliveryWork * len(r.current.frames)
				k.leader.SaveRisk(k.now)
				k.conclude(r, result)
				r.current = nil
			}
		case len(r.frames) == 0 && len(r.vacant) > 0:
			used += k.reportVacant(r)
		case len(r.frames) == 0:
			k.end()
		case r.tidy:
			f := pop(&r.frames)
			k.leader.Write(entry.Step{Code: entry.MoveFrame, Number: f.offset, Report: f.report, Data: f.sources})
			used += deliveryWork
		case k.isOvertaken(r, r.frames[0].addr):
			pop(&r.frames)
			used++
		default:
			r.current = k.newAttempt(r)
		}
	}
	return used
}

func (k *rounds) begin() {
	for _, addr := range k.shutOut.take(k.now) {
		k.markDue(addr, kept.Put|kept.Changed)
	}
	if k.now < k.nextAt {
		return
	}
	if k.dueFirst {
		k.dueFirst = false
	} else if r := k.savings.nextRound(); r != nil {
		r.covers, k.dueFirst = k.taken, true
		k.gather(r)
		return
	}
	rested, restedFrom := k.takeRested()
	k.members = append(rested, k.takeDue()...)
	// Frames that wait no more give back their room only when none before them waits.
	store := k.shard.Kept
	sparse := store.Bytes() > k.leader.Room()/8 && store.Counts().Waiting < (store.End()-store.Floor())/2
	switch _, applied := k.leader.Steps(); {
	case len(k.members) > 0:
		addrs := make([]frame.DevAddr, len(k.members))
		for i, j := range k.members {
			addrs[i] = j.addr
		}
		k.retried = min(k.retried, restedFrom)
		k.gather(&Round{addrs: addrs, covers: k.taken})
	case k.unsorted() || k.unread.rereadDue(k.now):
		k.gather(&Round{covers: k.taken})
	case sparse && k.unread.count == 0 && applied >= k.written:
		k.gather(&Round{tidy: true, covers: k.taken})
	default:
		k.retried = k.taken
	}
}

// takeDue gives each address that has become due its job, and returns those that were not yet in the Round.
func (k *rounds) takeDue() (added []*job) {
	for end := k.dueEnd(); k.taken < end && !k.awaitsExpiry(); k.taken++ {
		due := k.shard.Kept.DueAt(k.taken)
		if k.taken < k.ownFrom { // how far the last leader came with it is not known
			due = due&^kept.InHand | kept.Changed
		}
		if due&kept.InHand != 0 {
			continue
		}
		j := k.at(due.Addr())
		if due&kept.Put != 0 {
			j.restartSearches()
			k.savings.restart(j)
		}
		if !j.awaits(forRound) {
			j.waits, added = j.waits|forRound, append(added, j)
		}
		j.cause |= due
		j.readAgain(due)
	}
	return added
}

func (k *rounds) unsorted() bool {
	_, from, to := k.shard.Kept.Unsorted()
	return from < to
}

func (k *rounds) gather(r *Round) {
	r.first, r.end, r.gone, r.limits = k.shard.Kept.Floor(), k.shard.Kept.End(), k.shard.Kept.Gone(), k.limits
	r.from, r.format = k.nextPages(), k.shard.Format
	r.thaws = thaws{
		search: k.shard.Cold.Search(k.shard.Range, cold.Sought{Addrs: r.addrs}), unixMs: k.leader.AgreedBeganMs(k.now),
		format: k.shard.Format, readsEarly: k.shard.Sessions.ReadsEarlyFrames(),
	}
	if r.reread = k.now >= k.unread.rereadAt; r.reread {
		k.unread.rereadAt = k.now + 2*time.Second
	}
	r.sides.whole, r.sides.from, r.sides.to = k.shard.Kept.Unsorted()
	k.current = r
}

func (k *rounds) end() {
	// The pause keeps the search of the index, at about 5 ns a frame, to a small part of a core.
	const pause, pausePerFrame = 50 * time.Millisecond, 100 * time.Nanosecond
	r := k.current
	// Those of a list that is mostly right get the same look again. Each round has under half of the last one's.
	if r.believed > len(r.satOut) {
		for _, addr := range r.satOut {
			k.markDue(addr, kept.Put|kept.Changed)
		}
	}
	if len(r.rest) > 0 {
		k.gather(&Round{addrs: r.rest, covers: r.covers})
		return
	}
	if r.failed {
		k.postponeAll(r, briefPause)
	}
	for _, j := range k.members {
		j.waits, j.cause, j.waited = j.waits&^forRound, 0, 0
		k.release(j)
	}
	if len(k.members) > 4*len(k.byAddr) {
		k.compact()
	}
	k.written, _ = k.leader.Steps()
	k.current, k.members, k.retried, k.nextAt = nil, nil, r.covers, k.now+pause+time.Duration(r.end-r.first)*pausePerFrame
}

func (k *rounds) endForSavings(r *Round) {
	k.savings.takeRound(r)
	k.end()
	k.savings.readAt, k.nextAt = max(k.nextAt, k.now+briefPause), k.now // the due addresses do not wait for that pause
}

// postponeAll is for a Round that may lack some of its addresses' frames.
func (k *rounds) postponeAll(r *Round, lasts time.Duration) {
	for _, addr := range r.addrs {
		k.postpone(k.at(addr), lasts)
	}
}

// isOvertaken reports whether a session was put at an address after a Round began. The Round may then
// lack the lowest of that session's frames, which should go first. The next one has them all.
func (k *rounds) isOvertaken(r *Round, addr frame.DevAddr) bool {
	if r.overtaken == nil {
		r.overtaken, r.scanned = map[frame.DevAddr]bool{}, r.covers
	}
	for end := k.dueEnd(); r.scanned < end; r.scanned++ {
		if due := k.shard.Kept.DueAt(r.scanned); due&kept.Put != 0 {
			r.overtaken[due.Addr()] = true
		}
	}
	return r.overtaken[addr]
}
