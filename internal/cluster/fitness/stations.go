package fitness

import (
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
)

// Door says whether a node takes stations.
type Door uint32

const (
	// Shut refuses every report, and sends stations elsewhere.
	Shut Door = iota
	// Leaving sends stations elsewhere, and serves them until they have gone.
	Leaving
	// Open takes stations.
	Open
)

func (d Door) String() string { return [...]string{Shut: "shut", Leaving: "leaving", Open: "open"}[d] }

// wakingFor follows a stall of this process, which peers' silence may only reflect.
const wakingFor = 3 * timing.Watch

// muster keeps stations from a node that has just started, while its shards are still finding leaders.
// Their backlog would take the CPU from the last shards, whose verdicts are owed already.
// If another node can take them, it also waits to have caught up, since its links are full until then.
type muster struct {
	over          bool
	lasted, lull  time.Duration // since the start, and since it reached another shard
	mostReachable uint32
}

func (m *muster) judge(o *Observations, passed time.Duration) (goesOn bool) {
	m.lasted += passed
	if reachable := o.Shards - o.Unreachable; reachable > m.mostReachable {
		m.mostReachable, m.lull = reachable, 0
	} else if m.mostReachable > 0 {
		m.lull += passed
	}
	m.over = m.over || o.Unreachable == 0 && (o.replicasReady() || !AnyFit(o.Alive)) || m.lull >= timing.Lull || m.lasted >= timing.Deadline
	return !m.over
}

// door sends stations away when another node would serve them better. They are
// first asked to move, which loses nothing if the trouble passes, and their
// reports are refused only if it lasts. A node that hears all its peers is never
// stranded: it only learns of a new leader a moment before or after they do.
type door struct {
	serving     bool
	stranded    time.Duration // for how long it has been marooned, or others have reached shards that it cannot
	outnumbered time.Duration // for how long it has heard only a minority
	waking      time.Duration // what is left of wakingFor
	unreachable uint32        // shards, at the last look
}

func (d *door) judge(o *Observations, passed time.Duration) Door {
	d.waking = max(0, d.waking-passed)
	if o.Held > timing.Watch {
		d.waking = wakingFor
	}
	cutOff := slices.ContainsFunc(o.Peers, func(peer uint32) bool { return o.Alive[peer] == nil })
	alone, better := d.marooned(o, passed), false
	for _, peer := range o.Alive {
		better = better || peer.Unreachable < o.Unreachable
	}
	d.stranded += passed
	switch {
	case alone && d.waking == 0:
		d.stranded = max(d.stranded, timing.Leave) // the mesh has waited already
	case !alone && (!better || !cutOff || o.Detour):
		d.stranded = 0
	case !alone && o.Unreachable != d.unreachable && d.stranded <= timing.Leave:
		// Elections are under way, as after a peer's restart, and each node's count is of another moment.
		d.stranded = timing.Watch
	}
	d.unreachable = o.Unreachable
	d.serving = d.stranded < timing.Shut && (d.serving || d.stranded == 0 && o.Unreachable < o.Shards)
	switch {
	case !d.serving:
		return Shut
	case d.stranded >= timing.Leave, o.Stopping, o.State == api.NodeState_NODE_STATE_DRAINING, o.State == api.NodeState_NODE_STATE_REMOVED:
		return Leaving
	}
	return Open
}

// marooned says that the node hears nobody, or only a minority that serves no shard, as in a site that is cut off.
// Its peers are then no better off, so their beacons do not show that stations should leave.
// The minority's leaders are not believed until they have had time to step down, which they take if commits were slow.
func (d *door) marooned(o *Observations, passed time.Duration) bool {
	if d.outnumbered += passed; 2*len(o.Alive) >= len(o.Peers) || o.Detour {
		d.outnumbered = 0
	}
	return len(o.Alive) == 0 || d.outnumbered > 0 && (d.outnumbered <= timing.Patience || o.Unreachable == o.Shards)
}
