package replica

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/sparetime"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/replica/consensus"
	"fernmoor.example/reweave/internal/replica/wal"
	"fernmoor.example/reweave/internal/store/seal"
	"fernmoor.example/reweave/internal/store/vfs"
)

// A Host's directory holds these three.
const (
	logDir        = "log"
	checkpointDir = "checkpoints"
	asideDir      = "set-aside"
)

// Config sets up a Host.
type Config struct {
	ID        NodeID
	Dir       string
	Transport Transport
	// FS and Process default to the real ones, and Logger to slog's own.
	FS      vfs.FS
	Process loop.Process
	Logger  *slog.Logger
	// DiskBytes is the room that the log is sized for. 0 means the whole file system.
	DiskBytes int64
	// Cores is how many groups may replay their logs at once.
	Cores int
	// Spare is the node's time for work that can wait. It may be nil.
	Spare *sparetime.Budget
	// SideBytes, if set, returns how much state the machines load from side files.
	// It counts toward the checkpoints' size.
	SideBytes func() int64
	// Bulky, if set, reports that the log grows by few and large writes, which gain nothing from files that were filled first.
	// The groups are checkpointed when that ends, if the log is then idle.
	Bulky func() bool
	// Wanted, if set, hears that a group which does not run here counts on this
	// node's vote. It should have the group started, and must not block.
	Wanted func(GroupID)
	// Lost gives the node's verdict on a peer. Without it, a group waits timing.Patience for any that falls silent.
	Lost func(NodeID) bool
	// RoundTrip is as in consensus.Options.
	RoundTrip func(NodeID) time.Duration
	// Zone, if set, returns a node's zone, so that a group which moves stays spread over them.
	Zone func(NodeID) string
	// TakenEra, if set, is consensus.Options.TakenEra for each group.
	TakenEra func(group GroupID, empty bool) uint64
	// Keys encrypt the log and the checkpoints. They may be nil.
	Keys *seal.Keyring
	// Pledges may be nil. Every start then counts as one on a disk that may be old.
	Pledges Pledges
	// KeepVote is how long an absent voter keeps its vote, if no other member can take it. 0 means as long as pledges last.
	KeepVote time.Duration
	// Grown, if set, is called each time the groups have taken a little more data,
	// before they take the next. A replica that catches up can fill a disk between
	// two polls, so this is the time to call Full.
	Grown func()
	// Locked, if set, is called once no other process can be using Dir, before the log is opened.
	Locked func() error
}

// Short says whether the node refuses work for want of room. Its log may then stop before the
// disk is Full, so it makes checkpoints all the same, since only what they cover can be trimmed.
func (h *Host) Short(on bool) { h.short.Store(on) }

// Health describes the log and the disk under a Host.
type Health struct {
	wal.Stats
	// TurnWait is how long the groups' work waits for a core.
	TurnWait time.Duration
	// These count since Open.
	Checkpoints, SnapshotsReceived uint64
}

// Host runs a node's groups over one log. It is safe for concurrent use.
type Host struct {
	cfg       Config
	lock      io.Closer
	lockedAt  time.Duration // all that the log held then is older
	log       *wal.Log
	gate      *vfs.Gate
	scheduler *scheduler
	ticks     int64 // the ticker's own

	pace       pace
	replayCost replayCost
	replayDue  chan struct{}

	ctx    context.Context
	stop   context.CancelFunc
	tasks  *loop.Group
	failed chan error

	// groups is replaced, never changed, so that Deliver takes no lock.
	groups   atomic.Pointer[groupSet]
	shedding atomic.Bool
	relieved atomic.Bool
	prompt   atomic.Bool
	starved  atomic.Pointer[[]NodeID]
	// relievedAt is the time of the last call of Relieve, and relievedAfter how long after the one before that came.
	relievedAt, relievedAfter atomic.Int64
	slow                      atomic.Bool   // the disk, as of the last tick
	fullSince                 atomic.Uint64 // the log's head when the disk became full, or 0
	short                     atomic.Bool
	dropping                  atomic.Int32  // groups whose files are being deleted
	overruled                 atomic.Int32  // groups that have yet to set their data aside
	waivers                   atomic.Int64  // calls of WaiveSetAside
	taken                     atomic.Int64  // bytes of records and snapshots
	syncDue                   atomic.Bool   // at the end of this round
	oldest                    atomic.Uint64 // the lowest position that the log keeps

	mu sync.Mutex
	// resting holds the replicas that are on disk and not running, tombstones among them.
	resting map[GroupID]*consensus.Stored
	// checkpointed has those of them that had a checkpoint at Open.
	checkpointed map[GroupID]bool
	orphans      atomic.Bool // see Orphans

	sending, receiving             loop.Lock
	checkpoints, snapshotsReceived atomic.Uint64
}

