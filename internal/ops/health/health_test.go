package health

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
)

var now = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// sound is three nodes and four shards, all led by node 1.
func sound() *api.ClusterStatus {
	all := &api.Placement{Nodes: []uint32{1, 2, 3}}
	s := &api.ClusterStatus{Topology: &api.Topology{Metadata: all, Shards: slices.Repeat([]*api.Placement{all}, 4)}}
	for _, id := range all.Nodes {
		s.Topology.Nodes = append(s.Topology.Nodes, &api.Node{Id: id, Address: "127.0.0.1:1"})
		n := &api.NodeStatus{Id: id, Ready: true, CertificateExpiresUnix: now.AddDate(1, 0, 0).Unix()}
		for group := range uint32(5) {
			r := &api.ReplicaStatus{Group: group, Leader: 1, Term: 2, Ready: true, Applied: uint64(10 - id)}
			if group < 4 {
				r.Totals = &api.ShardTotals{ReadingsClean: uint64(1001 - id), Unrecoverable: []uint64{0, 2}}
				r.Consumers = []*api.ConsumerLag{{Name: "billing\x1b[2J", OldestNeeded: 900, Confirmed: 900}}
			}
			n.Replicas = append(n.Replicas, r)
		}
		s.Nodes = append(s.Nodes, n)
	}
	return s
}

func kill(s *api.ClusterStatus, id uint32) { s.Nodes[id-1] = &api.NodeStatus{Id: id, Error: "refused"} }

