package topology

import (
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/quorum"
)

// place brings every group onto active nodes, starting from where it is. Its
// aims, each giving way to those before it:
//
//  1. A group spans as many zones as it can, and has as few replicas in any one as it can.
//  2. Nodes hold shards in proportion to their shares.
//  3. Few replicas move.
//  4. Any two nodes share few groups, so a dead node's load spreads widely.
//
// It lists each group's usual leader first.
func place(t *api.Topology) {
	// Sealed shards and the metadata group are light, so they stay out of the live shards' balance.
	for _, groups := range [][]*api.Placement{inState(t, live, splitting), inState(t, sealed), {t.Metadata}} {
		p := newPlacer(t, groups)
		for g := range groups {
			p.vacate(g)
		}
		for g := range groups {
			p.fill(g)
		}
		for p.levelOnce() {
		}
		for p.mixOnce() {
		}
		p.store(groups)
	}
	groups := Groups(t)
	for g, leader := range Leaders(t, func(uint32) bool { return true }) {
		nodes := groups[g].Nodes
		if i := slices.Index(nodes, leader); i > 0 {
			nodes[0], nodes[i] = nodes[i], nodes[0]
		}
	}
	for _, child := range inState(t, pending) {
		child.Nodes = slices.Clone(t.Shards[child.GetParent()].Nodes)
	}
}

// A placer knows a node by its index in the topology.
type placer struct {
	nodes  []*api.Node
	usable []int
	zones  int
	// perZone is the most replicas that a group needs to have in one zone.
	perZone int
	// before is longer than now in a group that is to shrink.
	before []members
	now    []members
	load   []int
	shared [][]int // how many groups two nodes have in common
}

// members has a slot for each of a group's voters.
type members []int

const vacant = -1

func (m members) has(node int) bool { return slices.Contains(m, node) }

func newPlacer(t *api.Topology, groups []*api.Placement) *placer {
	p := &placer{nodes: t.Nodes, load: make([]int, len(t.Nodes))}
	zones := map[string]int{}
	for i, n := range t.Nodes {
		p.shared = append(p.shared, make([]int, len(t.Nodes)))
		if n.State == active {
			p.usable = append(p.usable, i)
			zones[n.Zone]++
		}
	}
	size := NodesNeeded(t)
	p.zones, p.perZone = len(zones), leastPerZone(zones, size)
	for g, group := range groups {
		before := slices.Repeat(members{vacant}, max(size, len(group.Nodes)))
		for slot, id := range group.Nodes {
			before[slot] = slices.Index(t.Nodes, Find(t, id))
		}
		p.before, p.now = append(p.before, before), append(p.now, slices.Repeat(members{vacant}, size))
		for slot, node := range before[:size] {
			p.assign(g, slot, node)
		}
	}
	return p
}

// leastPerZone returns the lowest limit on each zone under which zones of these sizes can hold a group.
func leastPerZone(nodes map[string]int, size int) int {
	for limit := 1; limit < size; limit++ {
		room := 0
		for _, n := range nodes {
			room += min(n, limit)
		}
		if room >= size {
			return limit
		}
	}
	return size
}

// assign puts a node, or a vacancy, in one of a group's slots.
func (p *placer) assign(g, slot, node int) {
	count := func(node, by int) {
		if node == vacant {
			return
		}
		p.load[node] += by
		for s, other := range p.now[g] {
			if s != slot && other != vacant {
				p.shared[node][other] += by
				p.shared[other][node] += by
			}
		}
	}
	count(p.now[g][slot], -1)
	count(node, +1)
	p.now[g][slot] = node
}

// spread reports whether a group spans enough zones and crowds none, once its vacancies are filled.
func (p *placer) spread(m members) bool {
	zones := 0
	for i, node := range m {
		switch beside := p.inZoneOf(node, m[:i]); {
		case beside == 0:
			zones++
		case beside >= p.perZone:
			return false
		}
	}
	return zones >= min(p.zones, len(m))
}

// inZoneOf counts the members that are in a node's zone. A vacancy has none.
func (p *placer) inZoneOf(node int, m members) (n int) {
	for _, other := range m {
		if node != vacant && other != vacant && p.nodes[other].Zone == p.nodes[node].Zone {
			n++
		}
	}
	return n
}

func (p *placer) fits(g, slot, node int) bool {
	if p.now[g].has(node) {
		return false
	}
	tried := append(make(members, 0, quorum.MaxSize), p.now[g]...)
	tried[slot] = node
	return p.spread(tried)
}

// company counts the groups that node shares with the others in a group.
func (p *placer) company(g, slot, node int) int {
	sum := 0
	for s, other := range p.now[g] {
		if s != slot && other != vacant {
			sum += p.shared[node][other]
		}
	}
	return sum
}