// Bootstrap prepares cfg.Dir with the first state of each group, whose machine
// starts empty. Every member must be given the same list for a group. It is the
// only way to begin a group: an empty disk waits to be filled by the others.
func Bootstrap(cfg Config, groups map[GroupID][]NodeID) error {
	for id, members := range groups {
		if len(members) == 0 || !validMembers(members) {
			return fmt.Errorf("group %d needs members that are distinct and not 0, not %v", id, members)
		}
	}
	h, err := open(cfg)
	if err != nil {
		return err
	}
	if len(h.resting) > 0 {
		return errors.Join(fmt.Errorf("%s already holds replicated data", cfg.Dir), h.Close())
	}
	for _, id := range slices.Sorted(maps.Keys(groups)) {
		genesis := consensus.Genesis(groups[id])
		h.write(id, &genesis, nil)
	}
	return h.Close()
}

func validMembers(members []NodeID) bool {
	distinct := slices.Compact(slices.Sorted(slices.Values(members)))
	return len(distinct) == len(members) && !slices.Contains(members, 0)
}

// Open reads the log in cfg.Dir, creating an empty one if need be. The caller
// must then Start or Drop each group that is Stored, or the log will only grow.
func Open(cfg Config) (*Host, error) {
	if cfg.ID == 0 || cfg.Transport == nil {
		return nil, errors.New("a host needs a node id and a transport")
	}
	h, err := open(cfg)
	if err != nil {
		return nil, err
	}
	h.every(consensus.TickInterval, h.tick)
	for range cmp.Or(cfg.Cores, replayCores) {
		h.tasks.Go(h.replayGroups)
	}
	t := newTrimmer(h)
	h.every(consensus.TickInterval, t.checkpoint)
	h.every(consensus.TickInterval, t.release)
	h.every(retryInterval, t.prepare)
	_, opened := h.log.Bounds()
	h.tasks.Go(func() { h.renew(opened) })
	h.every(retryInterval, newResealer(h).look)
	h.every(scrubEvery, newScrubber(h))
	return h, nil
}

func open(cfg Config) (*Host, error) {
	cfg.FS, cfg.Process, cfg.Logger = cmp.Or(cfg.FS, vfs.System), cmp.Or(cfg.Process, loop.System), cmp.Or(cfg.Logger, slog.Default())
	cfg.KeepVote = cmp.Or(cfg.KeepVote, timing.PledgesLast)
	h := &Host{
		cfg: cfg, tasks: loop.NewGroup(cfg.Process), failed: make(chan error, 1), resting: map[GroupID]*consensus.Stored{}, checkpointed: map[GroupID]bool{},
		replayDue: loop.NewBell(), sending: loop.NewLock(maxSending), receiving: loop.NewLock(maxReceiving),
	}
	h.setGroups(map[GroupID]*Group{})
	err := errors.Join(vfs.MakeDir(cfg.FS, h.path(logDir)), vfs.MakeDir(cfg.FS, h.path(checkpointDir)))
	if err == nil && cfg.DiskBytes == 0 {
		var total uint64
		_, total, err = cfg.FS.Space(cfg.Dir)
		h.cfg.DiskBytes = int64(total)
	}
	if err != nil {
		return nil, err
	}
	h.lock, err = cfg.FS.Lock(h.path(logDir))
	if err != nil {
		return nil, err
	}
	h.lockedAt = cfg.Process.Now()
	opts := wal.Options{FS: cfg.FS, Process: cfg.Process, SegmentSize: segmentSize(h.cfg.DiskBytes), SyncInterval: syncInterval, Logger: cfg.Logger, Keys: cfg.Keys}
	if cfg.Locked != nil {
		err = cfg.Locked()
	}
	if err == nil {
		err = h.openLog(opts)
	}
	if err != nil {
		return nil, errors.Join(err, h.lock.Close())
	}
	for _, s := range h.resting {
		s.Writer = h.log.WriterOf(uint64(s.Newest))
	}
	h.scheduler = newScheduler(cfg.Process, cmp.Or(cfg.Cores, replayCores), h.flush)
	h.gate = vfs.NewGate(cfg.Process, h.log.Slow)
	h.ctx, h.stop = context.WithCancel(context.Background())
	h.noticeOldDisk()
	if err := h.findCheckpoints(); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	h.orphans.Store(slices.ContainsFunc(slices.Collect(maps.Keys(h.resting)), h.isOrphan))
	return h, nil
}

