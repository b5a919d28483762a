package erased

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

var le = binary.LittleEndian

// Cutoff stays for good at each address of an erased meter, for the reports that were heard before the erasure and come after it.
//
// Every clock must agree that a report is one of those. The leader flags it if its wait reaches back past the erasure on the shard's
// clock, which stands still during an outage, and by each node's time of day, which may be wrong. The shard then finds the cutoffs that it precedes.
type Cutoff struct {
	Addr frame.NwkAddr
	// Print is that of the network key, or 0 if it is no longer known.
	Print uint64
	// Next is a counter from which on the session had delivered nothing.
	Next   uint32
	UnixMs int64
	Clock  time.Duration
	// SparesGuesses says that the session began after its meter had sent a reading since the erasure, or that the erasure is a repeat.
	SparesGuesses bool
}

// Covers reports whether a report was heard before the erasure, or may have been.
func (m Cutoff) Covers(r record.Report) bool {
	if r.TimeUncertain() {
		return r.MayPrecedeErasure() && !m.SparesGuesses
	}
	return r.MayPrecedeErasure() && r.UnixMs() <= m.UnixMs
}

// Includes reports whether it covers all that another does, by both clocks.
func (m Cutoff) Includes(other Cutoff) bool {
	return m.Print == other.Print && m.UnixMs >= other.UnixMs && m.Clock >= other.Clock && (!m.SparesGuesses || other.SparesGuesses)
}

const usualCutoff, markThatSparesGuesses = 1, 2

func (m Cutoff) row() []byte {
	kind := byte(usualCutoff)
	if m.SparesGuesses {
		kind = markThatSparesGuesses
	}
	return append(codec.AppendWords(le.AppendUint32(le.AppendUint64(le.AppendUint32(nil, uint32(m.Addr)), m.Print), m.Next), uint64(m.UnixMs), uint64(m.Clock)), kind)
}

// Cutoffs is a table of them: | address (4) | print (8) | next (4) | Unix ms (8) | clock (8) | 1, or 2 if it spares guesses (1) |.
type Cutoffs struct{ *table.Table }

// NewCutoffs returns an empty one.
func NewCutoffs() Cutoffs { return Cutoffs{table.New(33, table.First4Bytes)} }

func (ms Cutoffs) at(r table.Row) Cutoff {
	c := codec.Cursor{Data: ms.At(r)}
	return Cutoff{frame.NwkAddr(c.U32()), c.U64(), c.U32(), int64(c.U64()), time.Duration(c.U64()), c.U8() == markThatSparesGuesses}
}

// Add takes the place of those that it Includes, and of no other. So a key has several only if its clocks disagree on their order.
func (ms Cutoffs) Add(m Cutoff) {
	if ms.Any(m.Addr, func(other Cutoff) bool { return other.Includes(m) }) {
		return
	}
	for _, r := range slices.Sorted(ms.Find(uint64(m.Addr))) {
		if other := ms.at(r); m.Includes(other) {
			m.Next = max(m.Next, other.Next)
			ms.Remove(r)
		}
	}
	ms.Table.Add(m.row())
}

// Any reports whether one at an address passes a test. Their order differs between replicas.
func (ms Cutoffs) Any(addr frame.NwkAddr, test func(Cutoff) bool) bool {
	for r := range ms.Find(uint64(addr)) {
		if test(ms.at(r)) {
			return true
		}
	}
	return false
}

// Split moves them into two new tables.
func (ms Cutoffs) Split(whole codec.Range, lower, upper Cutoffs) {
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

// inDoubt stands for the counter in the finding of an unexplained report that only its keys can tell from an erased one.
// Its verdict is never served, but keeps its frame for a second pass.
const inDoubt = math.MaxUint32

func isInDoubt(verdict []byte) bool {
	if len(verdict) < record.HeaderBytes || !record.Report(verdict).MayPrecedeErasure() {
		return false
	}
	_, finding, _ := record.ParseVerdict(verdict) // whoever goes on to serve it meets any error
	return finding.Session == 0 && finding.FCnt == inDoubt
}

// InDoubt returns what is stored of such a verdict.
func InDoubt(verdict []byte) []byte {
	r, finding, _ := record.ParseVerdict(verdict) // it was just written
	finding.FCnt = inDoubt
	stored := finding.Append(slices.Clone(r))
	if record.FollowsErasures(verdict) {
		return record.FollowingErasures(stored)
	}
	return stored
}
