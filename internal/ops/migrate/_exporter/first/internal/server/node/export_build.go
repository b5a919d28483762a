package node

import (
	"log"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/replica"
)

const isLaterBuild = false

func bareNode(dir string, id uint32) *Node {
	return &Node{Config: Config{Dir: dir}, id: id, start: time.Now(), layout: newLayout(dir, id)}
}

func formatOf(top *api.Topology) *frame.Format {
	format, err := frame.NewFormat(int(top.ReadingBytes))
	if err != nil {
		log.Fatal(err)
	}
	return format
}

func (h *hosted) startWith(m replica.Machine) {
	h.group = h.node.host.Start(replica.GroupID(h.number), m)
}

// checkKept has nothing to check, since these builds keep no frames.
func (s *shardService) checkKept() error { return nil }