func TestAssess(t *testing.T) {
	for _, c := range []struct {
		name     string
		change   func(*api.ClusterStatus)
		state    State
		problems int
		says     []string
	}{
		{"sound", func(*api.ClusterStatus) {}, Healthy, 0,
			[]string{"3 of 3 nodes", "4 of 4 shards", "4,000 clean", "8 too damaged", "billing?[2J", "400 readings behind"}},
		{"a shard changes hands between two answers", func(s *api.ClusterStatus) {
			s.Nodes[0].Replicas[1].Leader, s.Nodes[0].Replicas[1].Term = 2, 3
		}, Healthy, 0, []string{"4 of 4 shards"}},
		{"a shard's members change", func(s *api.ClusterStatus) {
			for _, n := range s.Nodes {
				n.Replicas[1].Ready, n.Replicas[1].Current = false, true
			}
		}, Degraded, 1, []string{"4 of 4 shards", "catching up in shard 1."}},
		{"it changes hands meanwhile", func(s *api.ClusterStatus) {
			s.Nodes[0].Replicas[1].Leader, s.Nodes[0].Replicas[1].Term, s.Nodes[2].Replicas[1].Ready = 2, 3, false
		}, Degraded, 1, []string{"4 of 4 shards"}},
		{"a follower is dead", func(s *api.ClusterStatus) { kill(s, 3) }, Degraded, 1,
			[]string{"Node 3 (127.0.0.1:1) does not answer", "4,000 clean"}},
		{"followers still name a dead leader", func(s *api.ClusterStatus) { kill(s, 1) }, Unavailable, 2,
			[]string{"0 of 4 shards", "An election"}},
		{"survivors wait", func(s *api.ClusterStatus) {
			kill(s, 1)
			for _, r := range s.Nodes[1].Replicas {
				r.Leader, r.Ready, r.Waiting = 0, false, "needs node 1's log"
			}
		}, Unavailable, 2,
			[]string{"node 2: needs node 1's log (shards 0-3 and the metadata group (4))", "start node 1", "accept-loss"}},
		{"survivors wait after a power cut", func(s *api.ClusterStatus) {
			kill(s, 1)
			for _, r := range slices.Concat(s.Nodes[1].Replicas, s.Nodes[2].Replicas) {
				r.Leader, r.Ready, r.Vouchable = 0, false, true
			}
		}, Unavailable, 2, []string{"start node 1", "reweave cluster vouch"}},
		{"the node that they wait for has been marked dead", func(s *api.ClusterStatus) {
			kill(s, 1)
			for _, p := range topology.Groups(s.Topology) {
				p.Nodes = []uint32{2, 3}
			}
			for _, r := range slices.Concat(s.Nodes[1].Replicas, s.Nodes[2].Replicas) {
				r.Leader, r.Ready, r.Vouchable, r.Voters = 0, false, true, []uint32{1, 2, 3}
			}
		}, Unavailable, 2, []string{"start node 1", "reweave cluster vouch"}},
		{"a replica catches up", func(s *api.ClusterStatus) { s.Nodes[2].Replicas[1].Ready = false }, Degraded, 1,
			[]string{"catching up in shard 1.", "stop no other node"}},
		{"a placed replica is not there yet", func(s *api.ClusterStatus) { s.Nodes[2].Replicas = s.Nodes[2].Replicas[2:] }, Degraded, 1,
			[]string{"catching up in shards 0, 1."}},
		{"a leader lacks a second copy", func(s *api.ClusterStatus) {
			s.Nodes[0].Replicas[2].Ready, s.Nodes[0].Replicas[2].Waiting = false, "waiting for a second copy"
		}, Unavailable, 1, []string{"3 of 4 shards", "node 1: waiting for a second copy (shard 2)"}},
		{"one node is left after accept-loss", func(s *api.ClusterStatus) {
			kill(s, 2)
			kill(s, 3)
			for _, r := range s.Nodes[0].Replicas {
				r.Ready = false
			}
		}, Unavailable, 3, []string{"Start nodes 2, 3, or", "0 of 5"}},
		{"one follower's disk is full", func(s *api.ClusterStatus) { s.Nodes[2].DiskFull, s.Nodes[2].Alerts = true, []string{"Full."} }, Degraded, 1,
			[]string{"4 of 4 shards"}},
		{"both followers' disks are full", func(s *api.ClusterStatus) { s.Nodes[1].DiskFull, s.Nodes[2].DiskFull = true, true }, Unavailable, 1,
			[]string{"0 of 4 shards", "Disks are full, so reports for shards 0-3 are"}},
		{"the leader's disk is full", func(s *api.ClusterStatus) { s.Nodes[0].DiskFull = true }, Unavailable, 1, []string{"0 of 4 shards"}},
		{"a node is stopping", func(s *api.ClusterStatus) { s.Nodes[1].Ready = false }, Degraded, 1, []string{"Node 2 is not ready"}},
		{"an alert", func(s *api.ClusterStatus) { s.Nodes[0].Alerts = []string{"The disk is filling."} }, Degraded, 1,
			[]string{"Node 1: The disk is filling."}},
		{"a certificate runs out", func(s *api.ClusterStatus) { s.Nodes[1].CertificateExpiresUnix = now.AddDate(0, 0, 9).Unix() }, Degraded, 1,
			[]string{"Node 2's certificate is valid until 2030-01-10"}},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := sound()
			c.change(s)
			r := Assess(s, now)
			if r.State != c.state || len(r.Problems) != c.problems {
				t.Errorf("want %s with %d problems, got:\n%s", c.state, c.problems, r)
			}
			for _, text := range c.says {
				if !strings.Contains(r.String(), text) {
					t.Errorf("want %q in:\n%s", text, r)
				}
			}
		})
	}
}

// inTurn answers with each of its views once.
type inTurn []*api.ClusterStatus

func (v *inTurn) GetStatus(context.Context, *api.StatusRequest) (*api.ClusterStatus, error) {
	next := (*v)[0]
	*v = (*v)[1:]
	return next, nil
}

func TestACutOffNodeDoesNotSpeakForTheCluster(t *testing.T) {
	cutOff, rest := sound(), sound()
	kill(cutOff, 1)
	kill(cutOff, 2)
	kill(rest, 3)
	for _, views := range []inTurn{{cutOff, rest}, {rest}} {
		if got, err := Ask(t.Context(), &views, nil); err != nil || got != rest {
			t.Errorf("got %v, %v", got, err)
		}
	}
}

func TestANodeThatHasYetToMeetALeaderDoesNotSpeakForTheCluster(t *testing.T) {
	justStarted, whole := sound(), sound()
	kill(justStarted, 1)
	if got, err := Ask(t.Context(), &inTurn{justStarted, whole}, nil); err != nil || got != whole {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestTheLaterTermLeads(t *testing.T) {
	s := sound()
	s.Nodes[2].Replicas[0].Leader, s.Nodes[2].Replicas[0].Term = 3, 1
	if got := Assess(s, now).Groups[0].Leader; got != 1 {
		t.Fatalf("the leader is %d, want 1", got)
	}
}
