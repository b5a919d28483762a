package replica_test

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/simulation/virtual"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

// gated is a machine that writes its own files as it applies.
type gated struct {
	recorder
	host    *replica.Host
	group   *replica.Group
	applied bool
}

func (m *gated) Lead() { m.group.Do(func() { m.group.Propose([]byte{1}) }) }

func (m *gated) Apply([]byte) {
	m.host.Gate().Enter()
	m.host.Gate().Leave()
	m.applied = true
}

// After a change of leader a slow disk serves only the log for 8 s. A group that waits for it meanwhile cannot even vote.
func TestAGroupDoesNotWaitForWritesThatAreHeldForItsSake(t *testing.T) {
	world, disk, m := virtual.NewWorld(1), fake.New(1), &gated{}
	disk.Capacity = 64 << 20
	disk.Delay = func(op fake.Op, _ int) time.Duration {
		if op == fake.Sync && m.host != nil {
			return 400 * time.Millisecond
		}
		return 0
	}
	process := world.NewProcess()
	process.Go(func() {
		cfg := replica.Config{ID: 1, Dir: "/data", FS: disk.Mount(process), Process: process, Transport: link{}}
		err := replica.Bootstrap(cfg, map[replica.GroupID][]replica.NodeID{0: {1}})
		if err == nil {
			m.host, err = replica.Open(cfg)
		}
		if err != nil {
			t.Error(err)
			return
		}
		m.host.Shed(true)
		m.host.Start(0, func(g *replica.Group) replica.Machine { m.group = g; return m })
	})
	if !world.Run(6*time.Second, func() bool { return m.applied }) {
		t.Error("the entry was not applied")
	}
}
