package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"net"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/replica"
)

// withLeader runs one group's replicas until they have a leader, and gives that to use. The build's own
// election is what keeps out a lagging replica, and what refuses a set of disks that might lack a committed entry.
func (c *stoppedCluster) withLeader(number int, placement *api.Placement, use func(*hosted) error) error {
	group, replicas := replica.GroupID(number), map[replica.NodeID]*hosted{}
	for id, n := range c.nodes {
		if !slices.Contains(n.host.Stored(), group) && !slices.Contains(members(placement), id) {
			continue
		}
		h := &hosted{node: n, number: number}
		if number == n.shards {
			h.service = &metadataService{hosted: h}
		} else {
			h.shard = newShardService(h)
			h.service = h.shard
		}
		h.startWith(passive{h.service, h, c})
		h.group.Place(members(placement), 0)
		replicas[id] = h
	}
	leader, err := awaitLeader(replicas)
	if err != nil {
		return err
	}
	for _, h := range replicas {
		h.group.Halt()
	}
	err = use(leader)
	for _, h := range replicas { // so that one shard at a time is in memory
		err = errors.Join(err, h.node.host.Drop(group))
	}
	return err
}

// awaitLeader waits for as long as some replica loads or replays, and then for a few elections.
func awaitLeader(replicas map[replica.NodeID]*hosted) (*hosted, error) {
	const patience, poll = 15 * time.Second, 10 * time.Millisecond
	var appliedBefore uint64
	for idle := time.Duration(0); idle < patience; idle += poll {
		var leader *hosted
		var applied, lineage, ledLineage uint64
		loading := false
		for _, h := range replicas {
			s := h.group.Status()
			applied, lineage, loading = applied+s.Applied, max(lineage, s.Lineage), loading || s.Waiting == "loading from disk"
			if s.Leading && s.Lineage >= ledLineage {
				leader, ledLineage = h, s.Lineage
			}
			select {
			case err := <-h.node.host.Failed():
				return nil, err
			default:
			}
		}
		if leader != nil && !loading && ledLineage == lineage { // or else an accepted loss has overruled it
			return leader, nil
		}
		if loading || applied != appliedBefore {
			idle, appliedBefore = 0, applied
		}
		time.Sleep(poll)
	}
	err := errors.New("these directories may lack some of its data: give those of all the nodes")
	for _, id := range slices.Sorted(maps.Keys(replicas)) {
		err = fmt.Errorf("%w\n  node %d: %s", err, id, replicas[id].group.Status().Waiting)
	}
	return nil, err
}

// passive is a machine that proposes nothing, so its state stays as the cluster left it.
type passive struct {
	replica.Machine
	of      *hosted
	cluster *stoppedCluster
}

func (passive) Lead()   {}
func (passive) Follow() {}

func (p passive) Apply(entry []byte) {
	defer func() {
		if cause := recover(); cause != nil {
			log.Fatalf("another program wrote the log (%v): give the one that the nodes last ran", cause)
		}
	}()
	p.Machine.Apply(entry)
}

// Load does not let a replica go on empty, since the first builds let two such elect a third that lags.
func (p passive) Load(r io.Reader) error {
	if err := p.Machine.Load(r); err != nil {
		log.Fatalf("node %d cannot read the checkpoint of group %d (%v). Either another program wrote it, or it is damaged%s",
			p.of.node.layout.node, p.of.number, err, letItMend)
	}
	if s := p.of.shard; s != nil && s.state.AtSecondLevel() && s.state.Totals().Sessions > 0 {
		p.cluster.loadedCheckpoint.Store(true)
	}
	return nil
}

// inProcess is one node's replica.Transport.
type inProcess struct {
	cluster *stoppedCluster
	from    replica.NodeID
}

func (t inProcess) Queue(to replica.NodeID, msg []byte) {
	if n := t.cluster.nodes[to]; n != nil {
		n.host.Deliver(t.from, slices.Clone(msg))
	}
}

func (inProcess) Flush() {}

func (t inProcess) Dial(_ context.Context, to replica.NodeID) (net.Conn, error) {
	n := t.cluster.nodes[to]
	if n == nil {
		return nil, fmt.Errorf("the directory of node %d was not given", to)
	}
	near, far := net.Pipe()
	go n.host.ServeStream(t.from, far)
	return near, nil
}
