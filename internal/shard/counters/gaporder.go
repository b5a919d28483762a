package counters

import (
	"cmp"
	"slices"
	"sort"

	"fernmoor.example/reweave/internal/shard/table"
)

// The table finds all of a session's gaps, in no order. That suits the few of a usual meter. One that sends without
// pause has hundreds, and each of its frames asks for many counters, so it would cost as much as a thousand others.
// A session that comes to have manyGaps therefore also has them listed in order. No result depends on that, and it is not stored.
const manyGaps = 16

// Add is the table's, and so are Remove and Rekey. They keep the lists true.
func (gs *gaps) Add(g gap) table.Row {
	at := gs.Table.Add(g)
	if rows := gs.ordered[g.session()]; rows != nil {
		gs.ordered[g.session()] = slices.Insert(rows, gs.startingBy(rows, g.first()), at)
	}
	return at
}

func (gs *gaps) Remove(r table.Row) {
	g := gap(gs.At(r))
	if rows := gs.ordered[g.session()]; len(rows) > manyGaps/2 {
		i := gs.startingBy(rows, g.first())
		gs.ordered[g.session()] = slices.Delete(rows, i-1, i)
	} else {
		delete(gs.ordered, g.session())
	}
	gs.Table.Remove(r)
}

func (gs *gaps) Rekey(from, to uint32) {
	delete(gs.ordered, table.Row(from))
	gs.Table.Rekey(from, to)
}

// keepOrder lists a session's gaps if it has many. Only what changes gaps calls it, so reading changes nothing.
func (gs *gaps) keepOrder(of table.Row) {
	if gs.ordered[of] != nil {
		return
	}
	count := 0
	for range gs.Find(uint64(of)) {
		if count++; count == manyGaps {
			gs.ordered[of] = gs.rowsInOrder(of)
			return
		}
	}
}

// startingBy counts those of some ordered rows whose gaps start at or before a counter.
func (gs *gaps) startingBy(rows []table.Row, fcnt uint32) int {
	return sort.Search(len(rows), func(i int) bool { return gap(gs.At(rows[i])).first() > fcnt })
}

// rowsInOrder returns those of a session's gaps, lowest first. They must not be changed.
func (gs *gaps) rowsInOrder(of table.Row) []table.Row {
	if rows := gs.ordered[of]; rows != nil {
		return rows
	}
	return slices.SortedFunc(gs.Find(uint64(of)), func(a, b table.Row) int {
		return cmp.Compare(gap(gs.At(a)).first(), gap(gs.At(b)).first())
	})
}
