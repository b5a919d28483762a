package erased

import (
	"maps"
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
)

// Limits have erasures cover only what was heard by some time of day, in Unix ms. They are for moments that have no place in the shard's feeds.
type Limits struct {
	// Meters have the time of an erasure that a loss had undone.
	Meters map[uint64]int64
	// Addrs have that of a handover which ended no epoch, for the reports that name no meter.
	Addrs map[Place]int64
	// SparesGuesses has those of the Meters whose erasure the shard has had already. That has judged the frames whose times are guesses.
	SparesGuesses map[uint64]bool
}

// Place is one of a meter's addresses.
type Place struct {
	EUI  uint64
	Addr frame.DevAddr
}

// NewLimits returns none.
func NewLimits() Limits { return Limits{map[uint64]int64{}, map[Place]int64{}, map[uint64]bool{}} }

// Limit adds to a meter's, so that it covers all that it did.
func (ls Limits) Limit(eui uint64, unixMs int64, sparesGuesses bool) {
	ls.SparesGuesses[eui] = sparesGuesses && (ls.Meters[eui] == 0 || ls.SparesGuesses[eui])
	ls.Meters[eui] = max(ls.Meters[eui], unixMs)
}

// add takes those of an erasure that is being replaced, after others of its meter that had some addresses.
func (ls Limits) add(e *erasure, others []frame.DevAddr, limited bool) {
	if limited {
		ls.Limit(e.eui, e.heardBy, e.sparesGuesses)
	}
	for _, addr := range e.addrs {
		at, own := Place{e.eui, addr}, e.addrsHeardBy[addr]
		if own == 0 || ls.Addrs[at] == 0 && slices.Contains(others, addr) {
			delete(ls.Addrs, at)
		} else {
			ls.Addrs[at] = max(ls.Addrs[at], own)
		}
	}
}

// ApplyTo gives them to the last erasures of a list that With has just returned.
func (ls Limits) ApplyTo(l *List, count int) {
	for i := len(l.erasures) - count; i < len(l.erasures); i++ {
		e := &l.erasures[i]
		e.heardBy, e.sparesGuesses = ls.Meters[e.eui], ls.SparesGuesses[e.eui]
		for _, addr := range e.addrs {
			e.limit(addr, ls.Addrs[Place{e.eui, addr}])
		}
	}
}

func (e *erasure) limit(addr frame.DevAddr, unixMs int64) {
	if unixMs == 0 {
		return
	}
	if e.addrsHeardBy == nil {
		e.addrsHeardBy = map[frame.DevAddr]int64{}
	}
	e.addrsHeardBy[addr] = unixMs
}

// stricter takes two limits, either of which may be none.
func stricter(a, b int64) int64 {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}

const (
	// Whenever is a time that no limit spares.
	Whenever int64 = 0
	// guessed stands for a time that is not known. Only a limit that spares guesses spares it.
	guessed int64 = math.MinInt64
	// AfterAll is one that each does.
	AfterAll int64 = math.MaxInt64
)

// HeardMs returns the earliest time of some reports. A guess is earlier than any.
func HeardMs(reports []byte) int64 {
	heard := AfterAll
	for r := range record.Reports(reports) {
		if heard = min(heard, r.UnixMs()); r.TimeUncertain() {
			return guessed
		}
	}
	if heard == AfterAll {
		return Whenever
	}
	return heard
}

// reach is the furthest of some erasures that have the same limit, or none.
type reach struct {
	Ends
	// From judged on, the verdicts of later reports may lie among those of the copies that were held.
	judged        uint64
	at            time.Duration
	heardBy       int64
	sparesGuesses bool
}

func (r reach) covers(heardMs int64) bool {
	return r.heardBy == 0 || heardMs <= r.heardBy && (heardMs != guessed || !r.sparesGuesses)
}

type reaches []reach

