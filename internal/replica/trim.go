package replica

import (
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/replica/consensus"
)

const (
	syncInterval = time.Millisecond
	minLogBytes  = 128 << 20
	// minCycle keeps a busy node with little state from checkpointing all the time.
	minCycle = 8 * time.Second
)

func segmentSize(diskBytes int64) int64 { return min(max(diskBytes/128, 64<<10), 16<<20) }

func (h *Host) logShare() uint64 { return uint64(h.cfg.DiskBytes / 8) }

func (h *Host) checkpointBytes() (total int64) {
	if h.cfg.SideBytes != nil {
		total = h.cfg.SideBytes()
	}
	for _, g := range h.inOrder() {
		total += g.checkpointBytes.Load()
	}
	return total
}

// trimmer bounds the log. It checkpoints the group that needs the oldest record,
// one at a time and evenly spread, and releases what nobody needs.
type trimmer struct {
	*Host
	// turn is where the log's head stood at the last checkpoint.
	turn    uint64
	failing bool
	// repruned is when it last looked for groups that are unpruned.
	repruned time.Duration
	// bulkEnd is where the head stood when the log was last bulky.
	bulkEnd uint64

	cycle sync.Mutex
	// growth is how much the log grew in the last whole minCycle.
	growth     uint64
	cycleHead  uint64
	cycleBegan time.Duration
}

func newTrimmer(h *Host) *trimmer {
	_, head := h.log.Bounds()
	return &trimmer{Host: h, turn: head, cycleHead: head, cycleBegan: h.cfg.Process.Now()}
}

// target is how far the log may run past a checkpoint. A restart replays about
// half of that, so it is half of the checkpoints' size. Under heavy load it
// grows to their whole size, where they cost the disk no more than the log does.
// But it is no more than the nodes can replay in time after a power cut.
func (t *trimmer) target(head uint64) uint64 {
	const relaxed = 5 // cycles
	state, growth := uint64(t.checkpointBytes()), t.lately(head)
	thrifty := min(max(state/2, min(state, relaxed*growth)), t.replayCost.inTime(soundShare))
	return min(max(minLogBytes, growth, thrifty), t.logShare())
}

// lately returns how much the log has been growing in a minCycle.
func (t *trimmer) lately(head uint64) uint64 {
	t.cycle.Lock()
	defer t.cycle.Unlock()
	head = max(head, t.cycleHead)
	if t.cfg.Process.Now()-t.cycleBegan >= minCycle {
		t.growth, t.cycleHead, t.cycleBegan = head-t.cycleHead, head, t.cfg.Process.Now()
	}
	return max(t.growth, head-t.cycleHead)
}

func (t *trimmer) allButIdle(head uint64) bool {
	return t.lately(head) < uint64(segmentSize(t.cfg.DiskBytes)/8)
}

// stoppedAt returns where the log stood a moment ago, if it has stopped on a disk that is short of room, and else 0.
func (t *trimmer) stoppedAt(head uint64) uint64 {
	if !t.short.Load() || !t.allButIdle(head) {
		return 0
	}
	t.cycle.Lock()
	defer t.cycle.Unlock()
	return t.cycleHead
}

func (t *trimmer) checkpoint() {
	t.reprune()
	for t.ctx.Err() == nil {
		_, head := t.log.Bounds()
		if t.bulky() {
			t.bulkEnd = head
		}
		if !t.checkpointOldest(head, t.target(head)+2*t.restated()) {
			return
		}
	}
}

func (t *trimmer) bulky() bool { return t.cfg.Bulky != nil && t.cfg.Bulky() }

// keepsImport reports whether a group needs a long import's entries, and no traffic will push them out. They take three
// times as long to apply as their tables take to load, so they would slow every start and every rebuild.
func (t *trimmer) keepsImport(g *Group, head uint64) bool {
	return g.needs.Load()+uint64(segmentSize(t.cfg.DiskBytes)) < t.bulkEnd && t.allButIdle(head) && !t.bulky()
}

// restated is how much the groups' last checkpoints wrote to the log again, since it was not
// applied yet. The next ones may have to as well, so it must not make them due.
func (t *trimmer) restated() (total uint64) {
	for _, g := range t.inOrder() {
		total += g.restated.Load()
	}
	return total
}

// dueBefore orders groups by their need of a checkpoint.
func (g *Group) dueBefore(other *Group) bool {
	if outdated := g.outdated(); outdated != other.outdated() {
		return outdated
	}
	return g.needs.Load() < other.needs.Load()
}

// spares says whether a group's checkpoint must wait. Until its children have leaders, its log is the way for a member to get them.
// Until its entries are backed, it is the way to make them again. When that log is in the way, carryLog moves it if it can.
func (t *trimmer) spares(g *Group, head uint64) bool {
	stays := func(bytes, before uint64) bool {
		inTheWay := g.needs.Load()+bytes <= head || g.needs.Load() < max(before, t.fullSince.Load())
		return !inTheWay || g.uncarried.Load() >= t.mostCarried()
	}
	if g.Fosters() || g.shelves.Load() || g.withholds() && stays(uint64(t.cfg.DiskBytes/4), 0) {
		return true
	}
	expectsNews := g.Status().Leader != 0 || g.UnbackedFor() < electedWithin
	return g.backing.lacking() != nil && (expectsNews || g.unsaved.Load() || stays(t.target(head)+2*t.restated(), t.log.OutdatedBefore()))
}

