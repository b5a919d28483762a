package node

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/node/mesh"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

func (n *Node) deliver(from uint32, kind mesh.Kind, body []byte) {
	switch kind {
	case mesh.Replica:
		n.replicas.Host().Deliver(replica.NodeID(from), body)
	case mesh.Request:
		n.router.HearRequest(from, body)
	case mesh.Reply:
		n.router.HearReply(from, body)
	case mesh.Gathered:
		n.pulse.Gathered(from, body)
	case mesh.Beacon:
		if beacon := new(peerpb.Beacon); beacon.UnmarshalVT(body) == nil {
			n.router.Hear(from, beacon)
			if top := n.layout.Get(); beacon.TopologyVersion < top.Version {
				n.mesh.Send(from, mesh.Topology, commandpb.Encode(top))
			}
		}
	case mesh.Topology:
		if top := new(api.Topology); top.UnmarshalVT(body) == nil && topology.MetadataGroup(top) == topology.MetadataGroup(n.layout.Get()) {
			n.layout.Adopt(top)
		}
	case mesh.Relayed:
		n.router.HearRelayed(from, body, n.deliverToSearch)
	default:
		n.deliverToSearch(from, kind, body)
	}
}

// deliverToSearch takes the only kinds that may be relayed. The others tell their receiver that the link works.
func (n *Node) deliverToSearch(from uint32, kind mesh.Kind, body []byte) {
	switch kind {
	case mesh.Seek:
		if stray := new(peerpb.Stray); stray.UnmarshalVT(body) == nil {
			n.searcher.Seek(stray)
		}
	case mesh.Wanted:
		n.searcher.HearWanted(body)
	case mesh.Stray:
		if stray := new(peerpb.Stray); stray.UnmarshalVT(body) == nil && n.router.Map().Has(int(stray.Shard)) {
			n.searcher.Gather(from, stray)
		}
	}
}
