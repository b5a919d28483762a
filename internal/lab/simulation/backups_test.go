package simulation

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/node/hosted"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

const backupRestored = "operator: restores a shard's backup"

// backUp has each leader export its shards, over a link that stalls once. Every export that succeeds must restore.
// It goes round the gRPC service, since a whole simulated shard would fit in that one's buffer, and so never wait for the link.
func (c *cluster) backUp(stall time.Duration) {
	c.note("a backup begins")
	for _, m := range c.machines {
		l := m.life
		if l == nil {
			continue
		}
		for _, s := range l.shards {
			l.Go(func() {
				link := &slowLink{life: l, stall: stall}
				if !s.Exportable() {
					return
				}
				ctx, cancel := l.WithTimeout(c.ctx, patience/2)
				defer cancel()
				whole, err := s.Export(ctx, bufio.NewWriterSize(link, 256), func() {})
				if err != nil || l.gone {
					return
				}
				if !whole && !c.replicas.harmed {
					c.fail("lost: a backup of shard %d has holes, and no disk has", l.numbers[s])
				}
				c.restoreShard(l, l.numbers[s], &link.sent)
			})
		}
	}
}

type slowLink struct {
	*life
	stall time.Duration
	sent  bytes.Buffer
}

// Write ends its stall if that has half filled the disk. The service would have ended the export long before.
func (k *slowLink) Write(p []byte) (int, error) {
	const look = 250 * ms
	disk := k.c.machine(k.id).disk
	for most := disk.Used() + k.c.diskBytes/2; k.stall > 0 && (k.c.backupsFillDisks || disk.Used() < most) && loop.Sleep(k.c.ctx, k.life, min(k.stall, look)); {
		k.stall -= look
	}
	k.stall = 0
	return k.sent.Write(p)
}

// restoreShard does what the command does for a shard's first two replicas, on disks of their own.
func (c *cluster) restoreShard(l *life, number int, export io.Reader) {
	config := hosted.Config{ID: l.id, Dir: dataDir, FS: fake.New(0).Mount(l), Process: l, Limits: c.limits, Logger: slog.New(slog.DiscardHandler)}
	restorer, err := hosted.NewRestorer(config, c.topology(), c.machine(l.id).storageKeys()...)
	c.check(err)
	restored, err := restorer.Receive(number, export)
	if err != nil {
		c.fail("lost: a backup of shard %d does not restore: %v", number, err)
	}
	c.check(restored.State().Check())
	config.FS = fake.New(0).Mount(l)
	second, err := hosted.NewRestorer(config, c.topology(), c.machine(l.id).storageKeys()...)
	c.check(err)
	var files bytes.Buffer
	c.check(restored.SendFiles(&files))
	copied, err := second.Copy(restored, &files)
	c.check(err)
	copied.Close()
	restored.Close()
	c.check(errors.Join(second.Close(), restorer.Close()))
	c.see(backupRestored)
}

// keepFrames has a meter send so many before it is imported.
func (c *cluster) keepFrames(count int) *cohort {
	k := c.newCohort(6)
	s := c.beginSession(k.residents[0].eui, c.newSession(), k.readingLen, 0)
	k.residents[0].session = s
	for k.frames = count; k.frames > 0; {
		k.sendOne(s, false, time.Second)
	}
	c.wait(6 * time.Second)
	return k
}

// The frames are delivered after the backup's moment, so it has them only as frames that wait.
func TestASlowBackupHasTheFramesWhoseKeysComeMeanwhile(t *testing.T) {
	scenario(t, 50, func(s *shape) {
		threeNodes(s)
		s.fleetSize, s.damaged, s.limits.StretchFrames, s.logSizedFor = 300, 0, 16, 128<<10
	}, func(c *cluster) {
		k := c.keepFrames(1500)
		c.backUp(20 * time.Second)
		c.do("their keys", func() { k.importRightly(k.residents) })
		c.await("the backup", patience, func() bool { return c.seen[backupRestored] > 0 })
	})
}

func TestASlowBackupDropsNoVoter(t *testing.T) {
	scenario(t, 50, func(s *shape) { s.nodes, s.shards = 3, 8 }, func(c *cluster) {
		c.backUp(20 * time.Second)
		c.addNode()
		c.watchVoters(5 * time.Second)
		c.addNode()
		c.drainNode(c.machine(1))
		c.watchVoters(20 * time.Second)
	})
}

// trickle is a backup's stream, just fast enough not to count as stalled.
type trickle struct {
	backuppb.Backup_ExportServer
	life *life
	ctx  context.Context
}

func (s trickle) Context() context.Context { return s.ctx }

func (s trickle) Send(*backuppb.Chunk) error {
	loop.Sleep(s.ctx, s.life, 25*time.Second)
	return s.ctx.Err()
}

func TestABackupEndsBeforeTheLogOutgrowsItsShare(t *testing.T) {
	scenario(t, 50, fillsFiles(3), func(c *cluster) {
		m := c.leader()
		l := m.life
		c.archive.stalled = true
		c.await("several chunks of readings", patience, func() bool { return l.shards[0].Readings.End() > 6000 })
		ctx, cancel := context.WithCancel(c.ctx)
		var err error
		l.Go(func() {
			defer cancel()
			err = l.node.Backup().Export(&backuppb.ExportRequest{}, trickle{life: l, ctx: ctx})
		})
		c.await("the end of the export", 20*time.Second, func() bool { return ctx.Err() != nil })
		if status.Code(err) != codes.ResourceExhausted {
			c.fail("the export ended with %v", err)
		}
		c.await("the shard to be free for a checkpoint", 2*time.Second, func() bool { return !l.shards[0].Replica.Busy() })
	})
}

// The service ends such a backup sooner. Here the node is left with a long log and hardly any room for a checkpoint.
func TestANodeRecoversFromABackupThatHasFilledItsDisk(t *testing.T) {
	const full = "The disk is full"
	scenario(t, 100, func(s *shape) {
		threeNodes(s)
		s.rate, s.diskBytes, s.logSizedFor, s.backupsFillDisks = 600, 24<<20, 256<<10, true
	}, func(c *cluster) {
		m := c.leader()
		c.await("a shard that can be exported", patience, m.life.shards[0].Exportable)
		c.backUp(time.Hour)
		for end := c.Now() + 2*time.Minute; !c.alerts(m, full); c.wait(time.Second) {
			if c.Now() > end {
				c.fail("the disk has not filled")
			}
		}
		c.backupsFillDisks, c.rate = false, 30
		c.await("room", patience, func() bool { return c.statusOf(m) != nil && !c.alerts(m, full) })
	})
}
