package replica_test

import (
	"context"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/simulation/virtual"
	"fernmoor.example/reweave/internal/loop"
	"fernmoor.example/reweave/internal/replica"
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
		err := replica.Bootstrap(cfg, map[replica.GroupID][]replica.NodeID{0: {1}})
		if err == nil {
			host, err = replica.Open(cfg)
		}
		if err != nil {
			t.Error(err)
			return
		}
		host.Shed(true)
		g := host.Start(0, func(*replica.Group) replica.Machine { return m })
		loop.Every(context.Background(), process, 200*time.Millisecond, func() { g.Do(func() { g.Propose(make([]byte, entry)) }) })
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
