package verify

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
)

// Plain's buckets take months to fill, so a shard keeps them in its replicated
// state, and no restart or election renews them. Each is stored as 8-byte words,
// little-endian, with amounts as IEEE 754 doubles:
//
//	| level | rate | income since debts were reduced | debtors | each: station, debt |
//
// Records of two words may follow the last bucket: the later charges, and what refunds and appeals need. By their bytes:
//
//	charge:           bucket (1) | 0, or 1 if it is only owed (1) | tests that set its price (1) | zeros (5) | station (8)
//	stamp:             zone (1)   | 2 (1) | key's fingerprint (3) | 1 if it is repair's (1) | station's short name (2) | address (4) | counter (4)
//	tests have begun: a stamp of no zone
//	repair's bucket:  0 (1) | 3 (1) | zeros (2) | the price's logarithm, as a single (4) | level (8)
//	a debt to it:     0 (1) | 4 (1) | zeros (2) | debt, as a single (4) | station (8)
//	appeal:           0 (1) | 5 (1) | zeros (2) | its cost, as a single, or 0 if it has ended (4) | a hash of its frame and station (8)
//	its address:      0 (1) | 7 (1) | zeros (2) | address (4) | the hash of the appeal just before it (8)
//	pardon:           0 (1) | 6 (1) | zeros (2) | risk, as a single (4) | station (8)
//
// Until AllowRefunds there are only charges, with no tests.

const (
	recordCharged = iota
	recordOwed
	recordStamp
	recordRepairs
	recordRepairDebt
	recordAppeal
	recordPardon
	recordAppealAddr

	recordBytes = 16
)

var le = binary.LittleEndian

// debit is the price of one failed trial.
type debit struct {
	bucket   int
	station  Station
	onlyOwed bool
	tests    uint8
}

func (p *plainBuckets) apply(d debit) {
	switch {
	case d.bucket == repairBucket:
		p.openRepairs().spend(d.station, priceAfter(d.tests))
	case d.onlyOwed:
		p.risk[d.bucket].owe(d.station, micRisk)
	default:
		p.risk[d.bucket].spend(d.station, priceAfter(d.tests))
	}
}

func (p *plainBuckets) enter(d debit) {
	p.apply(d)
	head := [8]byte{byte(d.bucket), recordCharged, d.tests}
	if d.onlyOwed {
		head[1] = recordOwed
	}
	p.unsaved = le.AppendUint64(append(p.unsaved, head[:]...), d.station)
}

func (k heldStamp) append(dst []byte) []byte {
	var ofRepair byte
	if k.ofRepair {
		ofRepair = 1
	}
	dst = le.AppendUint16(append(dst, byte(k.zone), recordStamp, k.key[0], k.key[1], k.key[2], ofRepair), k.station)
	return le.AppendUint32(le.AppendUint32(dst, uint32(k.addr)), k.fcnt)
}

func appendRecord(dst []byte, kind byte, single float64, word uint64) []byte {
	return le.AppendUint64(le.AppendUint32(append(dst, 0, kind, 0, 0), math.Float32bits(float32(single))), word)
}

func (a appeal) append(dst []byte) []byte {
	if dst = appendRecord(dst, recordAppeal, float64(a.cost), a.copy); a.addr == 0 {
		return dst
	}
	return le.AppendUint64(le.AppendUint32(append(dst, 0, recordAppealAddr, 0, 0), uint32(a.addr)), a.copy)
}

func (r *repairs) append(dst []byte) []byte {
	dst = appendRecord(dst, recordRepairs, r.price.doublings, math.Float64bits(r.level))
	for _, station := range r.debtors() {
		dst = appendRecord(dst, recordRepairDebt, r.debts[station], station)
	}
	return dst
}

// debtors returns them in order. It forgives the smallest debts, if that keeps the saved buckets within a few megabytes.
func (p *bucket) debtors() []Station {
	const mostDebtors = 1 << 14
	for least := micRisk; len(p.debts) > mostDebtors; least *= 2 {
		p.forgive(1, least)
	}
	return slices.Sorted(maps.Keys(p.debts))
}

// recall takes over a debt that was saved. A shared agent's includes its gateways' already.
func (p *bucket) recall(debtor Station, debt float64) {
	p.debts[debtor], p.mostOwed = debt, max(p.mostOwed, debt)
}

func (p *plainBuckets) applyRecord(r []byte) {
	single, word := float64(math.Float32frombits(le.Uint32(r[4:]))), le.Uint64(r[8:])
	switch r[1] {
	case recordStamp:
		if p.refunds.begun = true; zone(r[0]) != noZone {
			k := stamp{frame.DevAddr(le.Uint32(r[8:])), frame.Fingerprint(r[2:]), le.Uint32(r[12:]), zone(r[0])}
			p.refunds.stamps.add(heldStamp{k, le.Uint16(r[6:]), r[5] == 1})
		}
	case recordRepairs:
		p.repairs.opened, p.repairs.level, p.repairs.price.doublings = true, math.Float64frombits(word), single
	case recordRepairDebt:
		p.repairs.recall(word, single)
	case recordAppeal:
		p.appeals.set(appeal{copy: word, cost: float32(single)})
	case recordAppealAddr:
		if last := len(p.appeals) - 1; last >= 0 && p.appeals[last].copy == word {
			p.appeals[last].addr = frame.DevAddr(le.Uint32(r[4:]))
		}
	case recordPardon:
		p.risk[imported].pardon(word, single)
	default:
		p.apply(debit{int(r[0] % (repairBucket + 1)), word, r[1] == recordOwed, r[2]})
	}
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
	word := func(w uint64) { dst = le.AppendUint64(dst, w) }
	for i := range b.plain.risk {
		p := &b.plain.risk[i]
		p.advance(now)
		debtors := p.debtors()
		word(math.Float64bits(p.level))
		word(math.Float64bits(p.rate))
		word(math.Float64bits(p.unforgiven))
		word(uint64(len(p.debts)))
		for _, station := range debtors {
			word(station)
			word(math.Float64bits(p.debts[station]))
		}
	}
	if b.plain.repairs.opened {
		dst = b.plain.repairs.append(dst)
	}
	if b.plain.refunds.begun {
		dst = heldStamp{}.append(dst)
	}
	for _, k := range b.plain.refunds.stamps.queue {
		dst = k.append(dst)
	}
	// A full bucket shuts no station out. The surplus stops within a trial of that, and no later save may come.
	if p := &b.plain.risk[imported]; p.level+micRisk > p.opening {
		b.plain.appeals = nil
	}
	for _, a := range b.plain.appeals {
		dst = a.append(dst)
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
			w = le.Uint64(saved)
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
			p.recall(word(), math.Float64frombits(word()))
		}
		p.advance(now) // with no overflow, which the last leader has had
		rates[i], p.rate, p.overflow = p.rate, b.plain.risk[i].rate, b.plain.risk[i].overflow
		b.plain.risk[i] = p
	}
	b.plain.repairs.opened, b.plain.appeals = false, nil
	clear(b.plain.repairs.debts)
	for b.plain.refunds.stamps = (stamps{}); len(saved) >= recordBytes; saved = saved[recordBytes:] {
		b.plain.applyRecord(saved)
	}
	return rates
}
