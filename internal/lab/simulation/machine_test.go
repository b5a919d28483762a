package simulation

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/fitness"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/node"
	"fernmoor.example/reweave/internal/node/hosted"
	"fernmoor.example/reweave/internal/node/layout"
	"fernmoor.example/reweave/internal/store/pledges"
	"fernmoor.example/reweave/internal/store/vfs"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

const (
	dataDir = "/data"
	// feedSegmentBlocks makes feeds turn over in seconds.
	feedSegmentBlocks = 4
	machineMemory     = 1 << 30
)

// machine outlives its processes.
type machine struct {
	c     *cluster
	id    uint32
	disk  *fake.Disk
	life  *life             // nil while nothing runs
	marks map[uint32][]byte // in its memory
	off   bool              // it has no power
	// former are the machines that the node has left, which keep what it left there.
	former []formerMachine
	// skew is how far its time of day is ahead of the calendar.
	skew time.Duration
	// spoilt says that its disk has lost something, or been full, since the run began.
	spoilt bool
	// mendedBy is when it must have fetched what a failed read has cost it, as at a split.
	mendedBy time.Duration

	// A sync takes syncTime, and nothing happens on the disk before hungUntil.
	syncTime, hungUntil time.Duration
	syncs               int
	// byteTime is how long it takes to write each byte.
	byteTime time.Duration
	// busyUntil is the end of the last operation that it has begun.
	busyUntil time.Duration
	// readOnly is a folder that takes no writes, if any.
	readOnly string
	// writeOnly is one in which every read fails, with readError.
	writeOnly string
	readError error
	// deleteTime is how long it takes to delete a file, and readTime to read from one.
	deleteTime, readTime time.Duration
	// undeletable is a folder in which every delete fails, and unreadable one in which many reads and opens of a running node do.
	undeletable, unreadable string
	// refusing is a folder in which the next start finds a read or an open refused, after so many have passed.
	refusing string
	passing  int
	// memoryUsed is what its node finds in use, or 0 for unknown.
	memoryUsed uint64
}

type formerMachine struct {
	marks map[uint32][]byte
	disk  fake.Image
}

// life is one run of a node, and its node.Network.
type life struct {
	*host
	stop      context.CancelFunc
	listening bool
	opened    chan struct{}
	node      *node.Node // nil until it is opened
	handlers  map[string]func(*call) error
	// wasRefused says that its disk has refused it something as it ran, for which it may exit.
	wasRefused bool
	// entrySizes are those of the entries that its shards have applied.
	entrySizes []int
	// shards are the replicas that have applied an entry in it.
	shards []*hosted.Shard
	// numbers has their shards, and forgotten how many counters each had last closed for want of room.
	numbers   map[*hosted.Shard]int
	forgotten map[*hosted.Shard]uint64
}

func nodeName(id uint32) string { return fmt.Sprint("node ", id) }

func address(id uint32) string { return fmt.Sprintf("node%d.invalid:7400", id) }

func (c *cluster) newMachine() *machine {
	m := &machine{c: c, id: uint32(len(c.machines) + 1), disk: fake.New(c.Uint64()), syncTime: c.usualSync, marks: map[uint32][]byte{}}
	if !c.clocksAgree {
		m.stepClock(c.spell(pick(c, time.Hour, time.Hour, time.Hour, 5*year)) * time.Duration(c.IntN(3)-1))
	}
	m.disk.Capacity, m.disk.Delay, m.disk.Fault = c.diskBytes, m.delay, m.fault
	c.machines = append(c.machines, m)
	return m
}

func (c *cluster) machine(id uint32) *machine { return c.machines[id-1] }

func (m *machine) delay(op fake.Op, bytes int) (wait time.Duration) {
	hung := max(0, m.hungUntil-m.c.Now())
	switch op {
	case fake.Sync:
		m.syncs++
		wait = hung + m.syncTime/2 + m.c.upTo(m.syncTime/2)
	case fake.Write:
		wait = hung + time.Duration(bytes)*m.byteTime
	case fake.Read:
		wait = hung + m.readTime
	case fake.Delete:
		wait = m.deleteTime
	}
	if wait > 0 {
		m.busyUntil = max(m.busyUntil, m.c.Now()+wait)
	}
	return wait
}

