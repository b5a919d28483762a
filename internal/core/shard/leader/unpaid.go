package leader

import (
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard/kept"
	"fernmoor.example/reweave/internal/core/verify"
)

// What a far search finds with trials that the budget could not pay for needs a second frame, which may never come.
// So its address is searched again, and paid for, once the budget has saved enough.
//
// An address joins the queue before the outcome of an unpaid trial is known, or because its meter is silent. So the frames that match
// nothing are searched again just as the others are, and pay for them. A new leader has no queue, so it reviews all the frames that wait.

const (
	// A search is expected to take at least leastWanted trials, and is begun once mostWanted are saved, however many it may take.
	leastWanted, mostWanted = 1 << 11, 1 << 20
	// Up to unpaidAtOnce addresses of each queue are considered in a second.
	unpaidAtOnce = 256
)

// unpaid is the addresses that wait for that.
type unpaid struct {
	// The first queue is for meters that are silent, have yet to be heard, or have just been found. Most frames in the second are strangers'.
	queues [2]unpaidQueue
	begun  []frame.DevAddr // the last that were made due
	review review
	// spent names the frames whose last search was from savings, and went all the way.
	spent map[uint64]bool
	// stopped has the searches for which the savings ran out, by their frames' names. One address's may take
	// more than can ever be saved, so each must go on from there. stops counts those that were added.
	stopped map[frame.DevAddr]map[uint64]stoppedSearch
	stops   int
}

// stoppedSearch is a farFrame as it was before the first step that went unpaid.
type stoppedSearch struct {
	verify.FarSearch
	basis uint64
}

// review is a pass over the frames that wait, for addresses that the queues may lack.
type review struct {
	wanted, running bool
	from            uint64        // an offset
	at              time.Duration // when it may read its next frames
}

// reviewAfter leaves a new leader time for more pressing work.
const reviewAfter = 10 * time.Second

type unpaidQueue struct {
	addrs  []frame.DevAddr
	wanted map[frame.DevAddr]int // the trials to save up for each
}

// queueUnpaid puts an address in its queue, and adds to the trials that it wants.
func (k *retries) queueUnpaid(addr frame.DevAddr, trials int) {
	q := &k.unpaid.queues[1]
	for r := range k.shard.Sessions.Find(addr) {
		if m := k.shard.Sessions.At(r); m.Live() && (!k.shard.Counters.IsProven(r) || m.UnitsSinceHeard(k.workedAt+k.skew) >= silentUnits) {
			q = &k.unpaid.queues[0]
		}
	}
	k.unpaid.add(q, addr, trials, k.limits.MostFarFrames)
}

// add leaves an address to a review if the queue is full.
func (u *unpaid) add(q *unpaidQueue, addr frame.DevAddr, trials, most int) {
	if len(q.addrs) == 0 {
		q.wanted = map[frame.DevAddr]int{}
	}
	if q.wanted[addr] == 0 {
		if len(q.addrs) >= most {
			u.review.wanted = true
			return
		}
		q.addrs = append(q.addrs, addr)
	}
	q.wanted[addr] = min(max(q.wanted[addr]+trials, leastWanted), mostWanted)
}

// nextReview returns a Retry for a review's next frames, or nil unless it is time and the queues have room for them.
func (u *unpaid) nextReview(now time.Duration, limits Limits) *Retry {
	v := &u.review
	if !v.wanted && !v.running || now < v.at || max(len(u.queues[0].addrs), len(u.queues[1].addrs)) > limits.MostFarFrames/2 {
		return nil
	}
	if !v.running {
		*v = review{running: true}
	}
	return &Retry{reviewFrom: v.from, reviews: max(1, min(limits.MostFarFrames, limits.MostGathered)/16)}
}

// reviewFrames queues the addresses of a Retry's frames, and ends it. A plain frame gets no search
// from savings. Nor is one that was rebuilt worth it, since nearly all that have waited in vain are wrong.
func (k *retries) reviewFrames(now time.Duration, r *Retry) {
	v := &k.unpaid.review
	v.running, v.at = r.failed || len(r.frames) == r.reviews, now+briefPause
	for _, f := range r.frames {
		if v.from = f.offset + 1; len(f.sources) == 0 && k.layoutOf(f.report).Profile() != frame.Plain && k.shard.Sessions.AnyAt(f.addr) {
			k.queueUnpaid(f.addr, 0)
		}
	}
	k.endRetry(now)
	k.retryFrom = now // it has not searched the index, and the due addresses must come before its next frames
}

// noteSpent makes room for the frames that wait behind one. To forget it costs only another search.
func (u *unpaid) noteSpent(name uint64) {
	const most = 1 << 16
	if u.spent == nil || len(u.spent) == most {
		u.spent = map[uint64]bool{}
	}
	u.spent[name] = true
}

// noteStopped must not depend on what the unpaid step has found.
func (u *unpaid) noteStopped(addr frame.DevAddr, name uint64, s stoppedSearch) {
	const most = 1 << 12
	if _, known := u.stopped[addr][name]; !known {
		if u.stops%most == 0 {
			u.stopped = map[frame.DevAddr]map[uint64]stoppedSearch{}
		}
		u.stops++
	}
	if u.stopped[addr] == nil {
		u.stopped[addr] = map[uint64]stoppedSearch{}
	}
	u.stopped[addr][name] = s
}

// searchUnpaid makes as many addresses due as the budget can pay for, once the last ones have had their searches.
// None overtakes another in its queue, or a long search would never be saved up for.
func (k *retries) searchUnpaid(now time.Duration) {
	u := &k.unpaid
	if slices.ContainsFunc(u.begun, k.spendsSavings) {
		return
	}
	saved := k.Budget.FarTrials()
	u.begun = u.begun[:0]
	for i := range u.queues {
		q := &u.queues[i]
		for range min(len(q.addrs), unpaidAtOnce) {
			if q.wanted[q.addrs[0]] > saved {
				if i == 0 {
					k.Budget.SaveForFar(now)
				}
				return
			}
			if addr := pop(&q.addrs); k.far.runningAt(addr) || len(k.hints[addr]) > 0 { // a Retry would pass over the frames in hand
				q.addrs = append(q.addrs, addr)
			} else {
				saved, u.begun = saved-q.wanted[addr], append(u.begun, addr)
				delete(q.wanted, addr)
				k.markDue(addr, kept.Saved)
			}
		}
	}
}

// spendsSavings reports whether an address has such a search, or is in the Retry that begins them.
func (k *retries) spendsSavings(addr frame.DevAddr) bool {
	return k.retry != nil && k.retry.why[addr]&kept.Saved != 0 || k.far.runningAt(addr) && slices.ContainsFunc(k.far.byAddr[addr].running, func(one *farSearch) bool {
		return slices.ContainsFunc(one.frames, func(f farFrame) bool { return f.cause == afterSaving })
	})
}
