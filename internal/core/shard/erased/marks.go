package erased

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard/codec"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shard/table"
)

var le = binary.LittleEndian

// Mark stays for good at each address of an erased meter, for the reports that were heard before the erasure and come after it.
//
// Every clock must agree that a report is one of those. The leader flags it if its wait reaches back past the erasure on the shard's
// clock, which stands still during an outage, and by each node's time of day, which may be wrong. The shard then finds the marks that it precedes.
type Mark struct {
	Addr frame.NwkAddr
	// Print is that of the network key, or 0 if it is no longer known.
	Print uint64
	// Next is a counter from which on the session had delivered nothing.
	Next   uint32
	UnixMs int64
	Clock  time.Duration
}

// Covers reports whether a report was heard before the erasure, or may have been.
func (m Mark) Covers(r record.Report) bool {
	return r.MayPrecedeErasure() && (r.TimeUncertain() || r.UnixMs() <= m.UnixMs)
}

// Marks is a table of them: | address (4) | print (8) | next (4) | Unix ms (8) | clock (8) | 1 (1) |.
type Marks struct{ *table.Table }

// NewMarks returns an empty one.
func NewMarks() Marks { return Marks{table.New(33, table.First4Bytes)} }

func (ms Marks) at(r table.Row) Mark {
	c := codec.Cursor{Data: ms.At(r)}
	return Mark{frame.NwkAddr(c.U32()), c.U64(), c.U32(), int64(c.U64()), time.Duration(c.U64())}
}

// Add takes the place of an earlier one of the same address and key.
func (ms Marks) Add(m Mark) {
	row := append(codec.AppendWords(le.AppendUint32(le.AppendUint64(le.AppendUint32(nil, uint32(m.Addr)), m.Print), m.Next), uint64(m.UnixMs), uint64(m.Clock)), 1)
	for r := range ms.Find(uint64(m.Addr)) {
		if earlier := ms.at(r); earlier.Print == m.Print {
			if earlier.Clock < m.Clock {
				copy(ms.Edit(r), row)
			}
			return
		}
	}
	ms.Table.Add(row)
}

// Any reports whether one at an address passes a test. Their order differs between replicas.
func (ms Marks) Any(addr frame.NwkAddr, test func(Mark) bool) bool {
	for r := range ms.Find(uint64(addr)) {
		if test(ms.at(r)) {
			return true
		}
	}
	return false
}

// Times yields the UnixMs and the Clock of each one at an address.
func (ms Marks) Times(addr frame.NwkAddr) iter.Seq2[int64, time.Duration] {
	return func(yield func(int64, time.Duration) bool) {
		ms.Any(addr, func(m Mark) bool { return !yield(m.UnixMs, m.Clock) })
	}
}

// Split moves them into two new tables.
func (ms Marks) Split(whole codec.Range, lower, upper Marks) {
	ms.Sort(nil, func(row []byte) (codec.Side, bool) { return whole.SideOf(table.First4Bytes(row)), true }).Split(ms.Table, lower.Table, upper.Table)
}

// Withheld is the finding of a report that was erased before it had one. Its verdict has no frame, and is never served.
var Withheld = record.Finding{Reason: api.Reason_REASON_UNKNOWN_METER, Session: math.MaxUint64}

func isWithheld(verdict []byte) bool {
	if len(verdict) < record.HeaderBytes || !record.Report(verdict).MayPrecedeErasure() {
		return false
	}
	_, finding, _ := record.ParseVerdict(verdict) // whoever goes on to serve it meets any error
	return finding.EUI == Withheld.EUI && finding.Session == Withheld.Session
}

// WithheldVerdict returns the one that is stored for such a report.
func WithheldVerdict(r record.Report) []byte {
	r = slices.Clone(r)
	r.FlagForErasure()
	clear(r.Frame())
	return Withheld.Append(r)
}
