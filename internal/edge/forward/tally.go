package forward

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/store/numbering"
)

// ErrIncomplete marks a store that no longer has some of the readings that its cursor has passed.
var ErrIncomplete = errors.New("they were deleted or skipped, or the forwarder began later")

// Tally counts the readings of one shard that a store has, by the nearest offset at which a history may have begun. Offsets jump only to those, so any other gap shows.
type Tally map[uint64]baseTally

type baseTally struct{ first, end, found uint64 }

// Add counts a reading. They may come in any order.
func (t Tally) Add(offset uint64) {
	near := t.near(offset)
	t[numbering.BaseNear(offset)] = baseTally{min(near.first, offset), max(near.end, offset+1), near.found + 1}
}

// CheckComplete fails if readings may be missing between an offset, before which none was added, and the store's cursor.
// Only the store's eras say where those before the cursor's ended. It changes the tally.
func (t Tally) CheckComplete(store string, from, cursor uint64, eras []client.Era) error {
	if cursor <= from {
		return nil
	}
	t.expectUpTo(cursor)
	recorded := map[uint64]bool{} // the eras that the store entered from a known place
	for i := 1; i < len(eras); i++ {
		if end := eras[i-1].Cursor; end > from {
			t.expectUpTo(end)
		}
		recorded[eras[i].Cursor>>api.EraShift] = true
	}
	var missing uint64
	var unknown bool
	for _, base := range slices.Sorted(maps.Keys(t)) {
		near := t[base]
		if base > cursor { // a running forwarder has stored these since its cursor was read
			break
		}
		if numbering.BeginsAnew(from, near.first) {
			endsEra := api.Jumps(from, from+1)
			unknown = unknown || !endsEra && !recorded[near.first>>api.EraShift]
			from = base
		}
		missing += near.end - min(from+near.found, near.end)
		from = near.end
	}
	switch {
	case missing > 0:
		return fmt.Errorf("the %s lacks %d of the readings after the backup: %w", store, missing, ErrIncomplete)
	case unknown:
		return fmt.Errorf("the %s does not say which were its last readings before an earlier restore or accepted loss, so it may be that %w", store, ErrIncomplete)
	}
	return nil
}

func (t Tally) expectUpTo(cursor uint64) {
	near := t.near(cursor)
	near.end = max(near.end, cursor)
	t[numbering.BaseNear(cursor)] = near
}

func (t Tally) near(offset uint64) baseTally {
	if near, seen := t[numbering.BaseNear(offset)]; seen {
		return near
	}
	return baseTally{first: offset}
}
