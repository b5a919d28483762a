package steering

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/node/hosted"
	"fernmoor.example/reweave/internal/node/peers"
)

const askEvery = timing.MovedAway / 4

// Dropper deletes this node's replicas that have moved. A beacon is never enough for that. Each node of the new
// placement must itself say that it votes, with just the others, and that it has caught up and knows of no damage.
// It runs apart from the Placer, since a deletion may take long.
type Dropper struct {
	Node
	Peers *peers.Peers

	top *api.Topology
	// since has, for each replica, when the members began to say so under top.
	since   map[*hosted.Group]time.Duration
	answers map[uint32]answer
	alerts  atomic.Pointer[[]string]
}

// answer is a node's replicas by group, and has none if the node did not answer.
type answer map[int]*api.ReplicaStatus

// Run drops until ctx ends.
func (d *Dropper) Run(ctx context.Context) {
	loop.Every(ctx, d.Process, askEvery, func() { d.step(ctx) })
}

func (d *Dropper) step(ctx context.Context) {
	was, top := d.since, d.Layout.Get()
	if top != d.top {
		was = nil
	}
	d.top, d.since, d.answers = top, map[*hosted.Group]time.Duration{}, map[uint32]answer{}
	var spared []int
	for group, placement := range topology.Groups(top) {
		h := d.Replicas.Get(group)
		if h == nil || topology.Unused(placement) || slices.Contains(placement.Nodes, d.ID) || !d.Router.Leader(group).Settled {
			continue
		}
		moved, damaged := d.askMembers(ctx, group, placement.Nodes)
		if damaged {
			spared = append(spared, group)
		}
		if !moved || damaged {
			continue
		}
		since, known := was[h]
		if !known {
			since = d.Process.Now()
		}
		// A member that has just caught up needs a moment to find what it lacks.
		if d.since[h] = since; d.Process.Now()-since >= timing.MovedAway && d.Layout.Get() == top && ctx.Err() == nil {
			began := d.Process.Now()
			if d.Replicas.Drop(h); d.Process.Now()-began > askEvery/10 {
				clear(d.answers) // they are stale
			}
		}
	}
	var alerts []string
	if spared != nil {
		alerts = []string{fmt.Sprintf("Shards %v have moved away, but their new replicas are damaged, so this node keeps its own for them to mend from. Do not remove it yet.", spared)}
	}
	d.alerts.Store(&alerts)
}

func (d *Dropper) askMembers(ctx context.Context, group int, members []uint32) (moved, damaged bool) {
	moved = true
	for _, id := range members {
		r := d.ask(ctx, id)[group]
		moved = moved && r.GetReady() && len(r.Learners) == 0 && slices.Equal(slices.Sorted(slices.Values(r.Voters)), slices.Sorted(slices.Values(members)))
		damaged = damaged || r.GetDamaged()
	}
	return moved, damaged
}

func (d *Dropper) ask(ctx context.Context, id uint32) answer {
	if replicas, asked := d.answers[id]; asked {
		return replicas
	}
	status, _ := peers.Ask(ctx, d.Peers, id, peerpb.PeerClient.GetStatus, &api.StatusRequest{}) // one that does not answer has no replicas
	replicas := answer{}
	for _, r := range status.GetReplicas() {
		replicas[int(r.Group)] = r
	}
	d.answers[id] = replicas
	return replicas
}

// Alerts says which replicas are kept though they have moved.
func (d *Dropper) Alerts() []string {
	if alerts := d.alerts.Load(); alerts != nil {
		return *alerts
	}
	return nil
}