// openLog also makes durable the names that a killed process may have left. Verdicts may be
// waiting, and each sync may take a second, so they run side by side.
func (h *Host) openLog(opts wal.Options) (err error) {
	syncs := loop.NewGroup(h.cfg.Process)
	for _, dir := range []string{filepath.Dir(h.cfg.Dir), h.cfg.Dir, h.path(checkpointDir)} {
		syncs.Try(func() error { return vfs.Sync(h.cfg.FS, dir) })
	}
	if h.log, err = wal.Open(h.path(logDir), opts, h.replay); err != nil {
		return errors.Join(err, syncs.Wait())
	}
	if err := syncs.Wait(); err != nil {
		return errors.Join(err, h.log.Close())
	}
	return nil
}

func (h *Host) path(names ...string) string { return filepath.Join(h.cfg.Dir, filepath.Join(names...)) }

// Records and messages both begin with their group's id.
func appendGroup(b []byte, id GroupID) []byte { return binary.LittleEndian.AppendUint32(b, uint32(id)) }

func parseGrouped[T any](b []byte, parse func([]byte) (T, error)) (id GroupID, body T, err error) {
	if len(b) < 4 {
		return 0, body, errors.New("replication data without a group id")
	}
	body, err = parse(b[4:])
	return GroupID(binary.LittleEndian.Uint32(b)), body, err
}

func (h *Host) write(id GroupID, r *consensus.Record, wake wal.Waker) consensus.Position {
	var size int
	at := h.log.Append(wake, func(b []byte) []byte {
		longer := r.AppendTo(appendGroup(b, id))
		size = len(longer) - len(b)
		return longer
	})
	if len(r.Entries) > 0 {
		h.grow(size)
	}
	if r.OpensTerm() {
		h.log.OpensTerm()
	}
	return consensus.Position(at)
}

func (h *Host) grow(bytes int) {
	step := segmentSize(h.cfg.DiskBytes) / 8
	if taken := h.taken.Add(int64(bytes)); h.cfg.Grown != nil && taken%step < int64(bytes) {
		h.cfg.Grown()
	}
}

func (h *Host) replay(at uint64, payload []byte) error {
	id, r, err := parseGrouped(payload, consensus.ParseRecord)
	if err == nil {
		h.rest(id).Replay(&r, consensus.Position(at))
	}
	return err
}

func (h *Host) rest(id GroupID) *consensus.Stored {
	if h.resting[id] == nil {
		h.resting[id] = new(consensus.Stored)
	}
	return h.resting[id]
}

// Deliver takes a message that node from gave to its Transport, and keeps msg. It never blocks.
func (h *Host) Deliver(from NodeID, msg []byte) {
	id, m, err := parseGrouped(msg, consensus.ParseMessage)
	if err != nil {
		h.cfg.Logger.Warn("ignoring a replication message", "from", from, "error", err)
	} else if g := h.running()[id]; g != nil {
		g.mail.post(letter{from: from, message: m}, len(msg))
	} else if h.cfg.Wanted != nil && (m.Kind == consensus.PreVote || m.Kind == consensus.Vote) {
		h.cfg.Wanted(id)
	}
}

