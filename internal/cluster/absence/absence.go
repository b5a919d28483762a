// Package absence decides when a silent node is marked dead, so that its replicas are rebuilt on the others, and when it is taken back.
// It also decides the share of the replicas that a slow node holds.
//
// Placement keeps a replica in its zone while that has an active node. So a zone's nodes are judged together when it is lost,
// and when it returns. Otherwise the last to go, and the first to come, would be given the replicas of them all.
package absence

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/fitness"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/cluster/space"
	"fernmoor.example/reweave/internal/cluster/topology"
)

const (
	active = api.NodeState_NODE_STATE_ACTIVE
	dead   = api.NodeState_NODE_STATE_DEAD
)

// ZonePatience is how many times as long as a node a whole zone may be silent. Its disks are most likely sound,
// and a rebuild copies every shard twice: once now, and once at its return. See journal/a-lost-zone.md.
const ZonePatience = 10

// Sighting is how a node looks to this one.
type Sighting struct {
	// Here says that it answers, if only by a detour.
	Here bool
	// Away is for how long it has not.
	Away   time.Duration
	Relief fitness.Relief
	// Speed is as in its beacon.
	Speed float64
	space.Machine
}

// Verdict is what to do now.
type Verdict struct {
	// Mark has a node's id and its next state, or with no state its next share, or is nil.
	Mark *api.Node
	// Alerts says why other nodes keep their states.
	Alerts []string
}

// Judge is for one goroutine.
type Judge struct {
	deadAfter time.Duration

	top  *api.Topology
	seen map[uint32]Sighting
	now  time.Duration
	// outcomes has what top would be if some nodes changed their state, since placing takes long.
	outcomes map[string]*api.Topology
	// lostAt has when all of a zone's nodes had last been away for deadAfter.
	lostAt map[string]time.Duration
	// majorityFrom is the first time at which this node may have heard enough of the others for deadAfter.
	majorityFrom time.Duration
	// met has the nodes that have answered in top's history.
	met    map[uint32]bool
	spells map[uint32]spell
}

// NewJudge returns one that lets a node be away for deadAfter.
func NewJudge(deadAfter time.Duration) *Judge {
	return &Judge{deadAfter: deadAfter, lostAt: map[string]time.Duration{}, met: map[uint32]bool{}, spells: map[uint32]spell{}}
}

// See takes a sighting of every node that is not removed. Each node must call it regularly, since any may come to decide.
func (j *Judge) See(top *api.Topology, seen map[uint32]Sighting, now time.Duration) {
	if top != j.top {
		j.outcomes = map[string]*api.Topology{}
	}
	if top.History() != j.top.History() {
		clear(j.met)
	}
	before, passed := j.top, now-j.now
	j.top, j.seen, j.now = top, seen, now
	j.countHeard()
	j.seePaces(before, passed)
	lately := func(id uint32) bool { return seen[id].Away < j.deadAfter }
	for _, n := range top.Nodes {
		if lately(n.Id) {
			continue
		}
		if z := j.zone(n.Zone); !z.answers() && !slices.ContainsFunc(z.silent, lately) {
			j.lostAt[z.name] = now
		}
	}
}

// countHeard notes when this node hears under half of those that should answer. Their silence then says nothing about them,
// and goes on saying nothing while the links come back one by one. A moment's silence does not count, so load puts nothing off.
func (j *Judge) countHeard() {
	var heard, silent int
	for id, s := range j.seen {
		if s.Here {
			j.met[id] = true
		}
		switch {
		case s.Here:
			heard++
		case topology.Find(j.top, id).GetState() == dead || j.givenUp(id):
		case s.Away < j.deadAfter/2:
			heard++
		default:
			silent++
		}
	}
	if silent > heard {
		j.majorityFrom = j.now + j.deadAfter
	}
}

// givenUp says that an operator has accepted a node's loss, and that it has not been heard since.
func (j *Judge) givenUp(id uint32) bool {
	survivors := topology.OwnHistory(j.top).GetSurvivors()
	return len(survivors) > 0 && !slices.Contains(survivors, id) && !j.met[id]
}

// Decide is for the leader of the metadata group.
func (j *Judge) Decide() (v Verdict) {
	for _, n := range j.top.Nodes {
		var next api.NodeState
		var hindrance string
		switch s := j.seen[n.Id]; {
		case n.State == dead && s.Here:
			next, hindrance = active, j.whyNotTakeBack(j.zone(n.Zone))
		case n.State == active && !s.Here && s.Away >= j.deadAfter:
			next, hindrance = dead, j.whyNotGiveUp(n)
		default:
			continue
		}
		if hindrance == "" {
			v.Mark = cmp.Or(v.Mark, &api.Node{Id: n.Id, State: next})
		} else if !slices.Contains(v.Alerts, hindrance) {
			v.Alerts = append(v.Alerts, hindrance)
		}
	}
	if v.Mark == nil && topology.Has(j.top, levels.WeighedWork) {
		v.Mark = j.reshare()
	}
	return v
}

