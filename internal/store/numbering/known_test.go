package numbering

import (
	"fmt"
	"testing"

	"fernmoor.example/reweave/internal/lab/knownbug"
)

// Two accepted losses that never heard of each other begin the same era, and only their random salts keep their offsets apart.
func TestACursorOfAnotherHistoryIsRefused(t *testing.T) {
	knownbug.Expect(t, "L19-cursor-of-another-history", func() error {
		const salt = 7 // which both happen to draw
		ours, theirs := Forks{{At: 100, Base: Base(1, salt)}}, Forks{{At: 200, Base: Base(1, salt)}}
		if position, known := ours.Position(theirs.Offset(250)); known && position > 100 {
			return fmt.Errorf("a cursor of the other history passes over %d of this one's readings", position-100)
		}
		return nil
	})
}
