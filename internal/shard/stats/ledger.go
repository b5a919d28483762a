package stats

import (
	"math"
	"math/bits"

	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// ledger is what the accounts must know of a session to take back its figures, however many other sessions
// have had any since. The table has one for each session's row, up to the last that needs one.
//
//	| first (4) | early (2) | top (4) | rescued (16) | horizon (4) | met (4) |
//
// first is the lowest delivered counter, once that has left the window, or 0 if none below it is open. early
// counts the unheard readings that were counted at the first reading, and that lower counters may yet turn out to be.
// Until a delivered counter has left the window, the bytes of first hold the session's heritage. So read first only if HeardEarlier is set.
// rescued has a bit for each of the counters in a window below top, at the counter's place in a ring.
//
// A session that was old when it was added, with all its counters open, has a horizon. The counters
// below that were used before the cluster knew the meter, so they never count as lost.
// met is untimed if there is a horizon. One that release 0.5 set has the time of its first reading instead.
type ledger []byte

const (
	rescuedBitsAt = 10
	horizonAt     = rescuedBitsAt + record.WindowBits/8
	metAt         = horizonAt + 4
	ledgerBytes   = metAt + 4

	untimed = math.MaxUint32
)

func (l ledger) first() uint32        { return le.Uint32(l) }
func (l ledger) heritage() heritage   { return heritage(l[:4]) }
func (l ledger) early() uint16        { return le.Uint16(l[4:]) }
func (l ledger) top() uint32          { return le.Uint32(l[6:]) }
func (l ledger) horizon() uint32      { return le.Uint32(l[horizonAt:]) }
func (l ledger) met() uint32          { return le.Uint32(l[metAt:]) }
func (l ledger) setFirst(fcnt uint32) { le.PutUint32(l, fcnt) }
func (l ledger) setTop(fcnt uint32)   { le.PutUint32(l[6:], fcnt) }
func (l ledger) setEarly(n uint16)    { le.PutUint16(l[4:], n) }

func (l ledger) bit(fcnt uint32) (in *byte, mask byte) {
	return &l[rescuedBitsAt+fcnt%record.WindowBits/8], 1 << (fcnt % 8)
}

func (l ledger) covers(fcnt uint32) bool { return fcnt < l.top() && l.top()-fcnt <= record.WindowBits }

func (l ledger) isRescued(fcnt uint32) bool {
	in, mask := l.bit(fcnt)
	return l.covers(fcnt) && *in&mask != 0
}

func (l ledger) unmark(fcnt uint32) {
	in, mask := l.bit(fcnt)
	*in &^= mask
}

// unmarkRun is unmark for so many counters from one on.
func (l ledger) unmarkRun(from, count uint32) {
	for count > 0 {
		word, some := l[rescuedBitsAt+from%record.WindowBits/64*8:], min(count, 64-from%64)
		le.PutUint64(word, le.Uint64(word)&^((1<<some-1)<<(from%64)))
		from, count = from+some, count-some
	}
}

func (l ledger) markRescued(fcnt uint32) {
	if top := l.top(); fcnt+1 > top {
		l.unmarkRun(top, min(fcnt+1-top, record.WindowBits))
		l.setTop(fcnt + 1)
	}
	if in, mask := l.bit(fcnt); l.covers(fcnt) {
		*in |= mask
	}
}

// rescuedFrom counts the rescued counters from one on.
func (l ledger) rescuedFrom(fcnt uint32) (n int) {
	for half := range 2 {
		for word := le.Uint64(l[rescuedBitsAt+8*half:]); word != 0; word &= word - 1 {
			back := (l.top() - 1 - uint32(64*half+bits.TrailingZeros64(word))) % record.WindowBits
			if l.top()-1-back >= fcnt {
				n++
			}
		}
	}
	return n
}

// Ledgers is the table of them.
type Ledgers struct{ table.Sparse }

func (ls Ledgers) of(r table.Row) ledger   { return ls.At(r) }
func (ls Ledgers) edit(r table.Row) ledger { return ls.Edit(r) }

// SetHorizon is for a session that has no reading yet.
func (ls Ledgers) SetHorizon(r table.Row, fcnt uint32) {
	if fcnt > 0 {
		le.PutUint32(ls.edit(r)[horizonAt:], fcnt)
		le.PutUint32(ls.edit(r)[metAt:], untimed)
	}
}

// MoveSession follows a session to a lower row.
func (ls Ledgers) MoveSession(from, to table.Row) {
	if !table.IsFree(ls.of(from)) {
		ls.Move(from, to)
	}
}

// meet takes a reading in a session's window. Replicas of release 0.7 store its time, so all must.
func (ls Ledgers) meet(r table.Row, first record.Report) {
	if l := ls.of(r); l.horizon() > 0 && l.met() == 0 {
		le.PutUint32(ls.edit(r)[metAt:], uint32(first.UnixMs()/1000))
	}
}
