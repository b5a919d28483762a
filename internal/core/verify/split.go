package verify

import "time"

// When a shard splits, each child gets half of what its budget has saved. A copy, or a new opening balance, would add to the risk.

// Half returns a child's budget. This one must not be spent from afterwards.
func (b *Budget) Half(now time.Duration) *Budget {
	half := NewBudget(now, 0)
	for i := range b.tagged {
		half.tagged[i].takeHalfOf(&b.tagged[i], now)
	}
	for i := range b.plain.risk {
		half.plain.risk[i].takeHalfOf(&b.plain.risk[i], now)
	}
	half.plain.work.takeHalfOf(&b.plain.work, now)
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
// stands for the opening balance. The result is the same on every machine, since halving is exact.
func HalfOfPlain(saved []byte) []byte {
	b := NewBudget(0, 0)
	rates := b.restorePlain(saved, 0, 0)
	for i := range b.plain.risk {
		b.plain.risk[i].rate = rates[i]
	}
	return b.Half(0).AppendPlain(nil, 0)
}
