// Command placement compares package topology with two stateless placements,
// as a cluster of 48 shards grows a node at a time.
package main

import (
	"cmp"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
)

type layout [48][]uint32

func roundRobin(nodes int) (l layout) {
	for s := range l {
		l[s] = []uint32{uint32(s%nodes + 1), uint32((s+1)%nodes + 1), uint32((s+2)%nodes + 1)}
	}
	return l
}

func rendezvous(nodes int) (l layout) {
	for s := range l {
		for n := range uint32(nodes) {
			l[s] = append(l[s], n+1)
		}
		weight := func(n uint32) uint64 { return rand.NewPCG(uint64(s), uint64(n)).Uint64() }
		slices.SortFunc(l[s], func(a, b uint32) int { return cmp.Compare(weight(a), weight(b)) })
		l[s] = l[s][:topology.Replicas]
	}
	return l
}

func ours(nodes int) (l layout) {
	node := func(id int) *api.Node { return &api.Node{Id: uint32(id), Address: fmt.Sprint("n:", id)} }
	t, err := topology.Genesis([]*api.Node{node(1), node(2), node(3)}, 0, 40)
	for id := 4; id <= nodes && err == nil; id++ {
		t, err = topology.Apply(t, &api.TopologyChange{Change: &api.TopologyChange_Add{Add: node(id)}})
	}
	if err != nil {
		log.Fatal(err)
	}
	for s := range l {
		l[s] = t.Shards[s].Nodes
	}
	return l
}

func main() {
	for _, nodes := range []int{6, 12, 24} {
		for i, place := range []func(int) layout{roundRobin, rendezvous, ours} {
			before, now := place(nodes-1), place(nodes)
			load, partners, copied := make([]int, nodes), map[[2]uint32]bool{}, 0
			for s, group := range now {
				for _, n := range group {
					load[n-1]++
					if !slices.Contains(before[s], n) {
						copied++
					}
					for _, other := range group {
						partners[[2]uint32{n, other}] = true
					}
				}
			}
			fmt.Printf("%d nodes, %s: %d to %d replicas a node, %d copied for the last node, %.1f partners a node\n",
				nodes, []string{"round robin", "rendezvous", "topology"}[i], slices.Min(load), slices.Max(load), copied, float64(len(partners))/float64(nodes)-1)
		}
	}
}