// PeerGone says that a node's process is known to be dead, so that nobody waits
// for a timeout. A wrong call costs an election and never safety.
func (h *Host) PeerGone(node NodeID) {
	for _, g := range h.inOrder() {
		g.mail.post(letter{from: node, gone: true}, 0)
	}
}

// Shed makes the node's groups hand over their leadership and avoid regaining it, or ends that.
func (h *Host) Shed(on bool) {
	if h.shedding.Swap(on) == on {
		return
	}
	for _, g := range h.inOrder() {
		g.mail.Wake()
	}
}

// Relieve says whether this node is slow. Its followers then serve no readers, and a leader does not wait for a good moment
// to make way for the preferred one. Followers replace a leader on a node that is starved. That may be this one.
// If it is called at all, it must be called often: a node that fails to do so is taken for starved.
func (h *Host) Relieve(on bool, starved []NodeID) {
	h.relieved.Store(on)
	h.starved.Store(&starved)
	now := int64(h.cfg.Process.Now())
	if last := h.relievedAt.Swap(now); last != 0 {
		h.relievedAfter.Store(now - last)
	}
}

// SetPrompt is consensus.Core.SetPrompt for every group.
func (h *Host) SetPrompt(on bool) { h.prompt.Store(on) }

// starving does not wait for the node's verdict, which a starved node takes seconds to reach.
func (h *Host) starving() bool {
	last := time.Duration(h.relievedAt.Load())
	return h.isStarved(h.cfg.ID) || last != 0 && max(h.cfg.Process.Now()-last, time.Duration(h.relievedAfter.Load())) > timing.OutOfTouch
}

func (h *Host) isStarved(peer NodeID) bool {
	starved := h.starved.Load()
	return starved != nil && slices.Contains(*starved, peer)
}

// Full says whether the disk's remaining room should be spared. Replicas then take no
// entries or snapshots while their groups can do without them, and make checkpoints.
func (h *Host) Full(on bool) {
	if !on {
		h.fullSince.Store(0)
		return
	}
	_, head := h.log.Bounds()
	h.fullSince.CompareAndSwap(0, max(head, 1))
}

// Health describes the log and the disk at this moment.
func (h *Host) Health() Health {
	return Health{Stats: h.log.Stats(), TurnWait: h.scheduler.wait(), Checkpoints: h.checkpoints.Load(), SnapshotsReceived: h.snapshotsReceived.Load()}
}

// Gate is for the machines' own writes to the disk that holds the log.
func (h *Host) Gate() *vfs.Gate { return h.gate }

// Failed delivers the reason why a group cannot run at all. The node should then stop.
func (h *Host) Failed() <-chan error { return h.failed }

func (h *Host) fail(err error) {
	select {
	case h.failed <- err:
	default: // one reason is enough
	}
}

// Close stops every group. No method of their machines is called afterwards.
func (h *Host) Close() error {
	h.stop()
	defer h.gate.Hold(false)
	_ = h.tasks.Wait()                               // none of them fails
	for stopped := 0; stopped != len(h.inOrder()); { // a group's last turn may begin others
		groups := h.inOrder()
		for _, g := range groups {
			loop.Await(h.cfg.Process, g.done)
		}
		stopped = len(groups)
	}
	h.scheduler.close()
	return errors.Join(h.log.Close(), h.lock.Close())
}

func (h *Host) every(interval time.Duration, f func()) {
	h.tasks.Go(func() { loop.Every(h.ctx, h.cfg.Process, interval, f) })
}

// flush ends a round.
func (h *Host) flush() {
	h.cfg.Transport.Flush()
	if h.syncDue.Swap(false) {
		h.log.Flush()
	}
}

// tick has all groups send their heartbeats in the same round.
func (h *Host) tick() {
	h.ticks++
	h.slow.Store(h.log.Slow())
	h.tickPace()
	for _, g := range h.inOrder() {
		if h.ticks%consensus.HeartbeatEvery == 0 {
			g.beatDue.Store(true)
		}
		g.tickDue.Store(true)
		g.mail.Wake()
	}
}
