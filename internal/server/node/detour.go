package node

import (
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/route"
	"fernmoor.example/reweave/internal/core/timing"
)

// When the link to a leader is cut and the leader is well, no election comes.
// Requests then go by way of a third node, and no station has to move.

// findGoBetween says in the beacon whether this node can be one, and picks its own.
func (w *watcher) findGoBetween(top *api.Topology, alive map[uint32]*control.Beacon) {
	silent := func(node uint32) bool { return node != w.ID && w.mesh.Silence(node) > timing.Fresh }
	w.beacon.GoBetween = true
	for group := range w.shards {
		w.beacon.GoBetween = w.beacon.GoBetween && !silent(w.view.leader(group).Node)
	}
	peers, chosen := w.peerIDs(top), uint32(0)
	if slices.ContainsFunc(peers, silent) {
		able := slices.DeleteFunc(peers, func(peer uint32) bool { return !alive[peer].GetGoBetween() })
		if len(able) > 0 {
			chosen = pick(able, uint64(w.ID))
		}
	}
	w.view.goBetween.Store(chosen)
}

func (n *Node) waysTo(group int) route.Ways {
	to := n.view.leader(group)
	w := route.Ways{Direct: route.Way{Node: to.Node, Epoch: n.mesh.Epoch(to.Node), Term: to.Term}}
	if via := n.view.goBetween.Load(); via != 0 && to.Node != n.ID && n.mesh.Silence(to.Node) > timing.Detour {
		w.Detour = route.Way{Node: via, Epoch: n.mesh.Epoch(via)}
	}
	return w
}

// passOn serves as a peer's go-between.
func (n *Node) passOn(r request, group int) {
	n.router.post(group, call{r.kind, r.body, func(reply []byte, ok bool) {
		r.settle(ok, func() []byte { return reply })
	}}, route.Policy{Direct: true}, timing.Store)
}
