package routing

import (
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/fitness"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/route"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/node/mesh"
	"fernmoor.example/reweave/internal/shard/codec"
)

// View is what this node knows of the others, from their beacons: above all,
// who leads each group. It guides requests and is never relied on for safety.
type View struct {
	self    uint32
	mesh    *mesh.Mesh
	changed chan struct{}

	topology func() *api.Topology
	known    atomic.Pointer[known]

	mu      sync.Mutex
	sealed  map[int]bool                   // shards that are known to be, whatever the topology says
	beacons map[uint32]*peerpb.Beacon      // of peers
	heardIn map[uint32]uint32              // the epoch of each one's link when it came
	awaited map[uint32]greeting            // of the peers that have none
	leads   map[uint32]*peerpb.Lead        // this node's, by group
	leaders atomic.Pointer[[]route.Leader] // by group, up to the last that has one
	// goBetween is a peer that reaches the leaders that this node does not; or 0.
	goBetween atomic.Uint32
	// vouched says that it has just heard from every shard's leader. A mere bridge need not have.
	vouched  atomic.Bool
	living   atomic.Pointer[[]uint32]
	reach    atomic.Pointer[reach]
	reliefs  map[uint32]fitness.Relief // see Excuse
	rerouted func()                    // may be nil
}

func newView(self uint32, top func() *api.Topology, m *mesh.Mesh) *View {
	v := &View{
		self: self, mesh: m, changed: make(chan struct{}, 1), topology: top,
		sealed: map[int]bool{}, beacons: map[uint32]*peerpb.Beacon{}, heardIn: map[uint32]uint32{}, awaited: map[uint32]greeting{}, leads: map[uint32]*peerpb.Lead{},
	}
	v.living.Store(&[]uint32{self})
	v.reach.Store(&reach{nodes: []uint32{self}, gatherers: []uint32{self}})
	v.known.Store(&known{shards: shardmap.Even(0)})
	v.reroute()
	return v
}

// Leader returns who is thought to lead a group.
func (v *View) Leader(group int) route.Leader {
	if leaders := *v.leaders.Load(); group < len(leaders) {
		return leaders[group]
	}
	return route.Leader{}
}

// known is the shards of a topology, with the splits that have happened since.
type known struct {
	top    *api.Topology
	shards *shardmap.Map
}

// Map returns the shards as far as this node knows. Once a child has had a leader, its parent must have
// been sealed. So reports follow a split without waiting for the metadata group, which may be down.
func (v *View) Map() *shardmap.Map {
	if k := v.known.Load(); k.top == v.topology() {
		return k.shards
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.remap()
}

// NoteSealed says that this node's replica of a shard is sealed.
func (v *View) NoteSealed(number int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.sealed[number] = true
	v.remap()
}

// remap never takes a seal back. v.mu must be held.
func (v *View) remap() *shardmap.Map {
	was, top := v.known.Load(), v.topology()
	shards := was.shards
	if top != was.top {
		shards = shardmap.Of(top)
	}
	for number := range shards.Len() {
		if shards.Sealed(number) {
			continue
		}
		if v.sealed[number] || slices.ContainsFunc(shards.Children(number), func(child int) bool { return v.Leader(child).Node != 0 }) {
			shards, v.sealed[number] = shards.Sealing(number), true
		}
	}
	v.known.Store(&known{top, shards})
	return shards
}

// AllLed reports whether each of some groups has a leader.
func (v *View) AllLed(groups []uint32) bool {
	return !slices.ContainsFunc(groups, func(group uint32) bool { return v.Leader(int(group)).Node == 0 })
}

// Leads reports whether this node is thought to lead a group.
func (v *View) Leads(group int) bool { return v.Leader(group).Node == v.self }

// Reachable reports whether a group has a leader that answers.
func (v *View) Reachable(group int) bool {
	to := v.Leader(group).Node
	return to == v.self || v.mesh.Alive(to)
}

// reroute follows the claim with the highest term. v.mu must be held.
func (v *View) reroute() {
	claims := map[uint32][]*peerpb.Lead{v.self: slices.Collect(maps.Values(v.leads))}
	for node, beacon := range v.beacons {
		claims[node] = beacon.Leads
	}
	v.leaders.Store(new(route.Leaders(topology.MaxGroups, claims)))
	v.remap()
	if v.rerouted != nil {
		v.rerouted()
	}
}

// Hear takes a peer's beacon.
func (v *View) Hear(from uint32, beacon *peerpb.Beacon) {
	v.mu.Lock()
	defer v.mu.Unlock()
	old := v.beacons[from]
	v.beacons[from], v.heardIn[from] = beacon, v.mesh.Epoch(from)
	delete(v.awaited, from)
	if !slices.EqualFunc(old.GetLeads(), beacon.Leads, sameLead) {
		v.reroute()
	}
}

func sameLead(a, b *peerpb.Lead) bool {
	return a.GetGroup() == b.GetGroup() && a.GetTerm() == b.GetTerm() && a.GetSettled() == b.GetSettled()
}

// Forget drops the claims of a peer that is dead or long silent.
func (v *View) Forget(peer uint32) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.beacons[peer] != nil {
		delete(v.beacons, peer)
		v.reroute()
	}
}

// Claim says that this node leads a group, or with term 0 that it does not.
func (v *View) Claim(lead *peerpb.Lead) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.leads[lead.Group] = lead
	if lead.Term == 0 {
		delete(v.leads, lead.Group)
	}
	v.reroute()
	loop.Signal(v.changed)
}

// Claims returns this node's, by group.
func (v *View) Claims() []*peerpb.Lead {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.SortedFunc(maps.Values(v.leads), func(a, b *peerpb.Lead) int { return int(a.Group) - int(b.Group) })
}

// Changed signals that this node has gained or lost a group.
func (v *View) Changed() <-chan struct{} { return v.changed }

// Living returns the nodes that answered at the last call of Alive, this one included, in order.
func (v *View) Living() []uint32 { return *v.living.Load() }

// Alive returns the last beacon of each peer that answers.
func (v *View) Alive() map[uint32]*peerpb.Beacon {
	v.mu.Lock()
	defer v.mu.Unlock()
	alive := maps.Clone(v.beacons)
	maps.DeleteFunc(alive, func(peer uint32, _ *peerpb.Beacon) bool { return !v.mesh.Alive(peer) })
	living := append(slices.Collect(maps.Keys(alive)), v.self)
	slices.Sort(living)
	v.living.Store(&living)
	return alive
}

// pick chooses a node by rendezvous hashing: losing one moves only that one's keys.
func pick(nodes []uint32, key uint64) uint32 {
	weight := func(node uint32) int { return codec.Spread(key^uint64(node)<<44, math.MaxInt32) }
	return slices.MaxFunc(nodes, func(a, b uint32) int { return weight(a) - weight(b) })
}
