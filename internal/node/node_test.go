package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/absence"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/node/hosted"
	"fernmoor.example/reweave/internal/node/intake"
	"fernmoor.example/reweave/internal/node/mesh"
	"fernmoor.example/reweave/internal/node/steering"
	"fernmoor.example/reweave/internal/replica/consensus"
	"fernmoor.example/reweave/internal/store/vfs"
)

// unplugged is a network on which nobody answers.
type unplugged struct{ Network }

func (unplugged) Dial(context.Context, uint32, string) (net.Conn, error) { return nil, net.ErrClosed }
func (unplugged) TopologyChanged()                                       {}

// newUnplugged returns a node that does not run.
func newUnplugged(t *testing.T) *Node {
	n := openUnplugged(t)
	t.Cleanup(func() {
		n.replicas.CloseFeeds()
		n.mesh.SetPeers(nil)
		if err := n.replicas.Host().Close(); err != nil {
			t.Fatal(err)
		}
	})
	return n
}

// openUnplugged returns node 1 of four, which has no part in the metadata group. Run must follow.
func openUnplugged(t *testing.T) *Node {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var nodes []*api.Node
	for id := range uint32(4) {
		nodes = append(nodes, &api.Node{Id: id + 1, Address: fmt.Sprintf("node.invalid:%d", id+1)})
	}
	top, err := topology.Genesis(nodes, 1, 40)
	check(err)
	top.Metadata.Nodes, top.Shards[0].Nodes = []uint32{2, 3, 4}, []uint32{1, 2, 3}
	cfg := Config{
		Settings: Settings{Dir: t.TempDir(), StationRate: 1000, DeadAfter: time.Hour}, ID: 1, Cores: 2,
		FS: vfs.System, Process: loop.System, Network: unplugged{}, Logger: slog.New(slog.DiscardHandler),
	}
	check(hosted.Bootstrap(cfg.Process, cfg.FS, cfg.Dir, cfg.ID, top))
	n, err := Join(t.Context(), cfg)
	check(err)
	check(n.Open())
	t.Cleanup(func() {
		_, err := n.layout.Rewrite(func(top *api.Topology) (*api.Topology, error) { return top, nil }) // waits for the file
		check(err)
	})
	return n
}

// Their stations can then take them to another node, and need not wait for the timeout.
func TestANodeThatIsCutOffGivesBackItsReportsAtOnce(t *testing.T) {
	n := newUnplugged(t)
	n.router.Hear(2, &peerpb.Beacon{Leads: []*peerpb.Lead{{Group: 0, Term: 99}}})
	refused := false
	n.router.Store(0, nil, func(intake.Outcome) { refused = true })
	ended, end := context.WithCancel(t.Context())
	end()
	n.watcher.Run(ended) // it judges once, and has never heard a peer
	time.Sleep(timing.Resend)
	n.router.Pulse()
	if !refused {
		t.Error("the report still waits")
	}
}

func TestANodeStartsAGroupThatAsksForItsVote(t *testing.T) {
	const metadata = 1
	n := newUnplugged(t)
	placer := &steering.Placer{Node: n.watcher.Node, Watcher: n.watcher, Absences: absence.NewJudge(time.Hour), TopologyChanged: func() {}}
	placer.Step(t.Context())
	if n.replicas.Get(metadata) != nil {
		t.Fatal("it started a group that is placed elsewhere")
	}
	request := consensus.Message{Kind: consensus.PreVote, Boot: 1, Term: 5}
	n.deliver(2, mesh.Replica, request.AppendTo([]byte{metadata, 0, 0, 0}))
	placer.Step(t.Context())
	if n.replicas.Get(metadata) == nil {
		t.Error("the group cannot have its vote")
	}
}

func TestANodeHearsItsPeersFromItsFirstConnection(t *testing.T) {
	n := openUnplugged(t)
	n.tasks = nil // the caller's task comes before them all
	ours, theirs := net.Pipe()
	go func() {
		_, _ = theirs.Write([]byte{2, 0, 0, 0, 0, 0}) // a ping; ServePeer tells whether it was read
		theirs.Close()
	}()
	defer ours.Close()
	ctx, stop := context.WithCancel(t.Context())
	var ended error
	if err := n.Run(ctx, func(context.Context) {
		ended = n.ServePeer(2, mesh.Protocol, ours)
		stop()
	}); err != nil {
		t.Fatal(err)
	}
	if !errors.Is(ended, io.EOF) && !errors.Is(ended, io.ErrClosedPipe) {
		t.Errorf("the node hung up first: %v", ended)
	}
}
