package verify

import (
	"slices"
	"time"
)

// When a shard splits, each child gets half of what its budget has saved, since a copy would add to the risk.
// Most buckets refill in minutes. Plain's take months, and with a quarter of their opening balance they
// turn real frames away. So those are topped up, to what a cluster would have had if it had been made with so many shards.

// fundedShards is how many opening balances a cluster's shards may have between them, however it came by them: see docs/risk.md.
const fundedShards = 48

// partOf is the part of the opening balances that is due to a shard, if it is one in so many of its cluster's.
func partOf(of int) float64 { return min(1, fundedShards/float64(of)) }

// opening returns what is due to one of the buckets for tags.
func (b *Budget) opening(which int) float64 { return b.part * terms[which].opening }

// Open gives a new budget the opening balance of one in so many first shards.
func (b *Budget) Open(of int) {
	b.SetPart(of)
	for i := range b.plain.risk {
		b.plain.risk[i].level = b.plain.opening
	}
}

// SetPart says that a shard has at most one in so many of the cluster's meters. A replica opens its budget before it
// knows how often its shard was split, so this takes back what was not due. It must come before the first trial.
func (b *Budget) SetPart(of int) {
	if part := partOf(max(1, of)); part < b.part {
		b.part, b.plain.opening = part, plainOpening*part
		for i := range b.tagged {
			b.tagged[i].level = min(b.tagged[i].level, b.opening(i))
		}
	}
}

// Half returns the budget of a child that is one in so many. This one must not be spent from afterwards.
func (b *Budget) Half(now time.Duration, of int) *Budget {
	half := NewBudget(now, 0)
	half.SetPart(of)
	topUp := float64(plainOpening * (partOf(of) - partOf(of/2)/2)) // the conversion keeps a processor from fusing this with the sum
	for i := range b.tagged {
		half.tagged[i].takeHalfOf(&b.tagged[i], now)
	}
	for i := range b.plain.risk {
		half.plain.risk[i].takeHalfOf(&b.plain.risk[i], now)
		half.plain.risk[i].level += topUp
	}
	if r := &half.plain.repairs; b.plain.repairs.opened {
		r.takeHalfOf(&b.plain.repairs.bucket, now)
		r.opened, r.level, r.price.doublings = true, r.level+topUp, b.plain.repairs.price.doublings
	}
	half.plain.work.takeHalfOf(&b.plain.work, now)
	half.plain.appeals = slices.Clone(b.plain.appeals) // whole, since half of a station's frames go with half of its debt
	half.plain.refunds = b.plain.refunds
	half.plain.refunds.stamps = stamps{}
	for _, k := range b.plain.refunds.stamps.queue {
		half.plain.refunds.stamps.add(k)
	}
	return half
}

func (p *bucket) takeHalfOf(whole *bucket, now time.Duration) {
	whole.advance(now)
	p.level, p.rate, p.spare, p.unforgiven, p.mostOwed = whole.level/2, whole.rate/2, whole.spare/2, whole.unforgiven/2, whole.mostOwed/2
	for station, debt := range whole.debts {
		p.debts[station] = debt / 2
	}
}

// HalfOfPlain returns a child's part of what AppendPlain gave, as of the same time. Nothing
// stands for the opening balance. The result is the same on every machine.
func HalfOfPlain(saved []byte, of int) []byte {
	b := NewBudget(0, 0)
	b.Open(of / 2)
	rates := b.restorePlain(saved, 0, 0)
	for i := range b.plain.risk {
		b.plain.risk[i].rate = rates[i]
	}
	return b.Half(0, of).AppendPlain(nil, 0)
}