func (m *machine) fault(op fake.Op, path string) error {
	if op == fake.Write && m.readOnly != "" && strings.HasPrefix(path, m.readOnly) {
		return &fs.PathError{Op: "write", Path: path, Err: syscall.EDQUOT}
	}
	if under := func(dir string) bool { return dir != "" && strings.HasPrefix(path, dir) }; m.life != nil && m.life.node != nil {
		switch {
		case op == fake.Read && under(m.unreadable) && m.c.chance(0.5):
			m.mendedBy = m.c.Now() + mendWithin
			fallthrough
		case op == fake.Delete && under(m.undeletable):
			m.life.wasRefused = true
			return syscall.EIO
		case op == fake.Look && under(m.unreadable) && m.c.chance(0.5):
			m.life.wasRefused = true
			return syscall.EMFILE
		}
	}
	if op == fake.Read && m.writeOnly != "" && strings.HasPrefix(path, m.writeOnly) {
		return m.readError
	}
	if m.refusing == "" || op != fake.Read && op != fake.Look || !strings.HasPrefix(path, m.refusing) {
		return nil
	}
	if m.life == nil || m.life.node != nil && strings.HasPrefix(path, dataDir+"/replicas/log") { // a running node rightly panics
		return nil
	}
	if m.passing--; m.passing >= 0 {
		return nil
	}
	m.refusing = ""
	m.c.note("node %d is refused a %s of %s", m.id, op, path)
	if op == fake.Read {
		return syscall.EIO
	}
	return pick(m.c, syscall.EMFILE, syscall.EACCES)
}

// refuseAtStart starts a node on a sound disk that refuses it one operation. If the node exits for that, it is started again.
func (m *machine) refuseAtStart(under string, after int) {
	m.refusing, m.passing = under, after
	m.start()
}

func (m *machine) ready() bool { return m.life != nil && m.life.node != nil && m.life.node.Ready() }

func (m *machine) start() {
	if m.life != nil {
		return
	}
	c := m.c
	c.note("start node %d", m.id)
	ctx, stop := context.WithCancel(context.Background())
	l := &life{host: &host{Process: c.NewProcess(), c: c, id: m.id}, stop: stop, opened: make(chan struct{}), handlers: map[string]func(*call) error{}}
	l.Skew, l.numbers, l.forgotten = c.leapt+m.skew, map[*hosted.Shard]int{}, map[*hosted.Shard]uint64{}
	m.life, m.off, l.Expects = l, false, l.exitsForItsLog
	cfg := node.Config{
		Settings: node.Settings{Dir: dataDir, StationRate: 5000, Retention: c.keepHistory, KeptBytes: c.keptRoom(), DeadAfter: c.deadAfter, KeepVote: c.keepVote, Pulse: c.pulse},
		ID:       m.id, Cores: 2, FeedSegmentBlocks: feedSegmentBlocks, RecentBytes: c.recentBytes, LogSizedFor: c.logSizedFor, Sweeping: c.sweeping, Limits: c.limits,
		WaitingBytes: c.waitingBytes, WithoutModels: !c.predictable, Inspect: func(in hosted.Inspection) {
			l.entrySizes = append(l.entrySizes, len(in.Entry))
			l.workOn(in)
			l.inspect(in)
		},
		Memory: machineMemory, MemoryUsed: func() uint64 { return m.memoryUsed },
		StorageKeys: m.storageKeys, Supply: l.supply,
		FS: m.disk.Mount(l), Process: l, Network: l, Marks: l, Logger: slog.New(lifeLog{life: l}),
	}
	if c.coresFill {
		cfg.CPUTime = func() time.Duration { return time.Duration(cfg.Cores) * min(c.Now()-c.fullFrom, c.fullFor) }
	}
	if c.hiddenSlowness {
		cfg.CPUTime = func() time.Duration { return time.Duration(cfg.Cores) * l.Worked() }
		cfg.Supply = func(bool) fitness.Supply { return fitness.Supply{Cores: float64(cfg.Cores), Clock: 1} }
	}
	l.Go(func() {
		err := l.run(ctx, cfg)
		if l.gone {
			return
		}
		if vfs.Refused(err) && (m.refusing == "" && m.passing < 0 || l.wasRefused) {
			m.undeletable, m.unreadable = "", ""
			c.note("node %d exits: %v", m.id, err)
			c.see("node: exits, since its disk refuses it")
			l.hangUp()
			l.After(0, stop)
			defer m.start()
		} else if errors.Is(err, layout.ErrGivenUp) && c.replicas.forked {
			c.see(givenUpExits)
			l.After(0, stop)
			defer m.startEmpty()
		} else if ctx.Err() == nil {
			c.fail("node %d ended by itself: %v", m.id, err)
		}
		l.gone, m.life = true, nil
		m.disk.Kill()
	})
}

