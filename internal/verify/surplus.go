package verify

import "time"

// The searches' bucket gets what all the others have no room for. What it has no room for either is the
// surplus, which would be thrown away. It has been earned and is spent once, so it adds nothing to the cap.

// mostSurplus is what each of its two uses can save: two million trials of a tag.
const mostSurplus = 2 * micRisk

// surplus is what is saved for plain's buckets, and for the far searches that went unpaid.
type surplus struct{ plain, far float64 }

// refilled are the grounds that get any. Strangers use up whatever the others have.
var refilled = [...]int{imported, expected, skipped, paired}

// ShareSurplus divides what has come since the last call, which should be about a second ago. Plain gets half, and all that the
// far searches have no room for. That goes to the emptiest of its buckets, a whole trial at a time, so that they seldom need saving.
// Repair gets only what none of those has room for, so no clean frame waits for its sake.
func (b *Budget) ShareSurplus(now time.Duration) {
	search, s, p := &b.tagged[searchBucket], &b.surplus, &b.plain
	search.advance(now)
	b.refuted.expire(now)
	forPlain := min(max(search.spilt/2, search.spilt-(mostSurplus-s.far)), mostSurplus-s.plain)
	s.plain, s.far, search.spilt = s.plain+forPlain, min(s.far+search.spilt-forPlain, mostSurplus), 0
	for s.plain >= micRisk {
		emptiest := &p.risk[refilled[0]]
		for _, which := range refilled {
			if p.risk[which].level < emptiest.level {
				emptiest = &p.risk[which]
			}
		}
		if emptiest.level+micRisk > emptiest.opening {
			if emptiest = &p.repairs.bucket; emptiest.level+micRisk > emptiest.opening && len(emptiest.debts) == 0 || !p.repairs.opened {
				return
			}
			b.totals.RepairEarned += micRisk
		}
		emptiest.receive(micRisk)
		s.plain, p.refilled = s.plain-micRisk, true
	}
}

// PlainRefilled reports whether plain's buckets have had any surplus since AppendPlain.
func (b *Budget) PlainRefilled() bool { return b.plain.refilled }

// SaveForFar is for far searches that should not wait until the searches' bucket is full. It may be called once a
// second, and takes half of what that bucket has to spare, which is at most a quarter of its income.
func (b *Budget) SaveForFar(now time.Duration) {
	search := &b.tagged[searchBucket]
	search.advance(now)
	taken := max(0, min(search.spare/2, search.rate/4, search.level-b.opening(searchBucket), mostSurplus-b.surplus.far))
	search.level, b.surplus.far = search.level-taken, b.surplus.far+taken
}

// TakeForFar stands in for SaveForFar once that has long given too little. It takes a part of
// the income even if repair wants it all, since a clean copy's reading is promised and a repair is not.
func (b *Budget) TakeForFar(now time.Duration, part float64) {
	search := &b.tagged[searchBucket]
	before := b.surplus.far
	b.SaveForFar(now)
	taken := max(0, min(search.rate*part-(b.surplus.far-before), search.level, mostSurplus-b.surplus.far))
	search.level, b.surplus.far = search.level-taken, b.surplus.far+taken
}