// vacate empties the slots of nodes that are not active or that crowd a zone.
func (p *placer) vacate(g int) {
	for slot, node := range p.now[g] {
		if node != vacant && p.nodes[node].State != active {
			p.assign(g, slot, vacant)
		}
	}
	for !p.spread(p.now[g]) {
		m, busiest, most := p.now[g], vacant, []int{0, 0}
		for slot, node := range m {
			if node == vacant {
				continue
			}
			if rank := []int{p.inZoneOf(node, m), p.load[node]}; slices.Compare(rank, most) > 0 {
				busiest, most = slot, rank
			}
		}
		p.assign(g, busiest, vacant)
	}
}

// fill gives each vacant slot to the idlest node that fits, unless a group that shrinks has a replica
// to spare that does. With too few active nodes, a slot may stay vacant.
func (p *placer) fill(g int) {
	for slot, holder := range p.now[g] {
		if holder != vacant {
			continue
		}
		var best choice
		for _, node := range p.usable {
			if !p.fits(g, slot, node) {
				continue
			}
			copies := 1
			if p.before[g][len(p.now[g]):].has(node) {
				copies = 0
			}
			best.consider(g, slot, node, [3]int{copies, p.burden(node), p.company(g, slot, node)})
		}
		best.take(p)
	}
}

// burden is a node's load for its share. Every share divides the factor.
func (p *placer) burden(node int) int { return p.load[node] * 12 / Share(p.nodes[node]) }

// levelOnce moves one replica to a node that holds fewer for its share, if it
// can. Moving a replica that has not been copied yet is free, so that goes first.
func (p *placer) levelOnce() bool {
	var best choice
	for g, m := range p.now {
		for slot, from := range m {
			for _, to := range p.usable {
				if from == vacant || !evens(p.load[from], Share(p.nodes[from]), p.load[to], Share(p.nodes[to])) || !p.fits(g, slot, to) {
					continue
				}
				copies := 0
				if p.before[g].has(from) {
					copies++
				}
				if p.before[g].has(to) {
					copies--
				}
				// A group that changes in one slot only keeps a majority with its data.
				crowding := p.company(g, slot, to) - p.company(g, slot, from) + len(p.now)*p.newcomers(g)*max(copies, 0)
				best.consider(g, slot, to, [3]int{copies, p.burden(to) - p.burden(from), crowding})
			}
		}
	}
	return best.take(p)
}

func (p *placer) newcomers(g int) int {
	n := 0
	for _, node := range p.now[g] {
		if !p.before[g].has(node) {
			n++
		}
	}
	return n
}

// mixOnce swaps replicas that have not been copied yet between groups, where
// that lowers the sum of squares of shared. Loads stay as they are.
func (p *placer) mixOnce() (improved bool) {
	type spot struct{ g, slot int }
	var free []spot
	for g, m := range p.now {
		for slot, node := range m {
			if node != vacant && !p.before[g].has(node) {
				free = append(free, spot{g, slot})
			}
		}
	}
	// move returns half the change in the sum of squares.
	move := func(s spot, to int) int {
		change := p.company(s.g, s.slot, to) - p.company(s.g, s.slot, p.now[s.g][s.slot]) + len(p.now[s.g]) - 1
		p.assign(s.g, s.slot, to)
		return change
	}
	for i, a := range free {
		for _, b := range free[:i] {
			x, y := p.now[a.g][a.slot], p.now[b.g][b.slot]
			if !p.fits(a.g, a.slot, y) || !p.fits(b.g, b.slot, x) {
				continue
			}
			if move(a, y)+move(b, x) < 0 {
				improved = true
			} else {
				p.assign(a.g, a.slot, x)
				p.assign(b.g, b.slot, y)
			}
		}
	}
	return improved
}

// store writes the result. A slot that no active node can take goes back to a
// former holder that is not in the group, if there is one.
func (p *placer) store(groups []*api.Placement) {
	for g, m := range p.now {
		groups[g].Nodes = nil
		for slot := range m {
			if i := slices.IndexFunc(p.before[g], func(node int) bool { return !m.has(node) }); m[slot] == vacant && i >= 0 {
				m[slot] = p.before[g][i]
			}
			if m[slot] != vacant {
				groups[g].Nodes = append(groups[g].Nodes, p.nodes[m[slot]].Id)
			}
		}
	}
}

// choice keeps the first of the cheapest moves that it was shown.
type choice struct {
	found         bool
	g, slot, node int
	cost          [3]int
}

func (c *choice) consider(g, slot, node int, cost [3]int) {
	if !c.found || slices.Compare(cost[:], c.cost[:]) < 0 {
		*c = choice{true, g, slot, node, cost}
	}
}

func (c *choice) take(p *placer) bool {
	if c.found {
		p.assign(c.g, c.slot, c.node)
	}
	return c.found
}
