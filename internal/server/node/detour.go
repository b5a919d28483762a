package node

import (
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
)

// When the link to a leader is cut and the leader is well, no election comes.
// Requests then go by way of a third node, and no station has to move.
const (
	// A go-between has heard from every leader within freshFor. That and a beacon's
	// age come to detourAfter, so it vouches for a leader only if that outlived the link.
	freshFor    = 250 * time.Millisecond
	detourAfter = freshFor + watchEvery
)

// findGoBetween says in the beacon whether this node can be one, and picks its own.
func (w *watcher) findGoBetween(top *api.Topology, alive map[uint32]*control.Beacon) {
	silent := func(node uint32) bool { return node != w.id && w.mesh.Silence(node) > freshFor }
	w.beacon.GoBetween = true
	for group := range w.shards {
		w.beacon.GoBetween = w.beacon.GoBetween && !silent(w.view.route(group).node)
	}
	peers, chosen := w.peerIDs(top), uint32(0)
	if slices.ContainsFunc(peers, silent) {
		able := slices.DeleteFunc(peers, func(peer uint32) bool { return !alive[peer].GetGoBetween() })
		if len(able) > 0 {
			chosen = pick(able, uint64(w.id))
		}
	}
	w.view.goBetween.Store(chosen)
}

func (n *Node) waysTo(group int) ways {
	r := n.view.route(group)
	w := ways{direct: way{r.node, n.mesh.Epoch(r.node), r.term}}
	if via := n.view.goBetween.Load(); via != 0 && r.node != n.id && n.mesh.Silence(r.node) > detourAfter {
		w.detour = way{node: via, epoch: n.mesh.Epoch(via)}
	}
	return w
}

// passOn serves as a peer's go-between.
func (n *Node) passOn(r request, group int) {
	n.courier.post(&parcel{group: group, errand: r.errand, body: r.body, direct: true, done: func(reply []byte, ok bool) {
		r.settle(ok, func() []byte { return reply })
	}}, storeTimeout)
}
