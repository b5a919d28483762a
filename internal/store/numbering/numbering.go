// Package numbering gives a feed's records the offsets that consumers see.
//
// A record's position counts the records before it, and is what a shard stores.
// Its offset is the same until the shard accepts a loss. The positions of the
// lost records are then used again, but a consumer may hold their offsets, so
// the offsets jump:
//
//	position  0  1  2 | 3     4       5
//	offset    0  1  2 | base  base+1  base+2
//	lost              | 3     4
//
// A cursor of 3, 4 or 5 has had all that came before the fork, and goes on at base.
package numbering

import "fernmoor.example/reweave/api"

// Fork says that the records from position At on have offsets from Base on.
type Fork struct{ At, Base uint64 }

// Forks is a feed's numbering, and is never changed in place. Bases rise, by far
// more than positions do, and positions never fall. With none, offsets are positions.
type Forks []Fork

const (
	saltShift = 27
	// maxLost is the most records that a cursor may have had beyond a fork.
	maxLost = 1 << 38
)

// Base returns an era's first offset. The salt, of 20 bits, puts it somewhere in
// the era's lower half. A survivor that missed one accepted loss begins the same
// era again at the next, and the cursors of the two histories must not be confused.
func Base(era, salt uint64) uint64 { return era<<api.EraShift + salt<<saltShift }

// BaseNear returns the base of an offset's era, if fewer than 2^27 records came before it there. Otherwise it returns a later offset of that era.
func BaseNear(offset uint64) uint64 { return offset >> saltShift << saltShift }

// Behind returns the lowest cursor that may share a history with a cursor, in the same era.
func Behind(cursor uint64) uint64 { return cursor - min(cursor%(1<<api.EraShift), maxLost) }

// Last returns the newest fork, or a zero one.
func (f Forks) Last() Fork {
	if len(f) == 0 {
		return Fork{}
	}
	return f[len(f)-1]
}

// Offset returns the offset that the record at a position has, or will have.
func (f Forks) Offset(position uint64) uint64 {
	for f.Last().At > position {
		f = f[:len(f)-1]
	}
	return f.Last().Base + position - f.Last().At
}

// Position returns the position of the first record that a cursor has not had.
// It reports false for a cursor of a history that this feed never shared, which
// tells nothing about what its holder has had.
func (f Forks) Position(cursor uint64) (position uint64, known bool) {
	n := len(f)
	for f[:n].Last().Base > cursor {
		n--
	}
	position = f[:n].Last().At + cursor - f[:n].Last().Base
	if n < len(f) && position > f[n].At {
		return f[n].At, position-f[n].At <= maxLost
	}
	return position, true
}

// Resume is Position, but also knows the cursors of all eras before that of the feed's first record, as when a shard has lost
// every replica, or has the number of one that a restore undid. Their holders can have had none of its records.
func (f Forks) Resume(cursor uint64) (position uint64, known bool) {
	if api.Jumps(cursor, f.Offset(0)) {
		return 0, true
	}
	return f.Position(cursor)
}

// Earlier returns, for the offset at which a fork goes on, the cursor just after the record before it. The two mean
// the same here, but another fork from the same history knows only the earlier. For any other offset it returns nil.
func (f Forks) Earlier(offset uint64) *uint64 {
	position, _ := f.Position(offset)
	var earlier uint64
	if position > 0 {
		earlier = f.Offset(position-1) + 1
	}
	if earlier == offset || f.Offset(position) != offset {
		return nil
	}
	return new(earlier)
}

// Shares reports whether a cursor may be of this feed's history, if the feed has lost what it had from a position on.
func (f Forks) Shares(cursor, end uint64) bool {
	position, known := f.Position(cursor)
	return known && position <= end+maxLost
}

// Parting returns the offset at which this feed left the numbering of an offset that it shares, if it has. Another history may have gone on from there.
func (f Forks) Parting(offset uint64) (_ uint64, left bool) {
	for n, fork := range f {
		if fork.Base > offset {
			return f[:n].Offset(fork.At), true
		}
	}
	return 0, false
}

// Around returns the offsets that a cursor's history may have given in its era, for a cursor that the feed does not share.
// It leaves out those that the feed does share.
func (f Forks) Around(cursor, end uint64) (from, to uint64) {
	from, to = Behind(cursor), min(cursor+maxLost+1, Base(cursor>>api.EraShift+1, 0))
	for _, fork := range f {
		if fork.Base > cursor {
			to = min(to, fork.Base)
		} else {
			from = max(from, fork.Base)
		}
	}
	if f.Shares(from, end) {
		from = BaseNear(cursor)
	}
	return from, to
}

// Continues reports whether an offset follows a feed's end so closely that it cannot be under another base.
func Continues(end, offset uint64) bool { return offset >= end && offset-end < 1<<(saltShift-1) }

// BeginsAnew reports whether the first offset that a store has after some end is under another base. Two restores of one
// backup begin the same era. There it goes by the offset being a base itself, which the end of a gap is only once in 2^27.
func BeginsAnew(end, offset uint64) bool {
	return api.Jumps(end, offset) || offset>>api.EraShift > 0 && offset == BaseNear(offset) && offset > BaseNear(end)+1<<saltShift
}

// Consecutive returns how many of the positions from one up to another have
// consecutive offsets.
func (f Forks) Consecutive(from, to uint64) uint64 {
	for _, fork := range f {
		if fork.At > from {
			to = min(to, fork.At)
		}
	}
	return to - from
}
