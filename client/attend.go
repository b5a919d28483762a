package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// AttendEvery is how often a forwarder tells each node of itself, and so hears of the others.
const AttendEvery = 200 * time.Millisecond

const (
	// A conversation with a node is broken by a pause of wordLasts, on either side.
	wordLasts  = time.Second
	nodesEvery = 2 * time.Second
)

// Attendance shows a forwarder the others of its name. Each talks to every node, so none of this depends on a leader.
type Attendance struct {
	client *Client
	self   func() *api.Forwarder

	mu    sync.Mutex
	nodes map[string]*conversation // the active ones, by address
	err   error
}

// conversation is guarded by its Attendance's mu.
type conversation struct {
	end            context.CancelFunc
	others         []*api.Forwarder
	since, heardAt time.Time
}

// Present is what the nodes that answer say.
type Present struct {
	// Others has a forwarder once for each node that hears it.
	Others []*api.Forwarder
	// Nodes is how many answer.
	Nodes int
	// Since then, a majority of the nodes has answered without a break. It is zero if none does now.
	// Any two majorities share a node, so a forwarder that reaches one is among the Others once it has had time to connect.
	Since time.Time
}

// Attend tells every node what self returns, again and again until ctx ends.
// It has connections of its own. On a thin link the nodes' answers would otherwise lie behind a backlog of readings, and the forwarder would seem cut off.
func (c *Client) Attend(ctx context.Context, self func() *api.Forwarder) *Attendance {
	a := &Attendance{client: newWithin(c.ctx, c.credential, c.options), self: self, nodes: map[string]*conversation{}}
	go func() {
		defer a.client.Close()
		for more := true; more; more = sleep(ctx, nodesEvery) {
			a.followNodes(ctx)
		}
	}()
	return a
}

// Present fails if the cluster refuses the client for good.
func (a *Attendance) Present() (p Present, _ error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	var starts []time.Time
	for _, node := range a.nodes {
		if time.Since(node.heardAt) < wordLasts {
			p.Others, starts = append(p.Others, node.others...), append(starts, node.since)
		}
	}
	p.Nodes = len(starts)
	if slices.SortFunc(starts, time.Time.Compare); len(starts) > len(a.nodes)/2 {
		p.Since = starts[len(a.nodes)/2]
	}
	return p, a.err
}

func (a *Attendance) followNodes(ctx context.Context) {
	top, err := a.client.Topology(ctx)
	a.mu.Lock()
	defer a.mu.Unlock()
	if status.Code(err) != codes.Unavailable {
		a.err = err
	}
	if err != nil {
		return
	}
	gone := maps.Clone(a.nodes)
	for _, node := range topology.Active(top) {
		if delete(gone, node.Address); a.nodes[node.Address] == nil {
			talking, end := context.WithCancel(ctx)
			a.nodes[node.Address] = &conversation{end: end}
			go a.keepTalking(talking, node.Address, a.nodes[node.Address])
		}
	}
	for address, node := range gone {
		node.end()
		delete(a.nodes, address)
	}
}

func (a *Attendance) keepTalking(ctx context.Context, server string, node *conversation) {
	for more := true; more; more = sleep(ctx, AttendEvery) {
		_ = a.client.on(ctx, server, func(ctx context.Context, ch *channel) error { return a.talk(ctx, ch, node) }) // it counts as silence
		a.mu.Lock()
		node.heardAt = time.Time{}
		a.mu.Unlock()
	}
}

// talk does not wait for an answer before it speaks again, so that a long round trip does not make the forwarder seem silent.
func (a *Attendance) talk(ctx context.Context, ch *channel, node *conversation) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := api.NewFeedClient(ch).Attend(ctx)
	if err != nil {
		return err
	}
	go func() {
		for stream.Send(a.self()) == nil {
			sleep(ctx, AttendEvery)
		}
	}()
	for {
		answer, err := stream.Recv()
		if err != nil {
			return err
		}
		a.mu.Lock()
		if time.Since(node.heardAt) >= wordLasts {
			node.since = time.Now()
		}
		node.others, node.heardAt = answer.Others, time.Now()
		a.mu.Unlock()
	}
}
