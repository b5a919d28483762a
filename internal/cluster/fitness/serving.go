package fitness

import (
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
)

// Replica is the state of one that is placed on the node, though it may not exist yet.
type Replica struct {
	Group int
	// Current says that it has caught up, and Ready that it also votes in a settled group.
	Current, Ready bool
	// Leaderless says that the node reaches no leader of its group, without which it cannot be Current.
	Leaderless bool
}

// holdings tells a replica that has fallen behind from one that the node is still gaining. A lost node's
// replicas are rebuilt on all the others at once, and each of them serves meanwhile as well as it did before.
type holdings struct {
	complete bool        // it has had its whole share, since it started or was last marked dead
	looks    int         // so far
	heldAt   map[int]int // by group: the last look at which its replica was placed here, and had been ready
}

// judge reports whether the node has lost none of what it held.
func (h *holdings) judge(o *Observations) (intact bool) {
	if h.heldAt == nil {
		h.heldAt = map[int]int{}
	}
	h.looks++
	intact = true
	for _, r := range o.Replicas {
		if at, ever := h.heldAt[r.Group]; r.Ready || ever && at == h.looks-1 {
			h.heldAt[r.Group] = h.looks
			intact = intact && (r.Current || r.Leaderless)
		}
	}
	// A dead node has no share. A rolling restart must wait for the one that it is about to get back.
	all := o.replicasReady()
	h.complete = (h.complete || all) && o.State != api.NodeState_NODE_STATE_DEAD
	return all || h.complete && intact
}

func (o *Observations) replicasReady() bool {
	for _, r := range o.Replicas {
		if !r.Ready {
			return false
		}
	}
	return true
}

// reachesEnough says that a client would do no better at another node. A shard that has no leader
// anywhere is no reason to leave this one, or a load balancer would drop them all, and the other shards with them.
func (o *Observations) reachesEnough() bool {
	if o.Unreachable == 0 {
		return true
	}
	for _, peer := range o.Alive {
		if peer.Unreachable < o.Unreachable {
			return false
		}
	}
	return o.Unreachable < o.Shards && 2*len(o.Alive) >= len(o.Peers)
}

// grace is how much longer a shard may lack a leader, as one that changes hands does.
type grace time.Duration

// judge reports whether the node's replicas are sound, and it has lately reached the leaders while they were.
func (g *grace) judge(sound, reaches bool, passed time.Duration) bool {
	*g -= grace(passed)
	if !sound {
		*g = 0
	} else if reaches {
		*g = grace(timing.ChangeOfLeader)
	}
	return *g > 0
}
