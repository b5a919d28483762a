package verify

import (
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
)

// A station owes for the true frames that fail under a list's wrong keys, since nothing tells them from forgeries until the keys are
// right. By then it may be shut out, and so would those frames be. So each frame that was charged on the imported ground has an appeal:
//
//  1. In the look that a put sets off, it is judged as if its station owed nothing, whether it matches or not. A failure is charged as ever.
//  2. Once it is believed, its station no longer owes what it cost. The bucket gets nothing back, since that risk was taken.
//
// A forgery wins none, so a forger stays shut out. Only the debts change, and the cap does not rest on those.

// mostAppeals is more than a full bucket can pay for. The oldest are dropped, whose debts income has forgiven most.
const mostAppeals = 1024

type appeal struct {
	copy uint64  // names a frame and its station
	cost float32 // as it is saved
	// addr is the frame's, so that an erasure can find it. It is 0 if the appeal is from before DropAppeals was first called.
	addr frame.DevAddr
}

// appeals are saved with the buckets, so no election or split forgets them. The oldest is first.
type appeals []appeal

func copyName(f Frame) uint64 { return fingerprint(f.Data, f.Station, 0) }

// costOf returns 0 for a frame that has no appeal.
func (all appeals) costOf(f Frame) float32 {
	if len(all) == 0 {
		return 0
	}
	name := copyName(f)
	if i := slices.IndexFunc(all, func(a appeal) bool { return a.copy == name }); i >= 0 {
		return all[i].cost
	}
	return 0
}

// set replaces a copy's appeal. A cost of 0 ends it.
func (all *appeals) set(fresh appeal) {
	*all = slices.DeleteFunc(*all, func(a appeal) bool { return a.copy == fresh.copy })
	if fresh.cost > 0 {
		*all = append((*all)[max(0, len(*all)+1-mostAppeals):], fresh)
	}
}

func (p *plainBuckets) setAppeal(f Frame, cost float32) {
	a := appeal{copy: copyName(f), cost: cost}
	if p.appealsHaveAddrs && cost > 0 {
		a.addr = f.Layout.Addr(f.Data)
	}
	p.appeals.set(a)
	p.unsaved = a.append(p.unsaved)
}

// DropAppeals forgets those at some addresses, since each can confirm that a station has heard a frame. From the first call on, appeals are saved with their addresses.
func (b *Budget) DropAppeals(at func(frame.DevAddr) bool) {
	p, before := &b.plain, len(b.plain.appeals)
	p.appeals, p.appealsHaveAddrs = slices.DeleteFunc(p.appeals, func(a appeal) bool { return a.addr != 0 && at(a.addr) }), true
	p.refilled = p.refilled || len(p.appeals) < before // only a whole save takes them out of the state
}

// allowAppeal takes what a frame has just been charged. Leaders that know of no stamps know of no appeals either.
func (p *plainBuckets) allowAppeal(f Frame, d debit, trials int) {
	if p.refunds.allowed && d.bucket == imported && d.station == f.Station {
		p.setAppeal(f, p.appeals.costOf(f)+float32(float64(trials)*priceAfter(d.tests)))
	}
}

// pardon reports whether a frame had an appeal. The frame must have been believed, since a free match may change nothing.
func (p *plainBuckets) pardon(f Frame) bool {
	cost := float64(p.appeals.costOf(f))
	if cost == 0 {
		return false
	}
	p.setAppeal(f, 0)
	p.risk[imported].pardon(f.Station, cost)
	p.unsaved = appendRecord(p.unsaved, recordPardon, cost, f.Station)
	return true
}

// isShutOut reports whether a station cannot afford a frame's stake on the imported ground.
func (p *plainBuckets) isShutOut(now time.Duration, station Station, staked stakes) bool {
	return p.risk[imported].available(now, station, 0) < p.needed(staked[imported])
}
