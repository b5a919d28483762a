package replica

import (
	"sync"
	"time"

	"fernmoor.example/reweave/internal/core/timing"
)

// After a power cut no group elects a leader until every voter has replayed its log. So however
// slow its disk, a node may put off its checkpoints only while that would take timing.Replay.

const (
	// readRate is how many bytes of the log a start reads and checks in a second, on a modest disk.
	readRate = 200 << 20
	// replayCores is how many groups a start replays at once, on the smallest machine.
	replayCores = 2
	// replaySample is about how many bytes of the latest entries the estimate rests on.
	replaySample = 64 << 20
)

// replayCost learns how long this node's machines take to apply their entries.
type replayCost struct {
	mu    sync.Mutex
	took  time.Duration
	bytes int
}

func (c *replayCost) add(bytes int, took time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.took, c.bytes = c.took+took, c.bytes+bytes
	if c.bytes > replaySample {
		c.took, c.bytes = c.took/2, c.bytes/2
	}
}

// inTime returns how many bytes of log a start could replay in timing.Replay.
func (c *replayCost) inTime() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	secondsPerByte := 1.0/readRate + c.took.Seconds()/float64(max(c.bytes, 1))/replayCores
	return uint64(timing.Replay.Seconds() / secondsPerByte)
}

// applyTimed leaves out a slow disk's entries, which wait for writes that are held back.
func (g *Group) applyTimed(data []byte) {
	began := g.process.Now()
	g.machine.Apply(data)
	if !g.host.slow.Load() {
		g.host.replayCost.add(len(data), g.process.Now()-began)
	}
}

// bearable is how far the log may run past a checkpoint while the disk is slow, and a checkpoint's syncs would hold up the log's.
func (t *trimmer) bearable(target uint64) uint64 {
	room := 2 * target
	if t.pace.outpaced.Load() {
		room = uint64(t.cfg.DiskBytes / 4)
	}
	return max(target, min(room, t.replayCost.inTime()))
}
