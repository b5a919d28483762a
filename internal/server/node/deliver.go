package node

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/server/mesh"
	"fernmoor.example/reweave/internal/server/routing"
)

func (n *Node) deliver(from uint32, kind mesh.Kind, body []byte) {
	switch kind {
	case mesh.Replica:
		n.host.Deliver(replica.NodeID(from), body)
	case mesh.Request:
		n.router.HearRequest(from, body)
	case mesh.Reply:
		n.router.HearReply(from, body)
	case mesh.Gathered:
		n.pulse.Gathered(from)
	case mesh.Beacon:
		if beacon := new(control.Beacon); beacon.UnmarshalVT(body) == nil {
			n.router.Hear(from, beacon)
			if top := n.layout.get(); beacon.TopologyVersion < top.Version {
				n.mesh.Send(from, mesh.Topology, control.Encode(top))
			}
		}
	case mesh.Topology:
		if top := new(api.Topology); top.UnmarshalVT(body) == nil && len(top.Shards) == n.shards {
			n.layout.adopt(top)
		}
	case mesh.Seek:
		if stray := new(control.Stray); stray.UnmarshalVT(body) == nil {
			n.searcher.seek(stray)
		}
	case mesh.Stray:
		if stray := new(control.Stray); stray.UnmarshalVT(body) == nil && int(stray.Shard) < n.shards {
			n.searcher.gather(from, stray)
		}
	}
}

// accept reports false unless a replica here has taken the request.
func (n *Node) accept(r routing.Request, group int) bool {
	h := n.hosted[group].Load()
	return h != nil && h.enqueue(r)
}