func (rs reaches) with(later reach) reaches {
	i := slices.IndexFunc(rs, func(r reach) bool { return r.heardBy == later.heardBy && r.sparesGuesses == later.sparesGuesses })
	if i < 0 {
		return append(rs, later)
	}
	rs[i].Ends, rs[i].judged, rs[i].at = furthest(rs[i].Ends, later.Ends), max(rs[i].judged, later.judged), later.at
	return rs
}

func (rs reaches) any(heardMs int64, test func(reach) bool) bool {
	return slices.ContainsFunc(rs, func(r reach) bool { return r.covers(heardMs) && test(r) })
}

// Heard reads a list without the erasures whose limits spare a frame of some time.
type Heard struct {
	l      *List
	unixMs int64
}

// Heard returns that view.
func (l *List) Heard(unixMs int64) Heard { return Heard{l, unixMs} }

// Stamps tells some meters' last erasures from their earlier ones, by the shard's clock. No stamp is 0.
func (h Heard) Stamps(euis []uint64) map[uint64]uint64 {
	stamps, byEUI := map[uint64]uint64{}, h.l.indexed().byEUI
	for _, eui := range euis {
		for _, r := range byEUI[eui] {
			if r.covers(h.unixMs) {
				stamps[eui] = max(stamps[eui], uint64(r.at)+1)
			}
		}
	}
	return stamps
}

// HasAny reports whether any meter's erasure is left.
func (h Heard) HasAny() bool {
	for _, rs := range h.l.indexed().byEUI {
		if rs.any(h.unixMs, func(reach) bool { return true }) {
			return true
		}
	}
	return false
}

// HasKept reports whether a kept frame, which has proved to be a meter's, must never be delivered.
func (h Heard) HasKept(eui, offset uint64) bool { return h.reaches(eui, h.l.origin(offset)) }

func (h Heard) reaches(eui uint64, origin point) bool {
	return len(h.l.erasures) > 0 && h.l.indexed().byEUI[eui].any(h.unixMs, func(r reach) bool { return point{r.Kept, r.at}.reaches(origin) })
}

// HasSince reports whether a meter has been erased at or after some time.
func (h Heard) HasSince(eui uint64, clock time.Duration) bool {
	if n := len(h.l.erasures); n == 0 || h.l.erasures[n-1].at < clock {
		return false
	}
	return h.l.indexed().byEUI[eui].any(h.unixMs, func(r reach) bool { return r.at >= clock })
}

// LimitsSection returns that of a shard's head.
func LimitsSection(tag byte, l *List) codec.Section {
	return codec.Section{Tag: tag, Append: func(head []byte) []byte { return appendLimits(head, l) }, Read: func(c *codec.Cursor) { readLimits(c, l) }}
}

const sparesGuessesBit = 1 << 63

// appendLimits appends these words (8) for each erasure that has any:
//
//	| its place in the list | its own limit, or 0, plus 2^63 if it spares guesses | a counted list, each | address | limit | |
func appendLimits(head []byte, l *List) []byte {
	for i, e := range l.erasures {
		if e.heardBy == 0 && e.addrsHeardBy == nil {
			continue
		}
		own := uint64(e.heardBy)
		if e.sparesGuesses {
			own |= sparesGuessesBit
		}
		head = codec.AppendWords(head, uint64(i), own, uint64(len(e.addrsHeardBy)))
		for _, addr := range slices.Sorted(maps.Keys(e.addrsHeardBy)) {
			head = codec.AppendWords(head, uint64(addr), uint64(e.addrsHeardBy[addr]))
		}
	}
	return head
}

// readLimits reads what appendLimits wrote, into a list that has just been read.
func readLimits(c *codec.Cursor, l *List) {
	for len(c.Data) > 0 && !c.Short {
		place := c.U64()
		if place >= uint64(len(l.erasures)) {
			c.Fail()
			return
		}
		e := &l.erasures[place]
		own := c.U64()
		e.heardBy, e.sparesGuesses = int64(own&^sparesGuessesBit), own&sparesGuessesBit != 0
		c.Counted(func() { e.limit(frame.DevAddr(c.U64()), int64(c.U64())) })
	}
}