// checkpointOldest says whether it made a checkpoint.
func (t *trimmer) checkpointOldest(head, target uint64) bool {
	groups := t.inOrder()
	var oldest *Group
	for _, g := range groups {
		if g.loaded.Load() && !g.Busy() && !t.spares(g, head) && (oldest == nil || g.dueBefore(oldest)) {
			oldest = g
		}
	}
	if oldest == nil {
		return false
	}
	// On a full disk the log may have stopped, and a checkpoint is what lets it and the side files be trimmed.
	overdue := oldest.needs.Load()+target <= head || oldest.needs.Load() < max(t.fullSince.Load(), t.stoppedAt(head))
	overdue = overdue || oldest.outdated() || oldest.needs.Load() < t.log.OutdatedBefore() || t.keepsImport(oldest, head)
	// One that is outdated goes first, and must not keep waiting another whose log is too long.
	pressing := oldest.needs.Load()+t.bearable(target) <= head || oldest.outdated() && t.pace.overlong.Load()
	putOff := func() bool { return !pressing && t.log.Slow() || t.pace.hushed.Load() }
	if !overdue && head < t.turn+target/uint64(len(groups)) || putOff() || !loop.Try(oldest.busy) {
		return false
	}
	err := oldest.checkpoint(putOff)
	oldest.busy.Release()
	if err == nil {
		t.turn, t.failing = head+oldest.restated.Load(), false
		return true
	}
	if oldest.ctx.Err() == nil && !t.failing && !errors.Is(err, errPutOff) && !errors.Is(err, consensus.ErrDeferring) {
		t.failing = true
		oldest.logger.Warn("cannot checkpoint; the log grows until it can", "error", err)
	}
	loop.Sleep(t.ctx, t.cfg.Process, retryInterval)
	return false
}

const (
	// renewEvery bounds how long a quiet node's log and checkpoints hold what has expired elsewhere:
	// to twice as long within one process, and once more across restarts.
	renewEvery = 2 * time.Hour
	// renewAfter lets the members catch up from one another's logs after a start.
	renewAfter = time.Minute
)

// renew replaces the log whenever it still has something from before the last look, or from before a position at the first.
// That comes by the age of the log's files, so that restarts do not put it off. A time in the future counts as an age too.
func (h *Host) renew(before uint64) {
	wait := renewEvery
	if written := h.log.OldestWrite(); !written.IsZero() {
		wait = max(renewAfter, renewEvery-h.cfg.Process.Wall().Sub(written).Abs())
	}
	if wait == renewAfter { // it is overdue even if its old files are released meanwhile, since they keep their bytes as spares
		before = math.MaxUint64
	}
	for ; loop.Sleep(h.ctx, h.cfg.Process, wait); wait = renewEvery {
		oldest, head := h.log.Bounds()
		if oldest < before {
			h.log.Outdate()
		}
		before = head
	}
}

// prepare keeps spare segments ready, unless the log is all but idle or bulky, or the disk is full.
func (t *trimmer) prepare() {
	if t.fullSince.Load() != 0 {
		if err := t.log.Shed(); err != nil {
			t.cfg.Logger.Warn("cannot delete a spare log segment", "error", err)
		}
		return
	}
	_, head := t.log.Bounds()
	if t.allButIdle(head) || t.bulky() {
		return
	}
	if err := t.log.Prepare(t.ctx); err != nil {
		t.cfg.Logger.Debug("cannot prepare a log segment", "error", err)
	}
}

// release runs apart from checkpoint, which may be waiting for the room that it frees.
func (t *trimmer) release() {
	_, head := t.log.Bounds()
	target := t.target(head)
	spare := min(max(target, readableBytes), uint64(t.cfg.DiskBytes/4)) // for a member that lags
	if t.log.Stats().Stalled != nil || t.fullSince.Load() != 0 || t.stoppedAt(head) != 0 {
		spare = 0
	}
	outdated := t.log.OutdatedBefore() // which is not kept even for a member that lags
	keep, needed := t.log.Durable(), head
	t.mu.Lock()
	for _, g := range t.inOrder() {
		keep = min(keep, g.needs.Load(), max(g.retains.Load(), head-min(head, spare), outdated))
		needed = min(needed, g.needs.Load())
	}
	t.judgeLength(head-needed, t.bearable(target+2*t.restated()))
	for _, id := range slices.Sorted(maps.Keys(t.resting)) {
		s := t.resting[id]
		if s.Dropped && (uint64(s.Newest)+target < head || uint64(s.Newest) < outdated) {
			t.bury(id, s)
		}
		if s.Dropped && uint64(s.Newest) < t.log.Durable() {
			keep = min(keep, uint64(s.Newest))
		} else {
			keep = 0 // until the group starts, or its tombstone is durable
		}
	}
	t.mu.Unlock()
	if err := t.log.Release(keep); err != nil {
		t.cfg.Logger.Warn("cannot delete an old log segment", "error", err)
	}
	oldest, _ := t.log.Bounds()
	t.oldest.Store(oldest)
}
