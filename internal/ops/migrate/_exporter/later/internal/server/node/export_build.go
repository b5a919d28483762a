package node

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/loop"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/server/metrics"
	"fernmoor.example/reweave/internal/store/vfs"
)

const isLaterBuild = true

func bareNode(dir string, id uint32) *Node {
	n := &Node{Config: Config{Settings: Settings{Dir: dir}, ID: id, FS: vfs.System, Process: loop.System}, layout: newLayout(vfs.System, dir, id)}
	n.layout.process, n.metrics = loop.System, metrics.New(func() *api.NodeStatus { return &api.NodeStatus{} })
	return n
}

func formatOf(top *api.Topology) *frame.Format { return frame.FormatOf(int(top.ReadingBytes)) }

func (h *hosted) startWith(m replica.Machine) {
	h.node.host.Start(replica.GroupID(h.number), func(g *replica.Group) replica.Machine {
		h.group = g
		return m
	})
}

func (s *shardService) checkKept() error { return reaches(s.kept, s.state.Kept().First) }
