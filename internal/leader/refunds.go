package leader

import (
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/leader/retry"
	"fernmoor.example/reweave/internal/shard/erased"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
	"fernmoor.example/reweave/internal/verify"
)

// tendRefunds tells the budget what its refunds depend on. It should be called about once a second.
func (t *term) tendRefunds() {
	var lost int
	if t.LostHistories != nil {
		lost = t.LostHistories()
	}
	t.Budget.AllowRefunds(lost)
	t.dropErasedAppeals()
	t.Budget.SweepStamps(func(addr frame.DevAddr) ([]verify.Meter, bool) {
		return t.metersAt(t.shard.Format.Layout(frame.Plain), addr, anyMeter), t.shard.Range().Has(uint64(addr.NwkAddr()))
	})
}

// dropErasedAppeals looks once in a term, and after each erasure. It also drops those that a split has left with the child that lacks their marks.
func (t *term) dropErasedAppeals() {
	last, _ := t.shard.Cold.LastErasure()
	if t.appealsSweptTo > last {
		return
	}
	t.appealsSweptTo = last + 1
	t.Budget.DropAppeals(func(addr frame.DevAddr) bool {
		return !t.shard.Range().Has(uint64(addr.NwkAddr())) || t.shard.AnyCutoff(addr.NwkAddr(), func(erased.Cutoff) bool { return true })
	})
}

// isCurrent reports whether a session can be expected to move on soon, and so to free the room of a mark.
func isCurrent(m record.Session, unproven bool, clock time.Duration) bool {
	const longestSilence = byte(28 * time.Hour / record.HeardUnit)
	return !m.Is(record.Superseded) && (unproven || m.UnitsSinceHeard(clock) <= longestSilence)
}

// noteSilences says which meters are current, and which overdue.
func (v *View) noteSilences(meters []verify.Meter, clock time.Duration) {
	for i := range meters {
		row := table.Row(meters[i].ID)
		meters[i].Current = isCurrent(v.Sessions.At(row), meters[i].Unproven, clock)
		meters[i].Overdue = retry.IsOverdue(v.Sessions.At(row), clock, func() uint32 { return v.Horizon(row) })
	}
}
