package predict

import "slices"

// hits counts, for each byte, how often each simple guess was right: each
// value, each step, and each byte of the last reading. Two groups' hits add up.
type hits struct {
	rows  int32
	right [][]int32
	good  [][]int // the guesses that were right at least half as often as the best
}

func hitsOf(rows []row) *hits {
	n := rows[0].n
	h := &hits{rows: int32(len(rows)), right: make([][]int32, n), good: make([][]int, n)}
	for i := range n {
		h.right[i] = make([]int32, 512+n)
	}
	for r := range rows {
		// For each value, a list of the bytes that had it.
		var first [256]uint8
		var next [maxLen + 1]uint8
		for i, v := range rows[r].last() {
			first[v], next[i+1] = uint8(i+1), first[v]
		}
		for i, v := range rows[r].reading {
			right := h.right[i]
			right[v]++
			right[256+int(v-rows[r].x[i])]++
			for from := first[v]; from != 0; from = next[from] {
				right[511+int(from)]++
			}
		}
	}
	h.rank()
	return h
}

func (h *hits) rank() {
	for i, right := range h.right {
		most := slices.Max(right)
		h.good[i] = h.good[i][:0]
		for k, count := range right {
			if 2*count >= most {
				h.good[i] = append(h.good[i], k)
			}
		}
	}
}

// bitsWith returns roughly what h's and other's rows cost, with one guess for each byte.
func (h *hits) bitsWith(other *hits) (bits float32) {
	rows := h.rows + other.rows
	for i, right := range h.right {
		var most int32
		for _, good := range [...][]int{h.good[i], other.good[i]} {
			for _, k := range good {
				most = max(most, right[k]+other.right[i][k])
			}
		}
		bits += choiceBits(most, rows) + 8*float32(rows-most)
	}
	return bits
}

func (h *hits) add(other *hits) {
	h.rows += other.rows
	for i, right := range other.right {
		for k, count := range right {
			h.right[i][k] += count
		}
	}
	h.rank()
}

// distinctBits is what keeping two groups apart must save, for each reading of the
// smaller. Trees deal with smaller differences.
const distinctBits = 8

// joinAlike joins groups, the most alike first, until the rest are distinct.
func joinAlike(groups [][]row) [][]row {
	if len(groups) < 2 {
		return groups
	}
	all, alone := make([]*hits, len(groups)), make([]float32, len(groups))
	loss := make([][]float32, len(groups))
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
		all[g], loss[g] = hitsOf(group), make([]float32, len(groups))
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
