package forward

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"fernmoor.example/reweave/internal/store/numbering"
)

// ErrIncomplete marks a store that no longer has some of the readings that its cursor has passed.
var ErrIncomplete = errors.New("they were deleted or skipped, or the forwarder began later")

// Tally counts the readings of one shard that a store has, by the nearest offset at which a history may have begun. Offsets jump only to those, so any other gap shows.
type Tally map[uint64]baseTally

type baseTally struct{ first, end, found uint64 }

// Add counts a reading. They may come in any order.
func (t Tally) Add(offset uint64) {
	base := numbering.BaseNear(offset)
	near, seen := t[base]
	if !seen {
		near.first = offset
	}
	t[base] = baseTally{min(near.first, offset), max(near.end, offset+1), near.found + 1}
}

// CheckComplete fails if readings are missing between an offset, before which none was added, and the store's cursor.
// Nothing says where a history before the cursor's ended, so the loss of its last readings does not show.
func (t Tally) CheckComplete(store string, from, cursor uint64) error {
	if cursor <= from {
		return nil
	}
	var missing uint64
	pass := func(near baseTally) {
		if numbering.BeginsAnew(from, near.first) {
			from = numbering.BaseNear(near.first)
		}
		missing += near.end - min(from+near.found, near.end)
		from = near.end
	}
	for _, base := range slices.Sorted(maps.Keys(t)) {
		if base < numbering.BaseNear(cursor) {
			pass(t[base])
		}
	}
	last, seen := t[numbering.BaseNear(cursor)]
	if !seen {
		last.first = cursor
	}
	if pass(baseTally{last.first, cursor, last.found}); missing > 0 {
		return fmt.Errorf("the %s lacks %d of the readings after the backup: %w", store, missing, ErrIncomplete)
	}
	return nil
}
