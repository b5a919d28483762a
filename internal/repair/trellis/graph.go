package trellis

import (
	"math"
	"math/bits"
	"slices"
)

// A graph is the posterior over the frames of one sender and counter. It has a column of nodes before
// each nibble, and an edge for each value that the nibble may take from there. The weights are scaled so
// that those along a path multiply to the path's share of all.
type graph struct {
	nodes   []node
	edges   []edge
	columns []int32 // the first node of each, and one more
	// logTotal is the binary logarithm of the copies' chance, leaving the CRC's equations aside.
	logTotal float64
	hasCRC   bool
}

type node struct {
	key         key
	first, end  int32   // its edges, of which the first begins the likeliest way on
	alpha, beta float32 // the weight of all ways here, and of all ways on
	// Of the likeliest way on: its weight, its share of the CRC's syndrome, the best ratio of any
	// detour from it, and that of a detour from this very node.
	best, detour, own float32
	syndrome          uint16
}

type edge struct {
	to     int32
	weight float32
	value  uint8
}

// A key has five bits for each copy's state, three for the account, five for the prior's row, and the place in FOpts.
type key uint32

const (
	accountAt = 5 * mostCopies
	rowAt     = accountAt + 3
	placeAt   = rowAt + 5
)

func (k key) account() int { return int(k >> accountAt & 7) }

// An account is one way in which the copies may have come about.
type account struct {
	share   float32
	channel *channel
	copies  [][]uint8 // as nibbles
	// others, if the remaining copies only add damage to these, has its chance at each nibble.
	others []float32
}

const (
	// A column keeps the nodes that have some share of its weight, but no more than mostNodes.
	mostNodes = 48
	// mostFresh bounds them before that.
	mostFresh = 512
)

// A grain has those shares. That for the MIC is finer, since damage there spreads over many paths.
type grain struct{ body, mic float32 }

var (
	coarse = grain{0x1p-14, 0x1p-17}
	// fine is for frames that can be nearly certain with no CRC, as several copies of a predicted reading are.
	fine = grain{0x1p-21, 0x1p-21}
)

// builder has the scratch space for making graphs.
type builder struct {
	slots [4 * mostFresh]uint16 // a fresh node's place, plus 1
	fresh []freshNode
	least float32 // the share that the present column keeps
}

type freshNode struct {
	key   key
	alpha float32
	slot  uint16
	place int32 // in the graph, or -1
}

func (g *graph) column(n int) []node { return g.nodes[g.columns[n]:g.columns[n+1]] }

// build reports false if no frame fits.
func (b *builder) build(g *graph, priors []*bytePrior, accounts []account, size int, keep grain) bool {
	g.nodes, g.edges, g.columns, g.logTotal = g.nodes[:0], g.edges[:0], append(g.columns[:0], 0), 0
	for i, a := range accounts {
		g.nodes = append(g.nodes, node{key: key(i) << accountAt, alpha: a.share})
	}
	total := 1.0
	for n := range 2 * len(priors) {
		g.columns = append(g.columns, int32(len(g.nodes)))
		from := len(g.edges)
		if b.least = keep.body; n >= 2*(size-micLen) {
			b.least = keep.mic
		}
		b.spread(g, n, priors[n/2], accounts)
		if total *= float64(b.keep(g, n, from)); total == 0 {
			return false
		} else if total < 0x1p-500 {
			total, g.logTotal = total*0x1p500, g.logTotal-500
		}
	}
	g.columns = append(g.columns, int32(len(g.nodes)))
	g.logTotal += math.Log2(total)
	g.lookBack()
	return true
}

// A sight is what one copy shows of a nibble, from one state.
type sight struct {
	chance *row
	next   *[16]state
	heard  uint8
}

var (
	noKeys [16]key
	// unheard is for a CRC that the station has not passed on.
	unheard = sight{chance: (*row)(slices.Repeat([]float32{1}, 16)), next: (*[16]state)(slices.Repeat([]state{between}, 16))}
)

// look sets a sight to that of copy c at nibble n.
func (a *account) look(to *sight, c, n int, k key) {
	if c >= len(a.copies) || n >= len(a.copies[c]) {
		*to = unheard
		return
	}
	s := state(k >> (5 * c) & 31)
	to.chance, to.next, to.heard = a.channel.row(n, s), &a.channel.steps[n].next[s], a.copies[c][n]
}

// rows returns the chance of each value of nibble n from a node, and the prior's part of the key that it leads to.
func (p *bytePrior) rows(n int, k key) (*row, *[16]key) {
	if p.places != nil {
		p = p.places[k>>placeAt]
	}
	switch r := k >> rowAt & 31; {
	case n%2 == 0:
		return &p.low, &p.highKey
	case p.after != nil:
		return &p.high[r], &p.after[r]
	default:
		return &p.high[r], &noKeys
	}
}

