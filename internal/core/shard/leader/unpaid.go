package leader

import (
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard/kept"
)

// What a far search finds with trials that the budget could not pay for needs a second frame, which may never come.
// So its address is searched again, and paid for, once the budget has saved enough.
//
// An address joins the queue before the outcome of an unpaid trial is known, or because its meter is silent. So the frames that match
// nothing are searched again just as the others are, and pay for them. An election loses the queue, but not the silences.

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
}

type unpaidQueue struct {
	addrs  []frame.DevAddr
	wanted map[frame.DevAddr]int // the trials to save up for each
}

// queueUnpaid puts an address in its queue, unless that is full, and adds to the trials that it wants.
func (k *retries) queueUnpaid(addr frame.DevAddr, trials int) {
	q := &k.unpaid.queues[1]
	for r := range k.shard.Sessions.Find(addr) {
		if m := k.shard.Sessions.At(r); m.Live() && (!k.shard.Counters.IsProven(r) || m.UnitsSinceHeard(k.workedAt+k.skew) >= silentUnits) {
			q = &k.unpaid.queues[0]
		}
	}
	q.add(addr, trials, k.limits.MostFarFrames)
}

func (q *unpaidQueue) add(addr frame.DevAddr, trials, most int) {
	if len(q.addrs) == 0 {
		q.wanted = map[frame.DevAddr]int{}
	}
	if q.wanted[addr] == 0 {
		if len(q.addrs) >= most {
			return
		}
		q.addrs = append(q.addrs, addr)
	}
	q.wanted[addr] = min(max(q.wanted[addr]+trials, leastWanted), mostWanted)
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
