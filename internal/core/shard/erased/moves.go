package erased

import (
	"slices"
	"sort"
)

// move says that the kept frames from offset first, and before end, have been moved there from just
// below offset before. Nobody knows whose they are until they verify, so an erasure must go on covering
// all of them, and none of the later frames that now lie ahead of them.
type move struct{ first, end, before uint64 }

// origin returns an offset at which a kept frame would be covered by just the erasures that cover it.
func (l *List) origin(offset uint64) uint64 {
	if i := sort.Search(len(l.moves), func(i int) bool { return l.moves[i].end > offset }); i < len(l.moves) && l.moves[i].first <= offset {
		return l.moves[i].before - 1
	}
	return offset
}

// Moved returns the list after a kept frame has been moved to just before the end of its feed. None waits before floor.
func (l *List) Moved(from, floor, end uint64) *List {
	origin := l.origin(from)
	oldest := sort.Search(len(l.erasures), func(i int) bool { return l.erasures[i].Kept > origin })
	return l.coveredFrom(oldest, floor, end)
}

// coveredFrom returns the list in which the erasures from some index on cover the last kept frame.
func (l *List) coveredFrom(oldest int, floor, end uint64) *List {
	if oldest == len(l.erasures) {
		return l
	}
	moves, one := l.movesFrom(floor), move{end - 1, end, l.erasures[oldest].Kept}
	if last := len(moves) - 1; last >= 0 && moves[last].end == one.first && moves[last].before == one.before { // as most are, since they go in order
		one.first, moves = moves[last].first, moves[:last]
	}
	return &List{erasures: l.erasures, moves: append(slices.Clip(moves), one), Floors: l.Floors, Purges: l.Purges}
}

// KeptFromHeld returns the list after a frame has been kept from the held copy with some number. The erasures that cover
// the copy cover the frame too, as if it had been moved from just before them. That takes a feed which was not empty then.
func (l *List) KeptFromHeld(number, floor, end uint64) *List {
	oldest := sort.Search(len(l.erasures), func(i int) bool { return l.erasures[i].Held > number && l.erasures[i].Kept > 0 })
	return l.coveredFrom(oldest, floor, end)
}

func (l *List) movesFrom(floor uint64) []move {
	return l.moves[sort.Search(len(l.moves), func(i int) bool { return l.moves[i].end > floor }):]
}

// oldestOrigin returns the least of any frame from an offset on.
func (l *List) oldestOrigin(floor uint64) uint64 {
	oldest := floor
	for _, m := range l.movesFrom(floor) {
		oldest = min(oldest, m.before-1)
	}
	return oldest
}
