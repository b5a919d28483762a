package stats

import (
	"slices"

	"fernmoor.example/reweave/internal/shard/table"
)

// ByRow is the part of the accounts that goes by a session's row: its beat, arrears and ledger.
type ByRow struct{ *Accounts }

// Free must come before a session's row is freed.
func (as ByRow) Free(r table.Row) {
	as.Schedule.StopExpecting(r, 0)
	for _, at := range slices.Collect(as.Schedule.arrears.Find(uint64(r))) {
		as.Schedule.arrears.Remove(at)
	}
	delete(as.Schedule.unpassed, r)
	as.Ledgers.Free(r)
}

// Move follows a session to a lower row.
func (as ByRow) Move(from, to table.Row) {
	s := &as.Schedule
	s.arrears.Rekey(uint32(from), uint32(to))
	if s.unpassed[from] {
		delete(s.unpassed, from)
		s.unpassed[to] = true
	}
	if s.of(from).isSet() || s.of(from).isRetired() {
		copy(s.edit(to), s.of(from))
		clear(s.edit(from))
	}
	as.Ledgers.MoveSession(from, to)
}

// Truncate follows a session table that has been cut short.
func (as ByRow) Truncate(rows int) {
	as.Schedule.beats.Truncate(rows)
	as.Ledgers.Truncate(rows)
}

// Free is Forget, which the end of the session has called already.
func (ts *Traces) Free(r table.Row) { ts.Forget(r) }
