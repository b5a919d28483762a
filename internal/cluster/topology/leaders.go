package topology

import (
	"slices"

	"fernmoor.example/reweave/api"
)

// Leaders is WeighedLeaders for nodes that are all alike.
func Leaders(t *api.Topology, alive func(node uint32) bool) []uint32 {
	return WeighedLeaders(t, func(node uint32) int {
		if alive(node) {
			return 1
		}
		return 0
	})
}

// WeighedLeaders returns the node that should lead each group, by group number; 0 where no holder has any weight.
//
// Live shards' leaders are in proportion to the weights and the nodes' shares, as nearly as the placement allows. With
// equal weights each group's first node leads, and the search starts from
// there, so a death moves little more than the dead node's own leaderships.
func WeighedLeaders(t *api.Topology, weigh func(node uint32) int) []uint32 {
	living, fit, weight := map[uint32]bool{}, map[uint32]bool{}, map[uint32]int{}
	for _, n := range t.Nodes {
		weight[n.Id] = weigh(n.Id) * Share(n)
		living[n.Id] = n.State != removed && weight[n.Id] > 0
		fit[n.Id] = living[n.Id] && n.State == active
	}
	groups := Groups(t)
	e := election{leaders: make([]uint32, len(groups)), load: map[uint32]int{}, weight: weight}
	for _, group := range groups {
		able := slices.DeleteFunc(slices.Clone(group.Nodes), func(n uint32) bool { return !fit[n] })
		if len(able) == 0 {
			able = slices.DeleteFunc(slices.Clone(group.Nodes), func(n uint32) bool { return !living[n] })
		}
		e.able = append(e.able, able)
	}
	for g, able := range e.able {
		if !takesReports(groups[g]) || groups[g] == t.Metadata { // it is light, and stays out of the balance
			if e.able[g] = nil; len(able) > 0 {
				e.leaders[g] = able[0]
			}
		}
	}

	for g, able := range e.able {
		if e.usual = append(e.usual, 0); !Unused(groups[g]) {
			e.usual[g] = groups[g].Nodes[0]
		}
		if slices.Contains(able, e.usual[g]) {
			e.appoint(g, e.usual[g])
		}
	}
	for g, able := range e.able {
		if e.leaders[g] == 0 && len(able) > 0 {
			e.appoint(g, slices.MinFunc(able, func(a, b uint32) int { return e.load[a] - e.load[b] }))
		}
	}
	for slices.ContainsFunc(t.Nodes, func(n *api.Node) bool { return e.relieve(n.Id) }) {
	}
	return e.leaders
}

type election struct {
	able    [][]uint32 // by shard: the nodes that may lead it
	usual   []uint32
	leaders []uint32
	load    map[uint32]int
	weight  map[uint32]int
}

func (e *election) appoint(g int, node uint32) {
	e.load[e.leaders[g]]--
	e.load[node]++
	e.leaders[g] = node
}

// relieve passes one leadership from a node, along a chain of handovers if need
// be, to a node that has fewer for its weight. It takes the chain that replaces the
// fewest usual leaders. When no node can be relieved, the balance is the best
// possible (the augmenting-path condition for semi-matchings).
func (e *election) relieve(from uint32) bool {
	type step struct{ cost, g int } // g is the group handed to this node
	reached := map[uint32]step{from: {}}
	for grew := true; grew; {
		grew = false
		for g, able := range e.able {
			at, ok := reached[e.leaders[g]]
			if !ok || able == nil {
				continue
			}
			cost := at.cost + 1
			if e.leaders[g] == e.usual[g] {
				cost += len(e.able)
			}
			for _, node := range able {
				if known, ok := reached[node]; !ok || cost < known.cost {
					reached[node], grew = step{cost, g}, true
				}
			}
		}
	}
	var to uint32
	rank := func(n uint32) []int { return []int{reached[n].cost, e.load[n], int(n)} }
	for node := range reached {
		if evens(e.load[from], e.weight[from], e.load[node], e.weight[node]) && (to == 0 || slices.Compare(rank(node), rank(to)) < 0) {
			to = node
		}
	}
	if to == 0 {
		return false
	}
	for to != from {
		g := reached[to].g
		previous := e.leaders[g]
		e.appoint(g, to)
		to = previous
	}
	return true
}
