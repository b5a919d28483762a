package history

import (
	"math"
	"slices"
)

// A family is the models of one kind, and what picks among them. It is immutable.
type family struct {
	layouts []layout
}

// A layout is a group of meters whose readings behave alike.
type layout struct {
	*look
	model *Model // nil if they are unpredictable
}

const (
	// maxGroups is how many groups the search for layouts starts with.
	maxGroups = 24
	// distinctBits is what keeping two groups apart must save, for each reading of
	// the smaller. Trees deal with smaller differences.
	distinctBits = 16
)

// fitFamily finds the layouts among rows, which must be in no particular order.
// It cuts them into too many groups by their looks, and then joins the groups
// whose readings follow from their traces in the same way.
func fitFamily(rows []row) *family {
	groups := seedGroups(rows)
	for range 2 {
		groups = regroup(rows, groups)
	}
	groups = joinAlike(groups)
	if len(groups) > 1 {
		groups = joinAlike(regroup(rows, groups))
	}
	f := new(family)
	for _, group := range regroup(rows, groups) {
		f.layouts = append(f.layouts, layout{lookOf(group), fitModel(group)})
	}
	return f
}

// pick returns the model for a view, or nil.
func (f *family) pick(v *view) *Model {
	var model *Model
	least := randomCost(v)
	for _, l := range f.layouts {
		if cost := l.cost(v); cost < least {
			model, least = l.model, cost
		}
	}
	return model
}

// seedGroups groups rows around a few that are far from each other.
func seedGroups(rows []row) [][]row {
	nearest, distance := make([]int, len(rows)), make([]int, len(rows))
	groups := make([][]row, max(1, min(maxGroups, len(rows)/leastRows)))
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

// regroup moves each row to the group that it looks most like. Tiny groups vanish.
func regroup(rows []row, groups [][]row) [][]row {
	var looks []*look
	for _, group := range groups {
		if len(group) >= leastRows/3 {
			looks = append(looks, lookOf(group))
		}
	}
	if len(looks) < 2 {
		return [][]row{rows}
	}
	groups = make([][]row, len(looks))
	for r := range rows {
		best, least := 0, math.MaxInt
		for g, l := range looks {
			if cost := l.cost(&rows[r].view); cost < least {
				best, least = g, cost
			}
		}
		groups[best] = append(groups[best], rows[r])
	}
	return slices.DeleteFunc(groups, func(group []row) bool { return len(group) == 0 })
}