// exitsForItsLog restarts a node that has panicked, as it should, because its log could not delete a file that had found no room.
func (l *life) exitsForItsLog(cause any) bool {
	err, _ := cause.(error)
	if !l.wasRefused || !errors.Is(err, syscall.EIO) || !errors.Is(err, syscall.ENOSPC) {
		return false
	}
	if m := l.c.machine(l.id); !l.gone {
		l.c.see(logFailed)
		m.undeletable = ""
		m.kill()
		m.start()
	}
	return true
}

const logFailed = "node: exits, since its log meets an I/O error"

func (l *life) run(ctx context.Context, cfg node.Config) error {
	n, err := node.Join(ctx, cfg)
	if err != nil {
		return err
	}
	l.listening = true
	if err := n.Open(); err != nil {
		l.hangUp()
		close(l.opened)
		return err
	}
	n.Register(l)
	l.node = n
	close(l.opened)
	return n.Run(ctx, func(serving context.Context) {
		loop.Sleep(serving, l, loop.Forever)
		l.hangUp()
	}, l.readKept)
}

func (l *life) hangUp() {
	l.listening = false
	l.closeAll()
}

// kill ends the process. It runs on to its end, cut off from its disk and the network.
func (m *machine) kill() {
	if l := m.life; l != nil {
		m.c.note("kill node %d", m.id)
		m.c.see("node: crashes")
		l.hangUp()
		l.gone, m.life = true, nil
		m.disk.Kill()
		l.After(0, l.stop)
	}
}

// unplug is a loss of power, of which the others hear nothing.
func (m *machine) unplug() {
	m.c.note("cut the power of node %d", m.id)
	if m.life != nil {
		m.life.unplugged = true
	}
	m.kill()
	m.off = true
	clear(m.marks)
	m.disk.Crash()
}

// usage adds up the sizes of its files by folder. It cannot wait, so it ends the disk's delays.
func (m *machine) usage(p loop.Process) map[string]int64 {
	m.disk.Delay = nil
	files, sizes := m.disk.Mount(p), map[string]int64{}
	for _, name := range m.disk.Files(dataDir) {
		if info, err := files.Stat(name); err == nil {
			sizes[path.Dir(name)+"/*"+path.Ext(name)] += info.Size >> 10
		}
	}
	return sizes
}

// restore gives a node that is down an old disk, or an empty one.
func (m *machine) restore(image fake.Image) {
	m.c.note("restore the disk of node %d", m.id)
	m.spoilt = true
	m.disk.Restore(image)
}

// rot corrupts some file in a folder.
func (m *machine) rot(dir string) {
	m.spoilt, m.c.replicas.harmed = true, true
	m.c.note("rot in %s", m.disk.Rot(dir))
}

// move takes a node to a new machine, with a copy of its disk. The old machine stays up.
func (m *machine) move() {
	m.kill()
	m.c.note("move node %d to a new machine", m.id)
	m.c.see("node: moves")
	m.former, m.marks = append(m.former, formerMachine{m.marks, m.disk.Copy()}), map[uint32][]byte{}
}

