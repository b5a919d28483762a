package erased

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"fernmoor.example/reweave/internal/shard/codec"
)

// A point is a point in what a shard has taken in: the end of its kept frames, and its clock. Both only
// rise, so points have one order. The clock tells apart those between which no frame was kept.
type point struct {
	kept uint64
	at   time.Duration
}

func (m point) compare(other point) int {
	return cmp.Or(cmp.Compare(m.kept, other.kept), cmp.Compare(m.at, other.at))
}

// reaches reports whether it is at or after another.
func (m point) reaches(other point) bool { return m.compare(other) >= 0 }

func (e *erasure) point() point { return point{e.Kept, e.at} }

// move says that the kept frames from offset first, and before end, came before some point. They have been moved there, or
// rebuilt from earlier copies. Nobody knows whose they are until they verify, so an erasure must go on covering
// all of them, and none of the later frames that now lie ahead of them.
type move struct {
	first, end uint64
	before     point
}

// origin returns a point that is reached by just those erasures and handovers which came after a kept frame.
func (l *List) origin(offset uint64) point {
	if i := sort.Search(len(l.moves), func(i int) bool { return l.moves[i].end > offset }); i < len(l.moves) && l.moves[i].first <= offset {
		return l.moves[i].before
	}
	return point{kept: offset + 1}
}

// firstMark returns the earliest of an erasure or a handover that passes a test, as all later ones must.
func (l *List) firstMark(passes func(point) bool) (first point, found bool) {
	if i := l.first(func(e *erasure) bool { return passes(e.point()) }); i < len(l.erasures) {
		first, found = l.erasures[i].point(), true
	}
	if i := sort.Search(len(l.handovers), func(i int) bool { return passes(l.handovers[i]) }); i < len(l.handovers) && (!found || first.reaches(l.handovers[i])) {
		first, found = l.handovers[i], true
	}
	return first, found
}

// Moved returns the list after a kept frame has been moved to just before the end of its feed. None waits before floor.
func (l *List) Moved(from, floor, end uint64) *List {
	origin := l.origin(from)
	next, found := l.firstMark(func(m point) bool { return m.reaches(origin) })
	if !found {
		return l
	}
	if next.kept > origin.kept { // so that neighbours share one move
		origin = point{kept: next.kept}
	}
	return l.withLastBefore(origin, floor, end)
}

// AnyAfterKept reports whether the erasure of any meter came after a kept frame.
func (l *List) AnyAfterKept(offset uint64) bool {
	return len(l.erasures) > 0 && l.erasures[len(l.erasures)-1].point().reaches(l.origin(offset))
}

// KeptFromCopies returns the list after a frame has been kept from copies that the shard took in at some earlier time.
func (l *List) KeptFromCopies(came time.Duration, floor, end uint64) *List {
	if next, found := l.firstMark(func(m point) bool { return m.at >= came }); found {
		return l.withLastBefore(next, floor, end)
	}
	return l
}

func (l *List) withLastBefore(before point, floor, end uint64) *List {
	moves, one := l.movesFrom(floor), move{end - 1, end, before}
	if last := len(moves) - 1; last >= 0 && moves[last].end == one.first && moves[last].before == one.before { // as most are, since they go in order
		one.first, moves = moves[last].first, moves[:last]
	}
	next := l.sharing()
	next.moves = append(slices.Clip(moves), one)
	return next
}

func (l *List) movesFrom(floor uint64) []move {
	return l.moves[sort.Search(len(l.moves), func(i int) bool { return l.moves[i].end > floor }):]
}

// oldestOrigin returns the least of any frame from an offset on.
func (l *List) oldestOrigin(floor uint64) point {
	oldest := point{kept: floor + 1}
	for _, m := range l.movesFrom(floor) {
		if oldest.reaches(m.before) {
			oldest = m.before
		}
	}
	return oldest
}

// AppendTimes appends what AppendHead lacks, in words (8): the clock
// of each move's point, and a counted list of the handovers, each | kept | clock |.
func (l *List) AppendTimes(head []byte) []byte {
	for _, m := range l.moves {
		head = codec.AppendWords(head, uint64(m.before.at))
	}
	head = codec.AppendWords(head, uint64(len(l.handovers)))
	for _, m := range l.handovers {
		head = codec.AppendWords(head, m.kept, uint64(m.at))
	}
	return head
}

// ReadTimes reads what AppendTimes wrote, into a list that ReadHead has just returned.
func (l *List) ReadTimes(c *codec.Cursor) {
	for i := range l.moves {
		l.moves[i].before.at = time.Duration(c.U64())
	}
	c.Counted(func() { l.handovers = append(l.handovers, point{c.U64(), time.Duration(c.U64())}) })
}