// spread adds the edges of nibble n, which lead to fresh nodes.
func (b *builder) spread(g *graph, n int, prior *bytePrior, accounts []account) {
	b.fresh = b.fresh[:0]
	column, least := g.column(n), float32(0x1p-100)
	var sights [mostCopies]sight
	var weights row
	for i := range column {
		from := &column[i]
		a, scale := &accounts[from.key.account()], float32(1)
		if a.others != nil {
			scale = a.others[n]
		}
		alpha, account := from.alpha*scale, from.key&(7<<accountAt)
		chances, next := prior.rows(n, from.key)
		x, y, z := &sights[0], &sights[1], &sights[2]
		for c := range sights {
			a.look(&sights[c], c, n, from.key)
		}
		if i == 0 { // the heaviest
			weighValues(&weights, chances, &sights, 0)
			var most uint32 // its bits, which order it too
			for _, w := range &weights {
				most = max(most, math.Float32bits(w))
			}
			least = max(least, alpha*math.Float32frombits(most)*b.least)
		}
		from.first = int32(len(g.edges))
		for heavy := weighValues(&weights, chances, &sights, least/alpha); heavy != 0; heavy &= heavy - 1 {
			v := uint8(bits.TrailingZeros16(heavy)) & 15
			states := key(x.next[(v^x.heard)&15]) | key(y.next[(v^y.heard)&15])<<5 | key(z.next[(v^z.heard)&15])<<10
			if to := b.reach(next[v]|account|states, alpha*weights[v]); to >= 0 {
				g.edges = append(g.edges, edge{to, weights[v] * scale, v})
			}
		}
		from.end = int32(len(g.edges))
	}
}

// reach adds weight to a fresh node and returns its place, or -1 if there is no room for it.
func (b *builder) reach(k key, mass float32) int32 {
	const size = uint32(len(b.slots))
	for slot := uint32(k) * 0x9e3779b1 >> 21; ; slot++ {
		at := int32(b.slots[slot%size]) - 1
		if at < 0 {
			if len(b.fresh) == mostFresh {
				return -1
			}
			b.fresh = append(b.fresh, freshNode{key: k, alpha: mass, slot: uint16(slot % size)})
			b.slots[slot%size] = uint16(len(b.fresh))
			return int32(len(b.fresh) - 1)
		}
		if f := &b.fresh[at]; f.key == k {
			f.alpha += mass
			return at
		}
	}
}

// keep makes a column of the heavier fresh nodes, the heaviest first, and returns their weight.
func (b *builder) keep(g *graph, n, firstEdge int) (kept float32) {
	heaviest, sum := 0, float32(0)
	for i, f := range b.fresh {
		if b.slots[f.slot], sum = 0, sum+f.alpha; f.alpha > b.fresh[heaviest].alpha {
			heaviest = i
		}
	}
	if sum == 0 {
		return 0
	}
	least := sum * b.least
	for count := len(b.fresh); count > mostNodes; {
		count = 0
		for i := range b.fresh {
			if b.fresh[i].alpha >= least {
				count++
			}
		}
		if count > mostNodes {
			least = min(2*least, math.Nextafter32(b.fresh[heaviest].alpha, 2*sum))
		}
	}
	first := len(g.nodes)
	g.nodes = append(g.nodes, node{})
	for i := range b.fresh {
		switch f := &b.fresh[i]; {
		case i == heaviest:
			f.place, g.nodes[first], kept = int32(first), node{key: f.key, alpha: f.alpha}, kept+f.alpha
		case f.alpha >= least:
			f.place, g.nodes, kept = int32(len(g.nodes)), append(g.nodes, node{key: f.key, alpha: f.alpha}), kept+f.alpha
		default:
			f.place = -1
		}
	}
	scale, end := 1/kept, int32(firstEdge)
	for i := range g.nodes[first:] {
		g.nodes[first+i].alpha *= scale
	}
	column := g.column(n)
	for i := range column {
		from, begin := &column[i], end
		for _, e := range g.edges[from.first:from.end] {
			if to := b.fresh[e.to].place; to >= 0 {
				g.edges[end] = edge{to, e.weight * scale, e.value}
				end++
			}
		}
		from.first, from.end = begin, end
	}
	g.edges = g.edges[:end]
	return kept
}

// lookBack finds what lies ahead of each node.
func (g *graph) lookBack() {
	nibbles := len(g.columns) - 2
	for i := range g.column(nibbles) {
		last := &g.column(nibbles)[i]
		last.beta, last.best = 1, 1
	}
	for n := nibbles - 1; n >= 0; n-- {
		column, terms := g.column(n), g.terms(n)
		for i := range column {
			from := &column[i]
			edges, likeliest := g.edges[from.first:from.end], 0
			var beta, best, second float32
			for j, e := range edges {
				to := &g.nodes[e.to]
				beta += e.weight * to.beta
				if way := e.weight * to.best; way > best {
					best, second, likeliest = way, best, j
				} else if way > second {
					second = way
				}
			}
			if best < 0x1p-100 { // and subnormal numbers are slow
				from.beta = beta
				continue
			}
			edges[0], edges[likeliest] = edges[likeliest], edges[0]
			to := &g.nodes[edges[0].to]
			from.beta, from.best, from.own = beta, best, second/best
			from.detour, from.syndrome = max(from.own, to.detour), to.syndrome^terms[edges[0].value&15]
		}
	}
}

// follow returns the weight of some first nibbles from one node, and the node that they lead to.
func (g *graph) follow(at int32, nibbles []uint8) (weight float32, to int32) {
	weight = g.nodes[at].alpha
	for _, v := range nibbles {
		edges := g.edges[g.nodes[at].first:g.nodes[at].end]
		j := slices.IndexFunc(edges, func(e edge) bool { return e.value == v })
		if j < 0 {
			return 0, 0
		}
		weight, at = weight*edges[j].weight, edges[j].to
	}
	return weight, at
}
