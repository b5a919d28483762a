package replica_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/lab/simulation/virtual"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/store/seal"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

// laborious is a machine that takes a quarter of a second to apply a megabyte.
type laborious struct {
	recorder
	process loop.Process
}

func (m *laborious) Apply(data []byte) {
	loop.Sleep(context.Background(), m.process, time.Duration(len(data))*250*time.Nanosecond)
	m.recorder.Apply(data)
}

// The disk has room for twice the log that can be replayed in time, and its node has given up leading for it.
func TestASlowDiskPutsOffCheckpointsOnlyWhileItsLogReplaysInTime(t *testing.T) {
	const disk, entry, inTime = 256 << 20, 256 << 10, 40 << 20
	world, device, slow := virtual.NewWorld(1), fake.New(1), false
	device.Capacity = disk
	device.Delay = func(op fake.Op, _ int) time.Duration {
		if op == fake.Sync && slow {
			return 900 * time.Millisecond
		}
		return 0
	}
	process := world.NewProcess()
	m := &laborious{process: process}
	var host *replica.Host
	process.Go(func() {
		cfg := replica.Config{ID: 1, Dir: "/data", FS: device.Mount(process), Process: process, Transport: link{}}
		if host = openAlone(t, cfg); host != nil {
			host.Shed(true)
			m.proposeEvery(host, 200*time.Millisecond, entry)
		}
	})
	world.Run(time.Minute, func() bool { return len(m.all()) >= 8 })
	slow = true
	world.Run(5*time.Second, func() bool { return false })
	made, from := host.Health().Checkpoints, len(m.all())
	if !world.Run(5*time.Minute, func() bool { return host.Health().Checkpoints > made }) {
		t.Fatal("no checkpoint was made")
	}
	if logged := (len(m.all()) - from) * entry; logged > inTime || logged < inTime/2 {
		t.Errorf("the checkpoint came after %d MB", logged>>20)
	}
}

// The group that is due for the new key goes first, though the other needs more of the log.
func TestANewKeyPutsOffNoCheckpointThatTheLogNeeds(t *testing.T) {
	const disk, entry, inTime = 256 << 20, 256 << 10, 40 << 20
	world, device, slow := virtual.NewWorld(1), fake.New(1), false
	device.Capacity = disk
	device.Delay = func(op fake.Op, _ int) time.Duration {
		if op == fake.Sync && slow {
			return 900 * time.Millisecond
		}
		return 0
	}
	process, keys := world.NewProcess(), seal.NewKeyring([]seal.Key{{1}}, world.Uint64)
	m := &laborious{process: process}
	var host *replica.Host
	process.Go(func() {
		cfg := replica.Config{ID: 1, Dir: "/data", FS: device.Mount(process), Process: process, Transport: link{}, Keys: keys}
		err := replica.Bootstrap(cfg, map[replica.GroupID][]replica.NodeID{0: {1}, 1: {1}})
		if err == nil {
			host, err = replica.Open(cfg)
		}
		if err != nil {
			t.Error(err)
			return
		}
		host.Shed(true)
		host.Start(1, func(*replica.Group) replica.Machine { return new(recorder) })
		m.proposeEvery(host, 200*time.Millisecond, entry)
	})
	if !world.Run(5*time.Minute, func() bool { return host != nil && host.Health().Checkpoints == 1 }) {
		t.Fatal("no first checkpoint was made")
	}
	slow = true
	world.Run(5*time.Second, func() bool { return false })
	keys.Use([]seal.Key{{2}, {1}})
	world.Run(5*time.Minute, func() bool { return host.Health().Checkpoints > 1 })
	if logged := len(m.all()) * entry; logged > inTime {
		t.Errorf("the second checkpoint came after %d MB", logged>>20)
	}
}

// For the disk's sake alone, the log would be half the size of the state.
func TestALargeStateKeepsNoMoreLogThanReplaysInTime(t *testing.T) {
	const state, entry, least = 2 << 30, 1 << 20, 128 << 20
	world, device := virtual.NewWorld(1), fake.New(1)
	device.Capacity = 16 << 30
	process := world.NewProcess()
	m := &laborious{process: process}
	var host *replica.Host
	process.Go(func() {
		cfg := replica.Config{ID: 1, Dir: "/data", FS: device.Mount(process), Process: process, Transport: link{}, SideBytes: func() int64 { return state }}
		if host = openAlone(t, cfg); host != nil {
			m.proposeEvery(host, 300*time.Millisecond, entry)
		}
	})
	world.Run(time.Hour, func() bool { return len(m.all())*entry > least*9/8 || t.Failed() })
	if host.Health().Checkpoints == 0 {
		t.Errorf("no checkpoint was made in %d MB", len(m.all())*entry>>20)
	}
}

