package sessions

import (
	"iter"

	"fernmoor.example/reweave/internal/shard/record"
)

// Formats yields the length and the header of each of a session's readings, the usual one first.
func (s Ways) Formats(m record.Session) iter.Seq2[int, record.Usual] {
	return func(yield func(int, record.Usual) bool) {
		var space [1 + MaxOtherFormats]otherFormat
		for _, f := range s.formatsOf(space[:0], m) {
			if !yield(int(f.readingLen), f.usual) {
				return
			}
		}
	}
}