// moveBack takes a node to the machine that it left last, and so to the marks that it left there.
func (m *machine) moveBack(toItsOldDisk bool) {
	m.kill()
	m.c.note("move node %d back", m.id)
	m.c.see("node: moves back")
	last := len(m.former) - 1
	back := m.former[last]
	m.former[last], m.marks = formerMachine{m.marks, m.disk.Copy()}, back.marks
	if toItsOldDisk {
		m.restore(back.disk)
	}
}

// stepClock sets its time of day.
func (m *machine) stepClock(by time.Duration) {
	if m.skew += by; m.life != nil {
		m.life.Skew += by
	}
	m.c.worstSkew = max(m.c.worstSkew, m.skew.Abs())
}

// leap lets time pass, in which the marks that no process renews lapse.
func (m *machine) leap(d time.Duration) {
	if m.life != nil {
		m.life.Leap(d)
	}
	if d > pledges.Lasts {
		for _, former := range m.former {
			clear(former.marks)
		}
		if m.life == nil {
			clear(m.marks)
		}
	}
}

// shutDown stops the node in good order, and waits for that.
func (m *machine) shutDown() {
	if l := m.life; l != nil {
		m.c.note("stop node %d", m.id)
		l.After(0, l.stop)
		m.c.await("a node's stop", 30*time.Second, func() bool { return m.life == nil })
	}
}

// lifeLog counts a node's messages, and prints them if asked to.
type lifeLog struct {
	*life
	attrs []slog.Attr
}

func (l lifeLog) Enabled(_ context.Context, level slog.Level) bool {
	return !l.gone && (level >= slog.LevelInfo || *debugLogs)
}
func (l lifeLog) WithAttrs(attrs []slog.Attr) slog.Handler {
	return lifeLog{l.life, slices.Concat(l.attrs, attrs)}
}
func (l lifeLog) WithGroup(string) slog.Handler { return l }

func (l lifeLog) Handle(_ context.Context, r slog.Record) error {
	l.c.see("log: " + r.Message)
	l.c.noteSplitStep(r.Message)
	attrs := slices.Clone(l.attrs)
	r.Attrs(func(a slog.Attr) bool { attrs = append(attrs, a); return true })
	l.c.note("  node %d: %s %v", l.id, r.Message, attrs)
	l.checkComplaint(r.Message)
	return nil
}

func (l *life) Dial(ctx context.Context, to uint32, protocol string) (net.Conn, error) {
	history := l.node.Topology().History()
	e, err := l.connect(ctx, to, func(far *life, e *end) {
		if top := far.node.Topology(); top.History() != history {
			l.Go(func() { l.node.Meet(top.Histories) })
		} else if topology.Find(top, l.id).GetState() != api.NodeState_NODE_STATE_REMOVED {
			e.send(packet{}) // the end of the handshake
			_ = far.node.ServePeer(l.id, protocol, e)
		}
	})
	if err != nil {
		return nil, err
	}
	if _, err := e.receive(ctx); err != nil {
		_ = e.Close()
		return nil, err
	}
	return e, nil
}

func (l *life) Peer(id, _ uint32) (peerpb.PeerClient, error) {
	return peerpb.NewPeerClient(channel{l.host, id, operator}), nil
}

func (l *life) AskTopology(ctx context.Context) *api.Topology {
	ctx, cancel := l.WithTimeout(ctx, time.Second)
	defer cancel()
	top, err := peerpb.NewPeerClient(channel{l.host, l.c.anyMachine().id, operator}).GetTopology(ctx, &api.GetTopologyRequest{})
	if err != nil {
		return &api.Topology{}
	}
	return top
}

func (*life) TopologyChanged()                             {}
func (*life) Describe(*api.StatusRequest, *api.NodeStatus) {}

func (l *life) Load(group uint32) []byte { return l.c.machine(l.id).marks[group] }

func (l *life) Store(group uint32, mark []byte) {
	if !l.gone {
		l.c.machine(l.id).marks[group] = slices.Clone(mark)
	}
}