// zone sorts its nodes. Those that were given no zone are not taken to share one.
type zone struct {
	name string
	// These are active.
	serving, silent []uint32
	// These are dead.
	back, missing []uint32
}

func (z zone) answers() bool { return len(z.serving)+len(z.back) > 0 }

func (j *Judge) zone(name string) zone {
	z := zone{name: name}
	for _, n := range j.top.Nodes {
		switch here := j.seen[n.Id].Here; {
		case name == "" || n.Zone != name:
		case n.State == active && here:
			z.serving = append(z.serving, n.Id)
		case n.State == active:
			z.silent = append(z.silent, n.Id)
		case n.State == dead && here:
			z.back = append(z.back, n.Id)
		case n.State == dead:
			z.missing = append(z.missing, n.Id)
		}
	}
	return z
}

// whyAwaited gives the rest of a lost zone time to start, once its first node has.
func (j *Judge) whyAwaited(z zone) string {
	if at, lost := j.lostAt[z.name]; lost && z.answers() && j.now-at <= j.deadAfter {
		return fmt.Sprintf("Zone %q is returning, and its replicas wait up to %v for nodes %v.", z.name, j.deadAfter, slices.Concat(z.silent, z.missing))
	}
	return ""
}

func (j *Judge) outcome(state api.NodeState, nodes ...uint32) *api.Topology {
	key := fmt.Sprint(nodes) // their present state tells the next
	if j.outcomes[key] == nil {
		j.outcomes[key] = topology.MarkAll(j.top, nodes, state)
	}
	return j.outcomes[key]
}

func (j *Judge) mostReplicas(node uint32) uint32 { return j.seen[node].MostReplicas }

func (j *Judge) whyNotGiveUp(n *api.Node) string {
	if j.now < j.majorityFrom && !j.givenUp(n.Id) {
		return fmt.Sprintf("No silent node's replicas are rebuilt until this node has heard at least half of the nodes for %v, since it may be the one that is cut off. "+
			"Mend the network, or start or replace the others.", j.deadAfter)
	}
	z := j.zone(n.Zone)
	if why := j.whyAwaited(z); why != "" {
		return why
	}
	if len(z.serving) == 0 && len(z.silent) > 1 {
		return j.whyNotGiveUpZone(z)
	}
	if full := space.Overfilled(j.top, j.outcome(dead, n.Id), j.mostReplicas); len(full) > 0 {
		return fmt.Sprintf("Node %d's replicas are not being rebuilt, because nodes %v lack the memory for them. Start it, or replace it.", n.Id, full)
	}
	return ""
}

func (j *Judge) whyNotGiveUpZone(z zone) string {
	without, patience := j.outcome(dead, z.silent...), ZonePatience*j.deadAfter
	if full := space.Overfilled(j.top, without, j.mostReplicas); len(full) > 0 {
		return fmt.Sprintf("The replicas of zone %q are not being rebuilt, because nodes %v lack the memory for them. Start its nodes, or replace them.", z.name, full)
	}
	// It waits only while every group has a majority elsewhere, and no rebuild would let them outlive another zone.
	overdue := slices.ContainsFunc(j.top.Nodes, func(n *api.Node) bool {
		if n.Zone == z.name {
			return n.State == active && j.seen[n.Id].Away >= patience
		}
		return j.seen[n.Id].Away >= j.deadAfter
	})
	outlivesAnother := len(topology.Crowded(without)) == 0 && len(topology.Active(without)) >= topology.NodesNeeded(without) // or a dead node stays placed
	if overdue || len(topology.Crowded(j.top)) > 0 || outlivesAnother {
		return ""
	}
	return fmt.Sprintf("All of zone %q is silent, so its replicas are rebuilt elsewhere only after %v. Stop no other node meanwhile.", z.name, patience)
}

func (j *Judge) whyNotTakeBack(z zone) string {
	if len(z.serving)+len(z.silent) > 0 || len(z.back) == 0 {
		return ""
	}
	remedy := "Add more nodes to that zone."
	if len(z.missing) > 0 {
		if why := j.whyAwaited(z); why != "" {
			return why
		}
		remedy = fmt.Sprintf("Start nodes %v too.", z.missing)
	} else if slices.ContainsFunc(z.back, func(id uint32) bool { return j.seen[id].MemoryBytes == 0 }) {
		return "" // it may be large, and no other is to come
	}
	if full := space.OverfilledNewcomers(j.top, j.outcome(active, z.back...), z.back, func(id uint32) space.Machine { return j.seen[id].Machine }); len(full) > 0 {
		return fmt.Sprintf("Zone %q is getting no replicas, because nodes %v may lack the memory for its share. %s", z.name, full, remedy)
	}
	return ""
}
