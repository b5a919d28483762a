package leader

import (
	"cmp"
	"time"

	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/table"
)

// Sweeping is how a leader clears ended sessions out of memory. The zero value is right, but in a test that cannot wait for days.
type Sweeping struct {
	// After stands for sessions.KeepEnded, and Sweep is the time for one round.
	After, Sweep time.Duration
	// ArchiveAt is how many tombstones, or cold records, go to their archive at once.
	ArchiveAt uint32
	// Spare is how many free rows are worth giving back. If it is 0, that depends on the table.
	Spare int
}

// OrUsual fills in what is not set.
func (r Sweeping) OrUsual() Sweeping {
	return Sweeping{cmp.Or(r.After, sessions.KeepEnded), cmp.Or(r.Sweep, 10*time.Minute), cmp.Or(r.ArchiveAt, 1<<15), r.Spare}
}

// sweeps goes round the session table for rows to give back.
type sweeps struct {
	*term
	next table.Row
	at   time.Duration // when it last moved, on the shard's clock

	spilledAt time.Duration // when it last asked for that

}

// freeRows is the leader's work, and not Apply's, because a proof names a row. The leader
// proves nothing for a row that it sees ended, so no proof can follow the freeing of the row in the log.
func (s *sweeps) freeRows(clock time.Duration) {
	all, sweeping := s.shard.Sessions, s.Sweeping.OrUsual()
	spare := cmp.Or(sweeping.Spare, max(4096, all.Rows()/16))
	sparse := all.Rows()-all.Used() >= spare
	if uint64(all.Used()) == all.Live() && !sparse {
		s.at = clock
		return
	}
	rows := int64(all.Rows()) * min(clock-s.at, sweeping.Sweep).Milliseconds() / sweeping.Sweep.Milliseconds()
	if rows <= 0 {
		return
	}
	const perCommand, movesPerCommand = 1 << 16, 1 << 12
	work := &commandpb.Rows{Early: int64(sessions.KeepEnded - sweeping.After), SpillAt: sweeping.ArchiveAt}
	for ; rows > 0 && len(work.Rows) < perCommand && len(work.Moves) < movesPerCommand; rows-- {
		s.next = (s.next + 1) % table.Row(all.Rows())
		switch m := all.At(s.next); {
		case sessions.MayBeFreed(m, clock+time.Duration(work.Early)):
			work.Rows = append(work.Rows, uint32(s.next))
		case sparse && int(s.next) >= all.Used() && sessions.IsCurrent(m): // so some row below it is free
			work.Moves = append(work.Moves, uint32(s.next))
		}
		if sparse && s.next == 0 {
			work.Shrink = all.Rows()-all.End() >= spare
		}
	}
	s.at = clock
	if len(work.Rows)+len(work.Moves) > 0 || work.Shrink {
		s.execute(Nobody, commandpb.Encode(&commandpb.Command{Op: &commandpb.Command_Bury{Bury: work}}))
	}
}

// spillCold leaves its last command a second to be applied. One too many does no harm.
func (s *sweeps) spillCold(clock time.Duration) {
	if s.shard.Cold.SpillDue(int(s.Sweeping.OrUsual().ArchiveAt), clock) && clock-s.spilledAt >= time.Second {
		s.spilledAt = clock
		s.execute(Nobody, commandpb.Encode(&commandpb.Command{Op: &commandpb.Command_Bury{Bury: &commandpb.Rows{SpillCold: true}}}))
	}
}
