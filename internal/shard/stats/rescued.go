package stats

import (
	"fmt"
	"math/bits"

	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// latestBits is how many of a session's counters can have their rescues in its row.
const latestBits = 8

// RescuedCounters knows which of each session's last 128 counters were rescued.
//
// A change of a ledger costs as much as a fifth of a reading, and a storm rescues every second one. So from level 7 on the session's row
// has a bit for each of its last few counters, at the counter modulo latestBits. A rescue moves to the ledger only when it
// leaves those, by when most storms are over and nearly all clean copies have come. These must stay true:
//
//  1. A bit in the row is that of a counter which the window shows as delivered.
//  2. No rescue is in both places.
type RescuedCounters struct{ as *Accounts }

// Rescued returns that part of some accounts.
func Rescued(as *Accounts) RescuedCounters { return RescuedCounters{as} }

// BeginInRows begins levels.RescuesInRow. The rows' bits must be zeros.
func (rc RescuedCounters) BeginInRows() { rc.as.rescuesInRows = true }

// latest returns a session's bits, of which bit i is for the counter Next-1-i, as in its window.
func (rc RescuedCounters) latest(m record.Session) byte {
	if !rc.as.rescuesInRows || m[record.RescuesAt] == 0 {
		return 0
	}
	return bits.Reverse8(bits.RotateLeft8(m[record.RescuesAt], -int(m.Next()%latestBits)))
}

func (rc RescuedCounters) flipInRow(r table.Row, fcnt uint32) {
	rc.as.sessions.Rows.EditVolatile(r)[record.RescuesAt] ^= 1 << (fcnt % latestBits)
}

// isIn reports whether a counter has its bit in a byte that is ordered as a session's window is.
func isIn(set byte, m record.Session, fcnt uint32) bool {
	return fcnt < m.Next() && m.Next()-fcnt <= latestBits && set>>(m.Next()-1-fcnt)&1 == 1
}

// mark is for a counter that has just been delivered.
func (rc RescuedCounters) mark(r table.Row, m record.Session, fcnt uint32) {
	if rc.as.rescuesInRows && isIn(m[record.WindowAt], m, fcnt) {
		rc.flipInRow(r, fcnt)
	} else {
		rc.as.Ledgers.edit(r).markRescued(fcnt)
	}
}

// unmark reports whether the counter was rescued.
func (rc RescuedCounters) unmark(r table.Row, m record.Session, fcnt uint32) bool {
	switch {
	case isIn(rc.latest(m), m, fcnt):
		rc.flipInRow(r, fcnt)
	case rc.as.Ledgers.of(r).isRescued(fcnt):
		rc.as.Ledgers.edit(r).unmark(fcnt)
	default:
		return false
	}
	return true
}

// from counts those from a counter on, which is not among the latest.
func (rc RescuedCounters) from(r table.Row, m record.Session, fcnt uint32) int {
	return rc.as.Ledgers.of(r).rescuedFrom(fcnt) + bits.OnesCount8(rc.latest(m))
}

// leaving returns those of latest's bits that have no place in the row once a session has some next counter.
func (rc RescuedCounters) leaving(m record.Session, next uint32) byte {
	if next <= m.Next() {
		return 0
	}
	return rc.latest(m) &^ (0xff >> min(next-m.Next(), latestBits))
}

// EmptyRow moves all of a session's rescues to its ledger. It must come before its next counter is raised with no BeforeSlide.
func (rc RescuedCounters) EmptyRow(r table.Row) {
	m := record.Session(rc.as.sessions.Rows.At(r))
	rc.moveToLedger(r, m, rc.latest(m))
}

// moveToLedger takes some of latest's bits.
func (rc RescuedCounters) moveToLedger(r table.Row, m record.Session, set byte) {
	for ; set != 0; set &= set - 1 {
		fcnt := m.Next() - 1 - uint32(bits.TrailingZeros8(set))
		rc.flipInRow(r, fcnt)
		rc.as.Ledgers.edit(r).markRescued(fcnt)
	}
}

func (rc RescuedCounters) check() error {
	for r := range table.Row(rc.as.sessions.Rows.Rows()) {
		m := record.Session(rc.as.sessions.Rows.At(r))
		for set := rc.latest(m); set != 0; set &= set - 1 {
			fcnt := m.Next() - 1 - uint32(bits.TrailingZeros8(set))
			if !isIn(m[record.WindowAt], m, fcnt) || rc.as.Ledgers.of(r).isRescued(fcnt) {
				return fmt.Errorf("row %d has counter %d for rescued, which is not delivered, or is in its ledger too", r, fcnt)
			}
		}
	}
	return nil
}
