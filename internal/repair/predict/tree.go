package predict

import "slices"

// A node is part of one byte's decision tree. Trees find carries, wraps, the end
// of a log after a gap, and that a meter is busy or idle.
type node struct {
	leaf      *leaf // or else:
	feature   uint16
	threshold byte
	low, high *node
}

func (t *node) find(v *view) *leaf {
	for t.leaf == nil {
		if v.x[t.feature] <= t.threshold {
			t = t.low
		} else {
			t = t.high
		}
	}
	return t.leaf
}

const (
	maxDepth = 6
	// maxBins is how many ranges of a feature's values are told apart.
	maxBins = 32
	// splitBits is what a split must save: about what the luckiest useless one does.
	splitBits = 14
	// reach is how far from a byte, in bytes, its tree looks.
	reach = 40
)

// A feature is one of a view's, for all of a layout's rows.
type feature struct {
	index int
	bins  []uint8 // by row
	tops  []byte  // the greatest value in each bin
}

// features returns those that vary.
func features(rows []row) (all []feature) {
	for index := range rows[0].x {
		var h histogram
		for r := range rows {
			h[rows[r].x[index]]++
		}
		f := feature{index: index, tops: binTops(&h, len(rows))}
		if len(f.tops) < 2 {
			continue
		}
		var binOf [256]uint8
		for v := range binOf {
			bin, _ := slices.BinarySearch(f.tops, byte(v))
			binOf[v] = uint8(bin)
		}
		f.bins = make([]uint8, len(rows))
		for r := range rows {
			f.bins[r] = binOf[rows[r].x[index]]
		}
		all = append(all, f)
	}
	return all
}

// binTops cuts a histogram into at most maxBins ranges of about equal counts.
func binTops(h *histogram, rows int) (tops []byte) {
	distinct := 0
	for _, count := range h {
		distinct += min(int(count), 1)
	}
	filled := 0
	for v, count := range h {
		if count == 0 {
			continue
		}
		filled += int(count)
		distinct--
		if free := maxBins - len(tops); distinct < free || filled*free >= rows {
			tops, rows, filled = append(tops, byte(v)), rows-filled, 0
		}
	}
	return tops
}

// A grower grows one byte's tree.
type grower struct {
	*column
	features []feature
	lively   bool     // see livelyFloor
	meters   []uint32 // by row, or nil if there are too few to speak of an odd one
	bits     float32  // what the rows cost in the leaves so far
}

// near returns the features that the tree of byte i of n may use.
func near(all []feature, i, n int) []feature {
	return slices.DeleteFunc(slices.Clone(all), func(f feature) bool {
		return f.index < perByte*n && max(f.index%n-i, i-f.index%n) > reach
	})
}

// grow returns the tree for some rows, which it reorders. They fit d.
func (g *grower) grow(rows []uint16, d *draft, depth int) *node {
	if depth < maxDepth && d.bits > 2*splitBits {
		if f, bin := g.bestSplit(rows, d); f != nil {
			cut := 0
			for k, r := range rows {
				if f.bins[r] <= bin {
					rows[k], rows[cut] = rows[cut], r
					cut++
				}
			}
			low, high := g.draft(rows[:cut]), g.draft(rows[cut:])
			if low.bits+high.bits+splitBits < d.bits && !g.mostlyOneMeter(rows[:cut]) && !g.mostlyOneMeter(rows[cut:]) {
				return &node{
					feature: uint16(f.index), threshold: f.tops[bin],
					low: g.grow(rows[:cut], low, depth+1), high: g.grow(rows[cut:], high, depth+1),
				}
			}
		}
	}
	g.bits += d.bits
	return &node{leaf: g.leaf(d, rows, g.lively)}
}

// mostlyOneMeter reports whether one meter sent more than half of some rows. An odd
// meter must not get a leaf of its own, into which others would stray.
func (g *grower) mostlyOneMeter(rows []uint16) bool {
	if g.meters == nil {
		return false
	}
	var leader uint32 // by Boyer and Moore's majority vote
	lead, count := 0, 0
	for _, r := range rows {
		switch {
		case lead == 0:
			leader, lead = g.meters[r], 1
		case g.meters[r] == leader:
			lead++
		default:
			lead--
		}
	}
	for _, r := range rows {
		if g.meters[r] == leader {
			count++
		}
	}
	return 2*count > len(rows) && count > 2
}

// An outcome is roughly how a draft did on a row: which rival was right, which of
// the commonest offsets it had, or else how far off it was.
const (
	commonOffsets = 3
	outcomes      = maxRivals + commonOffsets + 3
)

func (g *grower) outcomes(rows []uint16, d *draft) []uint8 {
	var of [256]uint8
	for v := range of {
		switch distance := max(int(int8(byte(v)-d.mode)), -int(int8(byte(v)-d.mode))); {
		case distance > 32:
			of[v] = outcomes - 1
		case distance > 8:
			of[v] = outcomes - 2
		default:
			of[v] = outcomes - 3
		}
	}
	rest := d.offsets
	for k := range uint8(commonOffsets) {
		if mode := rest.mode(); rest[mode] > 0 {
			of[mode], rest[mode] = maxRivals+k, 0
		}
	}
	all := make([]uint8, len(rows))
	for k, r := range rows {
		all[k] = of[g.offsets[d.main][r]]
		if rival := g.rightRival(d, r); rival >= 0 {
			all[k] = uint8(rival)
		}
	}
	return all
}

// bestSplit returns the feature and bin that tell most about the outcome, or nil.
func (g *grower) bestSplit(rows []uint16, d *draft) (best *feature, bestBin uint8) {
	results := g.outcomes(rows, d)
	var total [outcomes]int32
	for _, o := range results {
		total[o]++
	}
	n := int32(len(rows))
	least := xLog2(n) - splitBits
	for _, count := range total {
		least -= xLog2(count)
	}
	for k := range g.features {
		f := &g.features[k]
		var counts [maxBins][outcomes]int32
		for j, r := range rows {
			counts[f.bins[r]%maxBins][results[j]%outcomes]++
		}
		// A feature with many bins has many chances to be lucky.
		luck := log2(float32(len(f.tops) - 1))
		var low [outcomes]int32
		var lows int32
		for bin := range len(f.tops) - 1 {
			before := lows
			for o, count := range counts[bin] {
				low[o] += count
				lows += count
			}
			if lows == before || lows == n {
				continue
			}
			bits := xLog2(lows) + xLog2(n-lows) + luck - 4
			for o, count := range low {
				if total[o] > 0 {
					bits -= xLog2(count) + xLog2(total[o]-count)
				}
			}
			if bits < least {
				best, bestBin, least = f, uint8(bin), bits
			}
		}
	}
	return best, bestBin
}
