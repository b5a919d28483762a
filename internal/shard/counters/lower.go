package counters

import (
	"time"

	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// Lower takes a session's next counter back towards one that a put gives, if that lies below
// the window and no reading has borne out the higher one. It reports whether it did.
//
// It moves only over open counters, so it opens and closes none. It stops a whole window above the highest closed
// one, since the window cannot say that a counter was forgotten. The frames in between still fall in the window.
func Lower(s *Sets, r table.Row, next uint32, clock time.Duration) bool {
	if w := s.at(r); !isFarBelow(next, w.Next()) || w.Tracked() < record.WindowBits || w.DeliveredInWindow() > 0 || w.Is(record.LastUsed) {
		return false
	}
	was := s.copyOf(r)
	open := was.open()
	openFrom := open[len(open)-1].from
	if openFrom > 0 {
		next = max(next, openFrom+record.WindowBits)
	}
	if next >= was.Next() {
		return false
	}
	w := s.edit(r)
	le.PutUint32(w.Session[record.NextAt:], next)
	w.Session[record.TrackedAt] = byte(min(next, record.WindowBits))
	w.account(min(was.accountedFrom(), openFrom), w.bottom())
	s.reopen(r, open.and(runs{{0, w.bottom()}}), clock)
	return true
}

// Unraise takes a session's next counter back to 0, if none of its counters is closed.
func Unraise(s *Sets, r table.Row, clock time.Duration) {
	if open := s.copyOf(r).open(); len(open) != 1 || open[0].from > 0 || open[0].to < s.at(r).Next() || s.at(r).Is(record.LastUsed) {
		return
	}
	w := s.edit(r)
	le.PutUint32(w.Session[record.NextAt:], 0)
	w.Session[record.TrackedAt] = 0
	w.account(0, 0)
	s.reopen(r, nil, clock)
}

func isFarBelow(fcnt, next uint32) bool { return fcnt < next && next-fcnt > record.WindowBits }
