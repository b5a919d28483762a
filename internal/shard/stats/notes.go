package stats

import (
	"slices"
	"time"

	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/table"
)

// note remembers some counters of a session, and the accounts that they went into.
//
//	 0 session id (8)     16 station (8)    28 air time as a plain frame, µs (4)
//	 8 first counter (4)  24 type (2)       32 the shard's clock (8)
//	12 last counter (4)   26 day (2)        40 session row (4)    44 state (4)
type note []byte

const (
	noteBytes = 48
	// mostNotes of rescues are a minute of a shard's in a fleet of 27M, and days in a small one.
	mostNotes = 2048

	noteStateAt                         = 44
	noteNew, noteCounted, noteTakenBack = 1, 2, 3
)

// origin names the accounts that a reading goes into.
type origin struct {
	station    uint64
	deviceType uint16
	day        day
	// If stepMs is set, readings are shared out over the days on which they were due: one at firstMs, and one each step after it.
	firstMs, stepMs int64
	// ownDay says that a late reading's loss was counted on its own day, and not on that of the reading which showed it.
	ownDay bool
}

func (n note) id() uint64    { return le.Uint64(n) }
func (n note) first() uint32 { return le.Uint32(n[8:]) }
func (n note) last() uint32  { return le.Uint32(n[12:]) }
func (n note) origin() origin {
	return origin{station: le.Uint64(n[16:]), deviceType: le.Uint16(n[24:]), day: day(le.Uint16(n[26:]))}
}
func (n note) airtime() uint64      { return uint64(le.Uint32(n[28:])) }
func (n note) clock() time.Duration { return time.Duration(le.Uint64(n[32:])) }
func (n note) session() table.Row   { return table.Row(le.Uint32(n[40:])) }

func (n note) setRescue(session table.Row, airtime uint64, clock time.Duration) {
	le.PutUint32(n[28:], uint32(airtime))
	le.PutUint64(n[32:], uint64(clock))
	le.PutUint32(n[40:], uint32(session))
}

// notes is a ring of the latest mostNotes.
type notes struct{ ring }

// A rescue is found by its reading, and a loss by its session, since it may have many counters.
func keyOfReading(row []byte) ringKey { return keyOf(note(row).id(), note(row).first()) }
func keyOfSession(row []byte) ringKey { return keyOf(note(row).id(), 0) }

func newNotes(keyOf func([]byte) ringKey) notes { return notes{newRing(noteBytes, mostNotes, keyOf)} }

// add adds a note, and returns it for editing.
func (ns *notes) add(session uint64, first, last uint32, o origin) note {
	var fresh [noteBytes]byte
	le.PutUint64(fresh[:], session)
	le.PutUint32(fresh[8:], first)
	le.PutUint32(fresh[12:], last)
	le.PutUint64(fresh[16:], o.station)
	le.PutUint16(fresh[24:], o.deviceType)
	le.PutUint16(fresh[26:], uint16(o.day))
	fresh[noteStateAt] = noteNew
	return ns.push(fresh[:])
}

// ofReading returns a reading's row of a ring that has keyOfReading, for editing, or nil.
func (g *ring) ofReading(session uint64, fcnt uint32) []byte {
	for r := range g.candidates(keyOf(session, fcnt)) {
		if n := note(g.At(r)); n.id() == session && n.first() == fcnt {
			return g.Edit(r)
		}
	}
	return nil
}

// about returns the loss that has a session's counter, for editing, or nil.
func (ns *notes) about(session uint64, fcnt uint32) note {
	found := table.Row(mostNotes)
	for r := range ns.candidates(keyOf(session, 0)) {
		if n := note(ns.At(r)); n.id() == session && n.first() <= fcnt && fcnt <= n.last() {
			found = min(found, r) // as release 0.7 chooses
		}
	}
	if found == mostNotes {
		return nil
	}
	return ns.Edit(found)
}

// of returns the rows of a session's losses, in order.
func (ns *notes) of(session uint64) (rows []table.Row) {
	for r := range ns.candidates(keyOf(session, 0)) {
		if note(ns.At(r)).id() == session {
			rows = append(rows, r)
		}
	}
	slices.Sort(rows)
	return rows
}

// cleanDeliveries has some of the sessions whose newest reading has had a clean copy, with its counter, and that have had no rescue since. A further
// copy of that reading can take nothing back. In a storm the notes last only seconds, and this then spares such copies their look-ups.
// It is soft state, and nil until it is needed.
type cleanDeliveries []uint64

func (c cleanDeliveries) cell(session uint64) *uint64 { return &c[session%cleanCells] }

// cleanCells lose one in five of a busy shard's readings before its last copy comes.
const cleanCells = 1 << 16

func cleanMark(session uint64, fcnt uint32) uint64 { return max(1, codec.Mix(session)+uint64(fcnt)) }

func (c *cleanDeliveries) add(session uint64, fcnt uint32) {
	if *c == nil {
		*c = make(cleanDeliveries, cleanCells)
	}
	*c.cell(session) = cleanMark(session, fcnt)
}

func (c cleanDeliveries) forget(session uint64) {
	if c != nil {
		*c.cell(session) = 0
	}
}

func (c cleanDeliveries) prefetch(p *table.Prefetch, session uint64) {
	if c != nil {
		table.AddValue(p, c.cell(session))
	}
}

func (c cleanDeliveries) has(session uint64, fcnt uint32) bool {
	return c != nil && *c.cell(session) == cleanMark(session, fcnt)
}
