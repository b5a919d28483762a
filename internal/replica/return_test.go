package replica_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/lab/simulation/virtual"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

// memory is the pledges of a machine that stays up.
type memory struct{ sync.Map }

func (m *memory) Store(group uint32, pledge []byte) { m.Map.Store(group, slices.Clone(pledge)) }

func (m *memory) Load(group uint32) []byte {
	stored, _ := m.Map.Load(group)
	pledge, _ := stored.([]byte)
	return pledge
}

// newUsualCluster has three nodes with pledges and the default settings.
func newUsualCluster(t *testing.T, groups int) *cluster {
	t.Parallel()
	c := newCluster(t, groups, smallDisk, 1, 2, 3)
	c.stop(1, 2, 3)
	var machines [4]memory
	c.adjust = func(cfg *replica.Config) {
		cfg.Pledges, cfg.KeepVote = &machines[cfg.ID], 0
	}
	c.start(1, 2, 3)
	c.check(1, 2, 3)
	return c
}

func TestGroupCommitsBeforeAReturningNodeHasItsSnapshot(t *testing.T) {
	c := newUsualCluster(t, 2)
	c.stop(3)
	c.outgrowLog()
	time.Sleep(5 * timing.Heartbeat) // so small a disk cannot keep all that came after the last one
	c.noStreams.Store(true)
	c.stop(2)
	for range 2 {
		c.start(3)
		c.write(10, 100)
		c.awaitStatus("has a gap", func(s replica.Status) bool { return s.Gap && !s.Current }, 3)
		c.stop(3)
	}

	// The beginning of the log is now only on node 2, and its end only on node 3.
	c.stop(1)
	c.start(2, 3)
	c.write(10, 100)
	c.noStreams.Store(false)
	c.check(2, 3)
}

func TestGroupCommitsBeforeANodeHasLoadedItsCheckpoint(t *testing.T) {
	for name, failure := range map[string]error{"sound": nil, "damaged": errors.New("damage")} {
		t.Run(name, func(t *testing.T) {
			c := newUsualCluster(t, 1)
			c.outgrowLog()
			c.check(1, 2, 3)
			c.stop(3)
			loading := make(chan struct{})
			finish := sync.OnceFunc(func() { close(loading) })
			defer finish()
			c.beforeLoad = func() error { <-loading; return failure }
			c.stop(2)
			c.start(3)
			c.write(10, 100)
			if s := c.nodes[3].groups[0].Status(); s.Current || len(c.nodes[3].recorders[0].all()) > 0 {
				t.Errorf("it has applied entries, or says %q", s.Waiting)
			}
			c.beforeLoad = nil
			c.start(2)
			finish()
			c.check(1, 2, 3)
		})
	}
}

// The second group's own pledge shows nothing amiss, since that group has been idle.
func TestNoGroupOfARestoredDiskCountsAsCurrent(t *testing.T) {
	c := newUsualCluster(t, 2)
	c.stop(1) // so that the entry needs node 3's answer. One that it had only applied would be in no pledge.
	c.write(1, 100)
	c.check(2, 3)
	restore := c.backUp(3)
	c.await("the first group takes an entry", func() bool { return c.tryWrite(0, 1, 100) })
	c.await("node 3 has it", func() bool { return slices.Contains(c.nodes[3].recorders[0].all(), c.next) })
	c.stop(3)
	restore()
	c.start(3)
	c.awaitStatus("waits", waitsFor("node 3 restarted"), 3)
	c.start(1)
	c.check(1, 2, 3)
}

// stuck is a machine whose own files get no time on the disk, while it is told so.
type stuck struct {
	recorder
	backlogged *bool
}

func (m *stuck) Backlogged() bool { return *m.backlogged }

func TestSlowDiskTakesNoMoreLogThanAStartCanRead(t *testing.T) {
	const disk, entry = 64 << 20, 64 << 10
	world, c, slow := virtual.NewWorld(1), &cluster{nodes: map[replica.NodeID]*node{}}, false
	c.noStreams.Store(true)
	process := world.NewProcess()
	for id := range replica.NodeID(3) {
		device := fake.New(1)
		device.Capacity = disk
		m := &stuck{backlogged: new(bool)}
		if id++; id == 3 {
			m.backlogged = &slow
			device.Delay = func(op fake.Op, _ int) time.Duration {
				if op == fake.Sync && slow {
					return 300 * time.Millisecond
				}
				return 0
			}
		}
		process.Go(func() {
			cfg := replica.Config{
				ID: id, Dir: "/data", FS: device.Mount(process), Process: process, Transport: link{c, id},
				Logger: slog.New(slog.DiscardHandler),
			}
			err := replica.Bootstrap(cfg, map[replica.GroupID][]replica.NodeID{0: {1, 2, 3}})
			host, openErr := replica.Open(cfg)
			if err := errors.Join(err, openErr); err != nil {
				t.Error(err)
				return
			}
			host.Shed(id == 3)
			g := host.Start(0, func(*replica.Group) replica.Machine { return m })
			c.nodes[id] = &node{Host: host, groups: []*replica.Group{g}}
			loop.Every(context.Background(), process, 100*time.Millisecond, func() { g.Do(func() { g.Propose(make([]byte, entry)) }) })
		})
	}
	never := func() bool { return false }
	world.Run(5*time.Second, never)
	slow = true
	world.Run(90*time.Second, never) // in which the others log nearly a diskful
	if log, s := c.nodes[3].Health().LogBytes, c.nodes[3].groups[0].Status(); log > disk/2 || !waitsFor("slow disk")(s) {
		t.Errorf("the log has %d MB, and the replica says %q", log>>20, s.Waiting)
	}
	before := c.nodes[1].groups[0].Status().Commit
	c.isolate(2)
	if !world.Run(4*time.Second, func() bool { return c.nodes[1].groups[0].Status().Commit > before+10 }) {
		t.Error("the group does not commit without node 2")
	}
}
