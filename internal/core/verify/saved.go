package verify

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"
)

// Plain's buckets take months to fill, so a shard keeps them in its replicated
// state, and no restart or election renews them. Each is stored as 8-byte words,
// little-endian, with amounts as IEEE 754 doubles:
//
//	| level | rate | income since debts were reduced | debtors | each: station, debt |
//
// Later charges may follow the last bucket:
//
//	| bucket, with bit 8 set if the trial is only owed | station |

// debit is the price of one failed trial.
type debit struct {
	bucket   int
	station  Station
	onlyOwed bool
}

const onlyOwedBit = 1 << 8

func (p *plainBuckets) apply(d debit) {
	if d.onlyOwed {
		p.risk[d.bucket].owe(d.station, micRisk)
	} else {
		p.risk[d.bucket].spend(d.station, micRisk)
	}
}

func (p *plainBuckets) enter(d debit) {
	p.apply(d)
	first := uint64(d.bucket)
	if d.onlyOwed {
		first |= onlyOwedBit
	}
	p.unsaved = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(p.unsaved, first), d.station)
}

// PlainChanged reports whether plain's buckets were charged since AppendPlain or AppendCharges.
func (b *Budget) PlainChanged() bool { return len(b.plain.unsaved) > 0 }

// AppendCharges appends what brings the last saved buckets up to date, if it is put after them.
func (b *Budget) AppendCharges(dst []byte) []byte {
	dst = append(dst, b.plain.unsaved...)
	b.plain.unsaved = nil
	return dst
}

// AppendPlain appends plain's buckets as they are now.
func (b *Budget) AppendPlain(dst []byte, now time.Duration) []byte {
	const mostDebtors = 1 << 14 // keeps the result within a megabyte
	word := func(w uint64) { dst = binary.LittleEndian.AppendUint64(dst, w) }
	for i := range b.plain.risk {
		p := &b.plain.risk[i]
		p.advance(now)
		for least := micRisk; len(p.debts) > mostDebtors; least *= 2 {
			p.forgive(1, least)
		}
		word(math.Float64bits(p.level))
		word(math.Float64bits(p.rate))
		word(math.Float64bits(p.unforgiven))
		word(uint64(len(p.debts)))
		for _, station := range slices.Sorted(maps.Keys(p.debts)) {
			word(station)
			word(math.Float64bits(p.debts[station]))
		}
	}
	b.plain.unsaved, b.plain.refilled = nil, false
	return dst
}

// RestorePlain takes over what AppendPlain gave, on any node, so long ago.
func (b *Budget) RestorePlain(saved []byte, now, ago time.Duration) { b.restorePlain(saved, now, ago) }

// restorePlain keeps the budget's own rates, and returns those that were saved.
func (b *Budget) restorePlain(saved []byte, now, ago time.Duration) (rates [groundsCount]float64) {
	word := func() (w uint64) {
		if len(saved) >= 8 {
			w = binary.LittleEndian.Uint64(saved)
		}
		saved = saved[min(8, len(saved)):]
		return w
	}
	for i := 0; i < groundsCount && len(saved) > 0; i++ {
		p := newBucket(now-ago, plainOpening)
		p.level = math.Float64frombits(word())
		p.opening = min(plainOpening, max(b.plain.opening, p.level)) // until setRate knows better
		p.rate = math.Float64frombits(word())
		p.unforgiven = math.Float64frombits(word())
		for debtors := word(); debtors > 0 && len(saved) > 0; debtors-- {
			p.owe(word(), math.Float64frombits(word()))
		}
		p.advance(now) // with no overflow, which the last leader has had
		rates[i], p.rate, p.overflow = p.rate, b.plain.risk[i].rate, b.plain.risk[i].overflow
		b.plain.risk[i] = p
	}
	for len(saved) >= 16 {
		first := word()
		b.plain.apply(debit{int(first % onlyOwedBit % groundsCount), word(), first&onlyOwedBit != 0})
	}
	return rates
}
