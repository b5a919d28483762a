package replica

import (
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/replica/consensus"
)

// After a power cut, a group waits until all three nodes have read their logs, and one has replayed it. So however slow its
// disk, a node may put off its checkpoints only while a replay would take timing.Replay, and keeps only readableBytes.

const (
	// readRate is how many bytes of the log a start reads and checks in a second, on a modest disk.
	readRate      = 200 << 20
	readableBytes = readRate * uint64(timing.ReadLog/time.Second)
	// soundShare is the part of its log that a sound node replays before all groups serve.
	// Its checkpoints cover half, and it shares the rest with at least one other node.
	soundShare = 0.25
	// replayCores is how many groups a start replays at once, on the smallest machine.
	replayCores = 2
	// replaySlice is how long one group replays in a turn, for which a vote or an entry may have to wait.
	replaySlice = 10 * time.Millisecond
	// replaySample is about how many bytes of the latest entries the estimate rests on.
	replaySample = 64 << 20
)

// askForReplay ends each of the group's turns.
func (g *Group) askForReplay() {
	urgency := g.core.Urgency()
	if g.urgency.Store(int32(urgency)); urgency != consensus.NoReplay && !g.replayed.Load() {
		loop.Signal(g.host.replayDue)
	}
}

// replayGroups gives one slice after another to the most urgent group. Only a few run at once, so that
// other groups' turns come soon, and the groups that wait for this node are done first.
func (h *Host) replayGroups() {
	for h.cfg.Process.Wait(h.ctx, h.replayDue, loop.Forever) {
		for g := h.mostUrgent(); g != nil && h.ctx.Err() == nil; g = h.mostUrgent() {
			loop.Signal(h.replayDue) // there may be one for another replayer too
			if !g.loaded.Load() {    // the load's end gives up the claim
				loop.Signal(g.mayLoad)
				h.cfg.Process.Wait(h.ctx, g.loadEnded, loadPatience)
				continue
			}
			if g.call(g.replaySlice) != nil {
				g.urgency.Store(int32(consensus.NoReplay))
			}
			g.replayed.Store(false)
		}
	}
}

// Replayed reports whether every group has read its checkpoint, and applied what its own log had committed.
func (h *Host) Replayed() bool {
	return !slices.ContainsFunc(h.inOrder(), func(g *Group) bool { return !g.recovered.Load() })
}

// mostUrgent claims a group that has a machine to load or a log to replay, or returns nil.
func (h *Host) mostUrgent() *Group {
	for urgency := consensus.Awaited; urgency > consensus.NoReplay; urgency-- {
		for _, g := range h.inOrder() {
			if g.urgency.Load() == int32(urgency) && !g.replayed.Swap(true) {
				return g
			}
		}
	}
	return nil
}

func (g *Group) replaySlice() {
	for end := g.process.Now() + replaySlice; g.core.Urgency() != consensus.NoReplay && g.process.Now() < end; {
		g.core.Replay()
	}
	g.urgency.Store(int32(g.core.Urgency()))
}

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

// inTime returns how many bytes of log a start could read in timing.Replay, and replay some share of.
func (c *replayCost) inTime(share float64) uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	secondsPerByte := 1.0/readRate + share*c.took.Seconds()/float64(max(c.bytes, 1))/replayCores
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
	return max(target, min(room, t.replayCost.inTime(1)))
}

// judgeLength takes the length of the log that a restart would need. If the disk is too slow for the checkpoints that would
// shorten it, the followers stop taking entries. They could not be ready for a second failure without skipping them.
func (t *trimmer) judgeLength(length, bearable uint64) {
	p, most := &t.pace, max(min(readableBytes, uint64(t.cfg.DiskBytes/4)), bearable+bearable/2)
	if p.overgrown.Load() {
		most -= most / 4
	}
	p.overlong.Store(length >= bearable)
	if overgrown := length >= most && p.outpaced.Load(); p.overgrown.Swap(overgrown) != overgrown {
		t.cfg.Logger.Info("whether the log is too long for a slow disk to take more has changed", "too_long", overgrown, "bytes", length)
	}
}
