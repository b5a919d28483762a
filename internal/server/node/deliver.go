package node

import (
	"encoding/binary"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/search"
	"fernmoor.example/reweave/internal/core/shard"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/server/mesh"
)

// What nodes send one another over the mesh. A node ignores a kind that it
// does not know, which lets a later release add one.
const (
	kindReplica mesh.Kind = iota + 1
	kindRequest
	kindReply
	kindBeacon   // control.Beacon
	kindTopology // api.Topology, to a peer whose beacon shows an older one
	kindStray    // control.Stray
	kindGathered // empty: the sender has sent all of this pulse's reports
	kindSeek     // control.Stray, to be looked up in the index of senders
)

func (n *Node) deliver(from uint32, kind mesh.Kind, body []byte) {
	le := binary.LittleEndian
	switch {
	case kind == kindReplica:
		n.host.Deliver(replica.NodeID(from), body)
	case kind == kindRequest && len(body) >= requestHeader:
		r := request{node: n, from: from, id: le.Uint64(body), term: le.Uint64(body[8:]), kind: requestKind(body[20]), body: body[requestHeader:]}
		n.receive(r, int(le.Uint32(body[16:])))
	case kind == kindReply && len(body) >= replyHeader:
		n.router.answered(from, le.Uint64(body), body[8] == 1, body[replyHeader:])
	case kind == kindGathered:
		n.gathered(from)
	case kind == kindBeacon:
		if beacon := new(control.Beacon); beacon.UnmarshalVT(body) == nil {
			n.view.hear(from, beacon)
			if top := n.layout.get(); beacon.TopologyVersion < top.Version {
				n.mesh.Send(from, kindTopology, encode(top))
			}
		}
	case kind == kindTopology:
		if top := new(api.Topology); top.UnmarshalVT(body) == nil && len(top.Shards) == n.shards {
			n.layout.adopt(top)
		}
	case kind == kindSeek:
		if stray := new(control.Stray); stray.UnmarshalVT(body) == nil {
			n.seek(stray)
		}
	case kind == kindStray:
		if stray := new(control.Stray); stray.UnmarshalVT(body) == nil && int(stray.Shard) < n.shards {
			n.gather(from, stray)
		}
	}
}

func (n *Node) receive(r request, group int) {
	if group < 0 || group > n.shards {
		r.decline()
	} else if r.term == 0 {
		n.passOn(r, group)
	} else if h := n.hosted[group].Load(); h == nil || !h.enqueue(r) {
		r.decline()
	}
}

func (n *Node) gather(from uint32, stray *control.Stray) {
	for r := range shard.Reports(stray.Report) {
		if l := r.Layout(n.format); l != nil && l.Profile() != frame.Plain {
			n.pool.Add(&search.Copy{Shard: int(stray.Shard), Number: stray.Held, Report: r, Origin: from})
		}
	}
}
