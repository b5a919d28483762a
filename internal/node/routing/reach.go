package routing

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/fitness"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/route"
	"fernmoor.example/reweave/internal/node/mesh"
)

// Copies in different shards meet only if their nodes choose the same gatherer, and both reach it.
// So the search counts every node that is up, whoever hears it, and a third node relays its messages round a cut link.

// A mesh.Relayed is, little-endian:
//
//	| sender (4) | receiver (4) | kind (1) | body |
const relayedHeader = 9

// reach is the nodes that the search can send to. It never changes.
type reach struct {
	nodes []uint32             // this one included, in order
	ways  map[uint32]route.Way // the first hop to each peer among them
	// gatherers are the nodes, but for the slow ones.
	gatherers []uint32
	// changes counts those of ways and gatherers. Each may have lost messages.
	changes uint32
	// common says that every node among them has the same ones.
	common bool
	// links has those to peers that have lately needed a relay.
	links map[uint32]link
}

// link counts the calls of findReach for which a peer has been heard only by others, and for which it has been heard since.
type link struct{ down, up int }

// Each change of a way may lose strays, and so makes a second pass repeat its search. So once a link has been down for
// longer than beacons take to show a death or a start, its relay stays until the link has long been sound.
const distrustAfter, trustAfter = 3, int(10 * time.Second / timing.Watch)

func (l link) distrusted() bool { return l.down >= distrustAfter && l.up < trustAfter }

// findReach is for one goroutine.
func (v *View) findReach(peers []uint32, alive map[uint32]*peerpb.Beacon) {
	was := v.reach.Load()
	now := &reach{ways: map[uint32]route.Way{}, links: map[uint32]link{}, changes: was.changes, common: true}
	for _, peer := range peers {
		if v.leftOut(peer) {
			continue
		}
		hop, lately := peer, was.links[peer]
		if heard := alive[peer] != nil; !heard || lately.distrusted() {
			witnesses := slices.DeleteFunc(slices.Clone(peers), func(id uint32) bool { return !fitness.Hears(alive[id], peer) })
			// Only a node that hears all the others knows that none lies beyond them.
			now.common = now.common && (heard || len(witnesses) == 0)
			switch {
			case len(witnesses) == 0 && !heard:
				continue
			case len(witnesses) == 0:
			case heard:
				hop, now.links[peer] = pick(witnesses, uint64(peer)), link{lately.down, lately.up + 1}
			default:
				hop, now.links[peer] = pick(witnesses, uint64(peer)), link{min(lately.down+1, distrustAfter), 0}
			}
		}
		now.ways[peer] = route.Way{Node: hop, Epoch: v.mesh.Epoch(hop)}
	}
	now.nodes = append(slices.Collect(maps.Keys(now.ways)), v.self)
	slices.Sort(now.nodes)
	now.gatherers = slices.DeleteFunc(slices.Clone(now.nodes), func(id uint32) bool { return v.reliefs[id].Aside() })
	if len(now.gatherers) == 0 {
		now.gatherers = now.nodes
	}
	if !maps.Equal(now.ways, was.ways) || !slices.Equal(now.gatherers, was.gatherers) {
		now.changes++
	}
	v.reach.Store(now)
}

// Excuse gives each slow node's relief. It is for the goroutine of findReach.
func (v *View) Excuse(reliefs map[uint32]fitness.Relief) { v.reliefs = reliefs }

// leftOut says that the search does without a peer, as if it were down. Its late answers would keep every second pass from ending.
func (v *View) leftOut(peer uint32) bool {
	return v.reliefs[peer].Starved() && !slices.ContainsFunc(v.Map().Live(), func(shard int) bool { return v.Leader(shard).Node == peer })
}

// InReach returns the nodes that this one or one of its peers hears, this one included, in order.
func (v *View) InReach() []uint32 { return v.reach.Load().nodes }

// HopTo returns the node that relays to one in reach, or else that one itself.
func (v *View) HopTo(node uint32) uint32 { return cmp.Or(v.reach.Load().ways[node].Node, node) }

// Gatherer picks a node in reach for a radio channel, taking them in turn. A death
// moves most channels, and the strays that are still held follow.
func (v *View) Gatherer(channel uint64) uint32 {
	nodes := v.reach.Load().gatherers
	return nodes[channel%uint64(len(nodes))]
}

// GatherersAgreed reports whether this node knows that all in reach choose as it does.
func (v *View) GatherersAgreed() bool { return v.reach.Load().common }

// Reroutes counts the times when a gatherer has changed, or what this node enclosed or relayed may have been lost.
func (v *View) Reroutes() uint32 { return v.reach.Load().changes }

// Enclose is mesh.Enclose for any node in reach.
func (v *View) Enclose(to uint32, kind mesh.Kind, body []byte) {
	way, known := v.reach.Load().ways[to]
	if !known || way.Node == to {
		v.mesh.Enclose(to, kind, body)
		return
	}
	le := binary.LittleEndian
	v.mesh.Enclose(way.Node, mesh.Relayed, append(le.AppendUint32(le.AppendUint32(nil, v.self), to), byte(kind)), body)
}

// HearRelayed passes a mesh.Relayed on, or delivers the message in it if that is for this node.
func (v *View) HearRelayed(from uint32, body []byte, deliver func(from uint32, kind mesh.Kind, body []byte)) {
	if len(body) < relayedHeader {
		return
	}
	switch sender, to := binary.LittleEndian.Uint32(body), binary.LittleEndian.Uint32(body[4:]); {
	case to == v.self:
		deliver(sender, mesh.Kind(body[8]), body[relayedHeader:])
	case sender == from:
		v.mesh.Enclose(to, mesh.Relayed, body)
	}
}

// cutOffFrom reports whether a group's leader is out of this node's hearing, while some link of its own has long been cut.
// The leader is then probably behind that link, and no election will come.
func (v *View) cutOffFrom(group int) bool {
	if !v.HasDetour() || v.Reachable(group) {
		return false
	}
	for peer, way := range v.reach.Load().ways {
		if way.Node != peer && v.mesh.Silence(peer) > timing.Cut {
			return true
		}
	}
	return false
}