// openAlone begins a group of one, or returns nil.
func openAlone(t *testing.T, cfg replica.Config) *replica.Host {
	err := replica.Bootstrap(cfg, map[replica.GroupID][]replica.NodeID{0: {1}})
	host, openErr := replica.Open(cfg)
	if err := errors.Join(err, openErr); err != nil {
		t.Error(err)
		return nil
	}
	return host
}

func (m *laborious) proposeEvery(host *replica.Host, interval time.Duration, bytes int) {
	g := host.Start(0, func(*replica.Group) replica.Machine { return m })
	loop.Every(context.Background(), m.process, interval, func() { g.Do(func() { g.Propose(make([]byte, bytes)) }) })
}

// Each group has 2 s of work to replay, and there is one core for it.
func TestTheGroupThatANodeShouldLeadIsReplayedFirst(t *testing.T) {
	const groups, entries, entry = 3, 32, 256 << 10 // too little for a checkpoint
	world, device := virtual.NewWorld(1), fake.New(1)
	device.Capacity = 4 << 30
	process := world.NewProcess()
	var first, others []*replica.Group
	process.Go(func() {
		cfg := replica.Config{ID: 1, Dir: "/data", FS: device.Mount(process), Process: process, Transport: link{}, Cores: 1}
		err := replica.Bootstrap(cfg, map[replica.GroupID][]replica.NodeID{0: {1}, 1: {1}, 2: {1}})
		host, openErr := replica.Open(cfg)
		if err := errors.Join(err, openErr); err != nil {
			t.Error(err)
			return
		}
		for id := range replica.GroupID(groups) {
			m := new(recorder)
			for g := host.Start(id, m.machine); len(m.all()) < entries; loop.Sleep(context.Background(), process, 10*time.Millisecond) {
				g.Do(func() { g.Propose(make([]byte, entry)) })
			}
		}
		err = host.Close()
		host, openErr = replica.Open(cfg)
		if err := errors.Join(err, openErr); err != nil {
			t.Error(err)
			return
		}
		for id := range replica.GroupID(groups) {
			g := host.Start(id, func(*replica.Group) replica.Machine { return &laborious{process: process} })
			if id == groups-1 {
				g.Place(ofThree([]replica.NodeID{1}), 1)
				first = append(first, g)
			} else {
				g.Place(ofThree([]replica.NodeID{1}), 2)
				others = append(others, g)
			}
		}
	})
	leads := func(g *replica.Group) bool { return g.Status().Leading }
	if !world.Run(time.Minute, func() bool { return slices.ContainsFunc(first, leads) }) || slices.ContainsFunc(others, leads) {
		t.Fatal("the last group did not lead first")
	}
	for _, g := range others {
		if s := g.Status(); s.Applied > entries/4 || !strings.Contains(s.Waiting, "replaying") {
			t.Errorf("another has applied %d entries meanwhile, and says %q", s.Applied, s.Waiting)
		}
	}
	if !world.Run(time.Minute, func() bool { return leads(others[0]) && leads(others[1]) }) {
		t.Error("the others never finished")
	}
}

// A shard's verdicts wait for it if another node is down.
func TestAStartWaitsForOneSyncOfASlowDisk(t *testing.T) {
	world, device := virtual.NewWorld(1), fake.New(1)
	process := world.NewProcess()
	var done bool
	process.Go(func() {
		defer func() { done = true }()
		cfg := replica.Config{ID: 1, Dir: "/data", FS: device.Mount(process), Process: process, Transport: link{}}
		err := replica.Bootstrap(cfg, map[replica.GroupID][]replica.NodeID{0: {1}})
		began, syncs := process.Now(), 0
		device.Delay = func(op fake.Op, _ int) time.Duration {
			if op != fake.Sync {
				return 0
			}
			syncs++
			return time.Second
		}
		host, openErr := replica.Open(cfg)
		if err := errors.Join(err, openErr); err != nil {
			t.Error(err)
			return
		}
		const owed = 5 // the last segment, and four directories
		if took := process.Now() - began; took >= 2*time.Second || syncs < owed {
			t.Errorf("it made %d syncs in %v", syncs, took)
		}
		if err := host.Close(); err != nil {
			t.Error(err)
		}
	})
	if !world.Run(time.Minute, func() bool { return done }) {
		t.Error("the host does not start, or does not stop")
	}
}
