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
	// The metadata group is light, so it stays out of the shards' balance.
	for _, groups := range [][]*api.Placement{t.Shards, {t.Metadata}} {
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
		i := slices.Index(nodes, leader)
		nodes[0], nodes[i] = nodes[i], nodes[0]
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

func (m members) with(seat, node int) members {
	m[seat] = node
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
		for seat, id := range group.Nodes {
			p.seat(g, seat, slices.Index(t.Nodes, Find(t, id)))
		}
	}
	p.before = slices.Clone(p.now)
	return p
}

// seat puts a node, or a vacancy, in one of a group's seats.
func (p *placer) seat(g, seat, node int) {
	count := func(node, by int) {
		if node == vacant {
			return
		}
		p.load[node] += by
		for s, other := range p.now[g] {
			if s != seat && other != vacant {
				p.shared[node][other] += by
				p.shared[other][node] += by
			}
		}
	}
	count(p.now[g][seat], -1)
	count(node, +1)
	p.now[g][seat] = node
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

func (p *placer) fits(g, seat, node int) bool {
	return !p.now[g].has(node) && p.spread(p.now[g].with(seat, node))
}

// company counts the groups that node shares with the others in a group.
func (p *placer) company(g, seat, node int) int {
	sum := 0
	for s, other := range p.now[g] {
		if s != seat && other != vacant {
			sum += p.shared[node][other]
		}
	}
	return sum
}

// vacate empties the seats of nodes that are not active or that crowd a zone.
func (p *placer) vacate(g int) {
	for seat, node := range p.now[g] {
		if node != vacant && p.nodes[node].State != active {
			p.seat(g, seat, vacant)
		}
	}
	for !p.spread(p.now[g]) {
		m, busiest := p.now[g], vacant
		for seat, node := range m {
			crowds := node != vacant && slices.ContainsFunc(m[:], func(other int) bool {
				return other != vacant && other != node && p.nodes[other].Zone == p.nodes[node].Zone
			})
			if crowds && (busiest == vacant || p.load[node] > p.load[m[busiest]]) {
				busiest = seat
			}
		}
		p.seat(g, busiest, vacant)
	}
}

// fill gives each vacant seat to the idlest node that fits. With fewer than
// three active nodes, a seat may stay vacant.
func (p *placer) fill(g int) {
	for seat, holder := range p.now[g] {
		if holder != vacant {
			continue
		}
		var best choice
		for _, node := range p.usable {
			if p.fits(g, seat, node) {
				best.consider(g, seat, node, [3]int{p.load[node], p.company(g, seat, node)})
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
		for seat, from := range m {
			for _, to := range p.usable {
				if from == vacant || p.load[from] < p.load[to]+2 || !p.fits(g, seat, to) {
					continue
				}
				copies := 0
				if p.before[g].has(from) {
					copies++
				}
				if p.before[g].has(to) {
					copies--
				}
				// A group that changes in one seat only keeps a majority with its data.
				crowding := p.company(g, seat, to) - p.company(g, seat, from) + len(p.now)*p.newcomers(g)*max(copies, 0)
				best.consider(g, seat, to, [3]int{copies, p.load[to] - p.load[from], crowding})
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
	type spot struct{ g, seat int }
	var free []spot
	for g, m := range p.now {
		for seat, node := range m {
			if node != vacant && !p.before[g].has(node) {
				free = append(free, spot{g, seat})
			}
		}
	}
	// move returns half the change in the sum of squares.
	move := func(s spot, to int) int {
		change := p.company(s.g, s.seat, to) - p.company(s.g, s.seat, p.now[s.g][s.seat]) + Replicas - 1
		p.seat(s.g, s.seat, to)
		return change
	}
	for i, a := range free {
		for _, b := range free[:i] {
			x, y := p.now[a.g][a.seat], p.now[b.g][b.seat]
			if !p.fits(a.g, a.seat, y) || !p.fits(b.g, b.seat, x) {
				continue
			}
			if move(a, y)+move(b, x) < 0 {
				improved = true
			} else {
				p.seat(a.g, a.seat, x)
				p.seat(b.g, b.seat, y)
			}
		}
	}
	return improved
}

// store writes the result. A seat that no active node can take goes back to a
// former holder that is not in the group.
func (p *placer) store(groups []*api.Placement) {
	for g, m := range p.now {
		groups[g].Nodes = make([]uint32, Replicas)
		for seat := range m {
			if m[seat] == vacant {
				m[seat] = p.before[g][slices.IndexFunc(p.before[g][:], func(node int) bool { return !m.has(node) })]
			}
			groups[g].Nodes[seat] = p.nodes[m[seat]].Id
		}
	}
}

// choice keeps the first of the cheapest moves that it was shown.
type choice struct {
	found         bool
	g, seat, node int
	cost          [3]int
}

func (c *choice) consider(g, seat, node int, cost [3]int) {
	if !c.found || slices.Compare(cost[:], c.cost[:]) < 0 {
		*c = choice{true, g, seat, node, cost}
	}
}

func (c *choice) take(p *placer) bool {
	if c.found {
		p.seat(c.g, c.seat, c.node)
	}
	return c.found
}
