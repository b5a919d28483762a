package stats

import (
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/table"
)

// day counts days from 1970, in UTC. Day 0 stands for all that have been merged.
type day uint16

func dayOf(unixMs int64) day {
	return day(min(max(unixMs/(24*time.Hour).Milliseconds(), 1), math.MaxUint16))
}

// account is a row of a table: one day's readings of one station or device type.
//
//	| owner (8) | day (2) | 1, plus any station's number (2) | last reading, Unix s (4) | the figures (8 each) |
type account []byte

// figure is a place in an account. They are those of api.Tally.
type figure int

const (
	deliveredAt figure = 16 + 8*iota
	rescuedAt
	lostAt
	airtimeAt
	airtimeWithoutAt
	unheardAt
)

// accountBytes is a cache line.
const accountBytes = 64

func keyOfAccount(owner uint64, d day) uint64 { return owner ^ uint64(d)<<48 }

func accountKey(row []byte) uint64 { return keyOfAccount(account(row).owner(), account(row).day()) }

func (a account) owner() uint64          { return le.Uint64(a) }
func (a account) day() day               { return day(le.Uint16(a[8:])) }
func (a account) lastReading() uint32    { return le.Uint32(a[12:]) }
func (a account) see(unix uint32)        { le.PutUint32(a[12:], max(a.lastReading(), unix)) }
func (a account) get(f figure) uint64    { return le.Uint64(a[f:]) }
func (a account) add(f figure, n uint64) { le.PutUint64(a[f:], a.get(f)+n) }
func (a account) sub(f figure, n uint64) { le.PutUint64(a[f:], a.get(f)-n) }

func (a account) stationNumber() uint16     { return le.Uint16(a[10:]) - 1 }
func (a account) setStationNumber(n uint16) { le.PutUint16(a[10:], n+1) }

func (a account) tally() *api.Tally {
	return &api.Tally{
		Delivered: a.get(deliveredAt), Rescued: a.get(rescuedAt), Lost: a.get(lostAt), Unheard: a.get(unheardAt),
		AirtimeUs: a.get(airtimeAt), AirtimeWithoutUs: a.get(airtimeWithoutAt),
	}
}

// A table of them that has more than dailyRows merges its oldest day, but keeps leastDays apart.
const dailyRows, leastDays = 8192, 6

// dailyTotals has an account for each owner and day. Its sums never change by a merge.
type dailyTotals struct {
	*table.Table
	leastDays int
	merged    day       // the last day that went into day 0
	hand      table.Row // where find looks next
	last      table.Row // that open found
	days      []day     // those after merged that have an account, in order
}

func newDailyTotals() dailyTotals {
	return dailyTotals{Table: table.New(accountBytes, accountKey), leastDays: leastDays}
}

func (b *dailyTotals) lookUp(owner uint64, d day) (table.Row, bool) {
	if d <= b.merged {
		d = 0
	}
	for r := range b.Find(keyOfAccount(owner, d)) {
		if account(b.At(r)).owner() == owner {
			return r, true
		}
	}
	return 0, false
}

// open returns an account that may be changed, until the next call.
func (b *dailyTotals) open(owner uint64, d day) account {
	if d > b.merged && int(b.last) < b.Rows() && account(b.At(b.last)).day() == d && account(b.At(b.last)).owner() == owner {
		return b.Edit(b.last)
	}
	if r, ok := b.lookUp(owner, d); ok {
		b.last = r
		return b.Edit(r)
	}
	if d > b.merged && b.Used() >= dailyRows && len(b.days) > b.leastDays {
		b.mergeOldest()
		return b.open(owner, d)
	}
	var fresh [accountBytes]byte
	le.PutUint64(fresh[:], owner)
	fresh[10] = 1 // so that the row is never free
	if d > b.merged {
		le.PutUint16(fresh[8:], uint16(d))
		b.noteDay(d)
	}
	return b.Edit(b.Add(fresh[:]))
}

func (b *dailyTotals) noteDay(d day) {
	if i, known := slices.BinarySearch(b.days, d); !known {
		b.days = slices.Insert(b.days, i, d)
	}
}

func (b *dailyTotals) mergeOldest() {
	b.merged, b.days = b.days[0], b.days[1:]
	for r := range table.Row(b.Rows()) {
		if account(b.At(r)).day() != b.merged {
			continue
		}
		old := account(slices.Clone(b.At(r)))
		b.Remove(r)
		sum := b.open(old.owner(), 0)
		sum.see(old.lastReading())
		for f := deliveredAt; f <= unheardAt; f += 8 {
			sum.add(f, old.get(f))
		}
	}
}

// find returns an account with a lost or an unheard reading, of which there must be one. It
// prefers the owner's first from a day on, since a gap shows after the readings in it were sent.
func (b *dailyTotals) find(f figure, owner uint64, from day) account {
	const daysAhead = 8
	for d := from; d-from < daysAhead; d++ {
		if r, ok := b.lookUp(owner, d); ok && account(b.At(r)).get(f) > 0 {
			return b.Edit(r)
		}
	}
	for account(b.At(b.hand)).get(f) == 0 {
		b.hand = (b.hand + 1) % table.Row(b.Rows())
	}
	return b.Edit(b.hand)
}

// findOnDay is find, but prefers any owner's account of the day to one of another day.
func (b *dailyTotals) findOnDay(f figure, owner uint64, d day) account {
	if r, ok := b.lookUp(owner, d); !ok || account(b.At(r)).get(f) == 0 {
		for range b.Rows() {
			if a := account(b.At(b.hand)); a.day() == d && a.get(f) > 0 {
				return b.Edit(b.hand)
			}
			b.hand = (b.hand + 1) % table.Row(b.Rows())
		}
	}
	return b.find(f, owner, d)
}

// between visits the accounts of some days. Only a first day of 0 includes the merged ones, and a last day of 0 is no limit.
func (b *dailyTotals) between(first, last uint32, visit func(account)) {
	for r := range table.Row(b.Rows()) {
		if a := account(b.At(r)); uint32(a.day()) >= first && (last == 0 || uint32(a.day()) <= last) && !table.IsFree(a) {
			visit(a)
		}
	}
}

// from returns the day after the merged ones, or 0 if there are none.
func (b *dailyTotals) from() uint32 {
	if b.merged == 0 {
		return 0
	}
	return uint32(b.merged) + 1
}

// survey works out what follows from a table that has just been loaded.
func (b *dailyTotals) survey() { b.between(1, 0, func(a account) { b.noteDay(a.day()) }) }
