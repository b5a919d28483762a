package forward

import (
	"errors"
	"fmt"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/store/numbering"
)

// ErrIncomplete marks a store that no longer has some of the readings that its cursor has passed.
var ErrIncomplete = errors.New("they were deleted or skipped, or the forwarder began later")

// Tally counts the readings of one shard that a store has, by era. Offsets jump only between eras, so a gap within one shows.
type Tally map[uint64]eraTally

type eraTally struct{ first, end, found uint64 }

// Add counts a reading. They may come in any order.
func (t Tally) Add(offset uint64) {
	era, seen := t[offset>>api.EraShift]
	if !seen {
		era.first = offset
	}
	t[offset>>api.EraShift] = eraTally{min(era.first, offset), max(era.end, offset+1), era.found + 1}
}

// CheckComplete fails if readings are missing between an offset, before which none was added, and the store's cursor.
// Nothing says where an era before the cursor's ended, so the loss of its last readings does not show.
func (t Tally) CheckComplete(store string, from, cursor uint64) error {
	if cursor <= from {
		return nil
	}
	lacking := func(era eraTally) uint64 {
		start := from
		if api.Jumps(from, era.first) {
			start = numbering.BaseNear(era.first)
		}
		return era.end - min(start+era.found, era.end)
	}
	last, seen := t[cursor>>api.EraShift]
	if !seen {
		last.first = cursor
	}
	missing := lacking(eraTally{last.first, cursor, last.found})
	for number, era := range t {
		if number < cursor>>api.EraShift {
			missing += lacking(era)
		}
	}
	if missing > 0 {
		return fmt.Errorf("the %s lacks %d of the readings after the backup: %w", store, missing, ErrIncomplete)
	}
	return nil
}
