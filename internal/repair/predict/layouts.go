package predict

import (
	"math"
	"slices"
	"sync/atomic"
)

// The search for layouts cuts the rows into firstCuts groups, and then each layout
// that it has found into secondCuts, since a few wild layouts can take most of the first.
const firstCuts, secondCuts = 16, 8

// fitFamily finds the layouts among rows, which must be in no particular order.
func fitFamily(rows []row) *family {
	// A single reading may not show a meter's layout, and such rows would blur the groups.
	telling := slices.DeleteFunc(slices.Clone(rows), func(r row) bool { return r.lastGap() == 0 })
	if 4*len(telling) < len(rows) {
		telling = rows
	}
	groups := separate(telling, firstCuts)
	if len(groups) > 1 {
		var finer [][]row
		for _, group := range groups {
			finer = append(finer, separate(group, secondCuts)...)
		}
		groups = joinAlike(regroup(telling, finer, byLookAndChange))
	}
	// Each model learns from the rows that pick would bring to it.
	f := new(family)
	for _, group := range regroup(rows, groups, byLook) {
		if len(group) >= leastRows {
			f.layouts = append(f.layouts, layout{lookOf(group), fitModel(group, nil)})
		}
	}
	f.met = make([]atomic.Uint32, len(f.layouts)+1)
	return f
}

// separate cuts rows into too many groups, and then joins those whose readings
// follow from their traces in the same way.
func separate(rows []row, cuts int) [][]row {
	return joinAlike(regroup(rows, regroup(rows, seedGroups(rows, cuts), byChange), byChange))
}

// seedGroups groups rows around a few that are far from each other.
func seedGroups(rows []row, seeds int) [][]row {
	nearest, distance := make([]int, len(rows)), make([]int, len(rows))
	groups := make([][]row, max(1, min(seeds, len(rows)/leastRows)))
	seed := 0
	for g := range groups {
		total := 0
		for r := range rows {
			if d := unlikeness(&rows[r], &rows[seed]); g == 0 || d < distance[r] {
				nearest[r], distance[r] = g, d
			}
			total += distance[r] * distance[r]
		}
		// As in k-means++. The rows' order is random already.
		seed = 0
		for left := total * (2*g + 1) / (2 * len(groups)); seed < len(rows)-1 && left >= distance[seed]*distance[seed]; seed++ {
			left -= distance[seed] * distance[seed]
		}
	}
	for r, g := range nearest {
		groups[g] = append(groups[g], rows[r])
	}
	return groups
}

// unlikeness counts the bytes that changed in only one of two rows, twice, and
// those that stayed in both, at different values.
func unlikeness(a, b *row) (d int) {
	for i, v := range a.reading {
		switch stayed := v == a.x[i]; {
		case stayed != (b.reading[i] == b.x[i]):
			d += 2
		case stayed && v != b.reading[i]:
			d++
		}
	}
	return d
}

// A judge says what a row would cost in one group.
type judge func(*row) int

// byLook judges by the trace alone, as pick must.
func byLook(group []row) judge {
	l := lookOf(group)
	return func(r *row) int { return l.cost(&r.view) }
}

// byChange judges by how each byte changed. Unlike looks, that does not tell
// one meter from another.
func byChange(group []row) judge {
	costs := make([][256]uint8, group[0].n)
	for i := range costs {
		var steps histogram
		for r := range group {
			steps[group[r].reading[i]-group[r].x[i]]++
		}
		steps.costs(&costs[i])
	}
	return func(r *row) (cost int) {
		for i, v := range r.reading {
			cost += int(costs[i][v-r.x[i]])
		}
		return cost
	}
}

func byLookAndChange(group []row) judge {
	look, change := byLook(group), byChange(group)
	return func(r *row) int { return look(r) + change(r) }
}

// regroup moves each row to the group in which it costs least. Tiny groups vanish.
func regroup(rows []row, groups [][]row, by func([]row) judge) [][]row {
	groups = slices.DeleteFunc(groups, func(group []row) bool { return len(group) < leastRows/3 })
	if len(groups) < 2 {
		return [][]row{rows}
	}
	judges := make([]judge, len(groups))
	for g, group := range groups {
		judges[g], groups[g] = by(group), nil
	}
	for r := range rows {
		best, least := 0, math.MaxInt
		for g, judge := range judges {
			if cost := judge(&rows[r]); cost < least {
				best, least = g, cost
			}
		}
		groups[best] = append(groups[best], rows[r])
	}
	return slices.DeleteFunc(groups, func(group []row) bool { return len(group) == 0 })
}
