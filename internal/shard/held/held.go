// Package held has the copies that are stored and wait for a verdict: damaged
// ones, and intact ones that no session has verified.
//
// Each copy has a number, which rises by one. It leaves exactly once, by Release, and its caller then gives it its verdict.
package held

import (
	"fmt"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/invariant"
	"fernmoor.example/reweave/internal/shard/record"
)

// Copy is a report that has no verdict yet. It never changes, so any goroutine may read it.
type Copy struct {
	Number uint64
	Report record.Report
	Since  time.Duration // on the shard's clock
	Reason api.Reason    // its verdict, if nothing explains it in time; never 0
}

// Intact reports whether it is as its meter sent it.
func (c *Copy) Intact() bool {
	// A stamp gives the layout, so the frame can say. Only such copies have reasons that damaged and intact ones share.
	if c.Report.Stamped() {
		l := c.Report.Layout(nil)
		return l != nil && l.Intact(c.Report.Frame())
	}
	switch c.Reason {
	case api.Reason_REASON_UNKNOWN_METER, api.Reason_REASON_BAD_TAG, api.Reason_REASON_WRONG_LENGTH,
		api.Reason_REASON_WRONG_PROFILE, api.Reason_REASON_UNCONFIRMED, api.Reason_REASON_SHARED_KEYS, api.Reason_REASON_KEY_IN_DOUBT:
		return true
	}
	return false
}

// View reads a shard's held copies.
type View struct {
	// copies[i] has the number first+i, and is nil once it has been released. copies[0] is never nil.
	copies []*Copy
	first  uint64
	count  int
}

// Queue holds them. The zero value is empty.
type Queue struct{ View }

// Count returns how many wait.
func (v *View) Count() int { return v.count }

// Get returns nil for a number that does not wait.
func (v *View) Get(number uint64) *Copy {
	if number-v.first >= uint64(len(v.copies)) {
		return nil
	}
	return v.copies[number-v.first]
}

// End returns the number of the next copy to be added.
func (v *View) End() uint64 { return v.first + uint64(len(v.copies)) }

// Oldest returns nil if none waits.
func (v *View) Oldest() *Copy { return v.Get(v.first) }

// From yields the copies that wait, from a number on, oldest first.
func (v *View) From(number uint64) func(yield func(*Copy) bool) {
	return func(yield func(*Copy) bool) {
		for _, c := range v.copies[min(max(number, v.first)-v.first, uint64(len(v.copies))):] {
			if c != nil && !yield(c) {
				return
			}
		}
	}
}

// Add holds a copy of a report.
func (q *Queue) Add(r record.Report, reason api.Reason, clock time.Duration) *Copy {
	c := newCopy(r)
	c.Number, c.Since, c.Reason = q.End(), clock, reason
	q.copies, q.count = append(q.copies, c), q.count+1
	return c
}

// newCopy makes one allocation for a report of the usual size.
func newCopy(r record.Report) *Copy {
	const room = 112 // which with a Copy fills one of the allocator's sizes
	if len(r) > room {
		return &Copy{Report: slices.Clone(r)}
	}
	both := new(struct {
		Copy
		room [room]byte
	})
	both.Report = slices.Clip(append(both.room[:0], r...))
	return &both.Copy
}

// Release ends the wait of a copy.
func (q *Queue) Release(c *Copy) {
	invariant.Assert(q.Get(c.Number) == c, "a copy that does not wait is given a verdict")
	q.copies[c.Number-q.first] = nil
	q.count--
	q.passReleased()
}

func (q *Queue) passReleased() {
	for len(q.copies) > 0 && q.copies[0] == nil {
		q.copies, q.first = q.copies[1:], q.first+1
	}
}

// AppendHead appends the first number (8) and a counted list. Each is a zero byte if it
// has been released, and otherwise | reason (1) | since (8) | report |.
func (q *Queue) AppendHead(head []byte) []byte {
	head = codec.AppendWords(head, q.first, uint64(len(q.copies)))
	for _, c := range q.copies {
		if c == nil {
			head = append(head, 0)
		} else {
			head = append(codec.AppendWords(append(head, byte(c.Reason)), uint64(c.Since)), c.Report...)
		}
	}
	return head
}

// ReadHead reads what AppendHead wrote.
func (q *Queue) ReadHead(c *codec.Cursor) {
	q.first = c.U64()
	c.Counted(func() {
		if reason := api.Reason(c.U8()); reason != 0 {
			since := time.Duration(c.U64())
			q.Add(record.NextReport(c), reason, since)
		} else {
			q.copies = append(q.copies, nil)
		}
	})
}

// Check returns the first broken invariant that it finds.
func (q *Queue) Check() error {
	count, since := 0, time.Duration(0)
	for i, c := range q.copies {
		switch {
		case c == nil && i == 0:
			return fmt.Errorf("the oldest held copy, %d, has been released", q.first)
		case c == nil:
			continue
		case c.Number != q.first+uint64(i) || c.Since < since || c.Reason == 0:
			return fmt.Errorf("held copy %d is out of order, or has no reason", c.Number)
		}
		count, since = count+1, c.Since
	}
	if count != q.count {
		return fmt.Errorf("%d copies are held, and %d counted", count, q.count)
	}
	return nil
}
