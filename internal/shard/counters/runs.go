package counters

import (
	"slices"
	"sort"
)

// run is the counters from one up to, and without, another.
type run struct{ from, to uint32 }

// runs is a set of counters. Its runs are in order, are not empty, and do not touch.
type runs []run

// find returns the first run that ends after a counter, and whether it has the counter.
func (rs runs) find(fcnt uint32) (at int, has bool) {
	at = sort.Search(len(rs), func(i int) bool { return rs[i].to > fcnt })
	return at, at < len(rs) && rs[at].from <= fcnt
}

// with adds counters, of which it has none.
func (rs runs) with(r run) runs {
	at, _ := rs.find(r.from)
	first, end := at, at
	if at > 0 && rs[at-1].to == r.from {
		r.from, first = rs[at-1].from, at-1
	}
	if at < len(rs) && rs[at].from == r.to {
		r.to, end = rs[at].to, at+1
	}
	return slices.Replace(rs, first, end, r)
}

// and returns the counters that both have.
func (rs runs) and(others runs) (both runs) {
	for len(rs) > 0 && len(others) > 0 {
		if common := (run{max(rs[0].from, others[0].from), min(rs[0].to, others[0].to)}); common.from < common.to {
			both = append(both, common)
		}
		if rs[0].to < others[0].to {
			rs = rs[1:]
		} else {
			others = others[1:]
		}
	}
	return both
}

// not returns the counters below end that it lacks.
func (rs runs) not(end uint32) (lacking runs) {
	var from uint32
	for _, r := range append(slices.Clip(rs), run{end, end}) {
		if to := min(r.from, end); from < to {
			lacking = append(lacking, run{from, to})
		}
		from = r.to
	}
	return lacking
}

// or returns the counters below end that either has.
func (rs runs) or(others runs, end uint32) runs { return rs.not(end).and(others.not(end)).not(end) }

// valid reports whether the runs are as they must be, and lie below end.
func (rs runs) valid(end uint32) bool { return slices.Equal(rs, rs.not(end).not(end)) }
