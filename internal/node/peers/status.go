package peers

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
)

// statusPatience is under Ask's, so that a go-between's answer is in time.
const statusPatience = 4 * time.Second

// Status returns a node's, or one that says why there is none. How long that takes tells only how busy
// the node is. Whether it runs is the mesh's verdict, and a node that the mesh has lost is not waited for.
func (p *Peers) Status(ctx context.Context, id uint32, r *api.StatusRequest) *api.NodeStatus {
	began := p.Process.Now()
	s, err := p.statusWhileAlive(ctx, id, r)
	if err == nil {
		return s
	}
	beacon := p.Router.Alive()[id]
	switch {
	case !p.Mesh.Alive(id):
		return &api.NodeStatus{Id: id, Error: status.Convert(p.unheard()).Message()}
	case beacon == nil || p.Process.Now()-began < statusPatience:
		return &api.NodeStatus{Id: id, Error: status.Convert(err).Message()}
	}
	slow := &api.SlowNode{DiskFull: beacon.DiskLow, Relief: beacon.Relief}
	for _, lead := range beacon.Leads {
		slow.Leads = append(slow.Leads, lead.Group)
	}
	return &api.NodeStatus{Id: id, Slow: slow, Error: fmt.Sprintf("node %d hears it, but got no status from it in %v", p.Self, statusPatience)}
}

func (p *Peers) statusWhileAlive(ctx context.Context, id uint32, r *api.StatusRequest) (*api.NodeStatus, error) {
	peer, err := p.Client(id)
	if err != nil {
		return nil, err
	}
	ctx, cancel := p.Process.WithTimeout(ctx, statusPatience)
	defer cancel()
	p.Process.Go(func() {
		defer cancel()
		// The mesh loses a busy node for a moment at its first long silence, so only one that outlasts all patience ends the call.
		for loop.Sleep(ctx, p.Process, timing.Watch) {
			if id != p.Self && !p.Mesh.Alive(id) && p.Mesh.Silence(id) >= timing.Patience {
				return
			}
		}
	})
	return peer.GetStatus(ctx, r)
}
