package topology

import (
	"slices"

	"fernmoor.example/reweave/api"
)

// place brings every group onto active nodes, starting from where it is. Its
// aims, each giving way to those before it:
//
//  1. A group spans as many zones as it can.
//  2. Nodes hold equally many shards.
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
	zones  int // that each group can span
	before []members
	now    []members
	load   []int
	shared [][]int // how many groups two nodes have in common
}

type members [Replicas]int

const vacant = -1

func (m members) has(node int) bool { return slices.Contains(m[:], node) }

func (m members) with(slot, node int) members {
	m[slot] = node
	return m
}

func newPlacer(t *api.Topology, groups []*api.Placement) *placer {
	p := &placer{nodes: t.Nodes, load: make([]int, len(t.Nodes))}
	zones := map[string]bool{}
	for i, n := range t.Nodes {
		p.shared = append(p.shared, make([]int, len(t.Nodes)))
		if n.State == active {
			p.usable = append(p.usable, i)
			zones[n.Zone] = true
		}
	}
	p.zones = min(len(zones), Replicas)
	for g, group := range groups {
		p.now = append(p.now, members{vacant, vacant, vacant})
		for slot, id := range group.Nodes {
			p.assign(g, slot, slices.Index(t.Nodes, Find(t, id)))
		}
	}
	p.before = slices.Clone(p.now)
	return p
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

// spread reports whether a group spans enough zones, once its vacancies are filled.
func (p *placer) spread(m members) bool {
	zones := 0
	for i, node := range m {
		sameZone := func(other int) bool { return other != vacant && p.nodes[other].Zone == p.nodes[node].Zone }
		if node == vacant || !slices.ContainsFunc(m[:i], sameZone) {
			zones++
		}
	}
	return zones >= p.zones
}

func (p *placer) fits(g, slot, node int) bool {
	return !p.now[g].has(node) && p.spread(p.now[g].with(slot, node))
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
		m, busiest := p.now[g], vacant
		for slot, node := range m {
			crowds := node != vacant && slices.ContainsFunc(m[:], func(other int) bool {
				return other != vacant && other != node && p.nodes[other].Zone == p.nodes[node].Zone
			})
			if crowds && (busiest == vacant || p.load[node] > p.load[m[busiest]]) {
				busiest = slot
			}
		}
		p.assign(g, busiest, vacant)
	}
}

// fill gives each vacant slot to the idlest node that fits. With fewer than
// three active nodes, a slot may stay vacant.
func (p *placer) fill(g int) {
	for slot, holder := range p.now[g] {
		if holder != vacant {
			continue
		}
		var best choice
		for _, node := range p.usable {
			if p.fits(g, slot, node) {
				best.consider(g, slot, node, [3]int{p.load[node], p.company(g, slot, node)})
			}
		}
		best.take(p)
	}
}

// levelOnce moves one replica to a node that holds at least two fewer, if it
// can. Moving a replica that has not been copied yet is free, so that goes first.
func (p *placer) levelOnce() bool {
	var best choice
	for g, m := range p.now {
		for slot, from := range m {
			for _, to := range p.usable {
				if from == vacant || p.load[from] < p.load[to]+2 || !p.fits(g, slot, to) {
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
				best.consider(g, slot, to, [3]int{copies, p.load[to] - p.load[from], crowding})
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
		change := p.company(s.g, s.slot, to) - p.company(s.g, s.slot, p.now[s.g][s.slot]) + Replicas - 1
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
// former holder that is not in the group.
func (p *placer) store(groups []*api.Placement) {
	for g, m := range p.now {
		groups[g].Nodes = make([]uint32, Replicas)
		for slot := range m {
			if m[slot] == vacant {
				m[slot] = p.before[g][slices.IndexFunc(p.before[g][:], func(node int) bool { return !m.has(node) })]
			}
			groups[g].Nodes[slot] = p.nodes[m[slot]].Id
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
