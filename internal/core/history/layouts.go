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

// A look is what the traces of a layout are like: what each value and each activity
// of each byte costs, in costUnits.
type look struct {
	values   [][256]uint8
	activity [][4]uint8
}

// costUnit is the number of a look's units in a bit.
const costUnit = 8

func lookOf(rows []row) *look {
	n := rows[0].n
	l := &look{make([][256]uint8, n), make([][4]uint8, n)}
	cost := func(p float32) uint8 { return uint8(-costUnit*log2(p) + 0.5) }
	for i := range n {
		var values histogram
		var activity [4]float32
		var active, distinct float32
		for r := range rows {
			if values[rows[r].x[i]] == 0 {
				distinct++
			}
			values[rows[r].x[i]]++
			if rows[r].lastGap() > 0 {
				activity[rows[r].activity()[i]]++
				active++
			}
		}
		// Clocks move on, and new meters come, so no value may cost very much.
		unseen := max(min(2*distinct/float32(len(rows)+1), 0.9), 1./16)
		for v, count := range values {
			l.values[i][v] = cost((1-unseen)*float32(count)/float32(len(rows)) + unseen/256)
		}
		for a, count := range activity {
			l.activity[i][a] = cost(0.9*(count+0.5)/(active+2) + 0.1/4)
		}
	}
	return l
}

func (l *look) cost(v *view) (cost int) {
	for i, b := range v.last() {
		cost += int(l.values[i][b])
	}
	if v.lastGap() > 0 {
		for i, a := range v.activity() {
			cost += int(l.activity[i][a&3])
		}
	}
	return cost
}

// randomCost is a view's cost under the look of random readings, with the benefit
// of the doubt for every layout.
func randomCost(v *view) int {
	bits := 8*v.n + 16
	if v.lastGap() > 0 {
		bits += v.n
		for _, a := range v.activity() {
			bits += 6 * int(1-a>>1)
		}
	}
	return costUnit * bits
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

// A habits counts, for each byte, how often each simple guess was right: each
// value, each step, and each byte of the last reading. Two groups' habits add up.
type habits struct {
	rows  int32
	right [][]int32
}

func habitsOf(rows []row) *habits {
	n := rows[0].n
	h := &habits{rows: int32(len(rows)), right: make([][]int32, n)}
	for i := range n {
		right := make([]int32, 512+n)
		for r := range rows {
			v := rows[r].reading[i]
			right[v]++
			right[256+int(v-rows[r].x[i])]++
			for from, old := range rows[r].last() {
				if old == v {
					right[512+from]++
				}
			}
		}
		h.right[i] = right
	}
	return h
}

// bitsWith returns roughly what h's and other's rows cost, with one guess for each byte.
func (h *habits) bitsWith(other *habits) (bits float32) {
	rows := h.rows + other.rows
	for i, right := range h.right {
		var most int32
		for k, count := range other.right[i] {
			most = max(most, count+right[k])
		}
		bits += choiceBits(most, rows) + 8*float32(rows-most)
	}
	return bits
}

func (h *habits) add(other *habits) {
	h.rows += other.rows
	for i, right := range other.right {
		for k, count := range right {
			h.right[i][k] += count
		}
	}
}

// joinAlike joins groups, the most alike first, until the rest are distinct.
func joinAlike(groups [][]row) [][]row {
	if len(groups) < 2 {
		return groups
	}
	all, alone := make([]*habits, len(groups)), make([]float32, len(groups))
	var loss [maxGroups][maxGroups]float32
	measure := func(a int) {
		alone[a] = all[a].bitsWith(all[a]) / 2
		for b, other := range all {
			if other != nil && b != a {
				// A small group's best guesses are partly luck.
				luck := float32(8 * len(other.right))
				loss[a][b] = (all[a].bitsWith(other) - alone[a] - alone[b] - luck) / float32(min(all[a].rows, other.rows))
				loss[b][a] = loss[a][b]
			}
		}
	}
	for g, group := range groups {
		all[g] = habitsOf(group)
		measure(g)
	}
	for {
		into, from, least := -1, -1, float32(distinctBits)
		for a := range all {
			for b := range a {
				if all[a] != nil && all[b] != nil && loss[a][b] < least {
					into, from, least = b, a, loss[a][b]
				}
			}
		}
		if into < 0 {
			return slices.DeleteFunc(groups, func(group []row) bool { return group == nil })
		}
		all[into].add(all[from])
		groups[into] = append(groups[into], groups[from]...)
		all[from], groups[from] = nil, nil
		measure(into)
	}
}
