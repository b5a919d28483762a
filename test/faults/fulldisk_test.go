//go:build faults && linux

package faults

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/audit"
)

func (n *node) resizeDisk(bytes int64) {
	n.rig.must(syscall.Mount("", n.data(), "", syscall.MS_REMOUNT, fmt.Sprintf("size=%d", bytes)))
}

// catchUpArchive reads and confirms every reading, from the first. It reads on while it
// confirms, since a commit for each batch would be slower than the load on a busy machine.
func (r *rig) catchUpArchive() {
	laggard := r.history.Reader("laggard")
	options := client.ReadOptions{Cursors: client.Cursors{}, Concurrent: true}
	for shard := range uint32(r.shards) {
		options.Cursors[shard] = 0
	}
	read := maps.Clone(options.Cursors)
	r.follow("the laggard's confirmations", func(ctx context.Context) (err error) {
		for ; err == nil; time.Sleep(100 * time.Millisecond) {
			err = r.consumer.Confirm(ctx, archive, r.snapshot(read))
		}
		return err
	})
	r.follow("the laggard", func(ctx context.Context) error {
		return r.consumer.ReadReadings(ctx, options, func(b *api.ReadingBatch) error {
			laggard.Readings(time.Now(), b)
			return r.advance(read, b.Shard, b.NextOffset)
		})
	})
}

// TestStalledConsumerFillsOneDisk lets unconfirmed readings outgrow the smallest disk.
// No verdict may be late meanwhile, and the node must come back when they are confirmed.
func TestStalledConsumerFillsOneDisk(t *testing.T) {
	t.Parallel()
	for name, toTheLastByte := range map[string]bool{"to-its-reserve": false, "to-the-last-byte": true} {
		t.Run(name, func(t *testing.T) {
			run(t, setup{diskBytes: smallDisk / 2, shards: 3, rate: 10_000, stations: 300, meters: 300_000, unwitnessed: true}, func(r *rig) {
				small, b, c := r.three()
				b.resizeDisk(4 * smallDisk)
				c.resizeDisk(4 * smallDisk)
				r.await("the small disk is full", 3*patience, func() bool { return r.alerted(small, "stop copying") })
				time.Sleep(audit.Deadline)
				var disk syscall.Statfs_t
				r.must(syscall.Statfs(small.data(), &disk))
				if disk.Bavail == 0 {
					r.Error("the node has kept no reserve")
				}
				if toTheLastByte {
					defer small.fillDisk()()
				}
				r.await("the node has stopped copying", patience, func() bool { return !small.in(r.status()).GetReady() })
				time.Sleep(audit.Deadline * 3 / 2)
				r.awaitService(audit.Deadline)
				r.catchUpArchive()
				r.awaitReady(r.nodes...)
				r.awaitService(audit.Deadline)
			})
		})
	}
}

// TestSmallDiskIsSentOnlyWhatItKeeps rebuilds a node on a disk that its peers' history would not fit.
func TestSmallDiskIsSentOnlyWhatItKeeps(t *testing.T) {
	run(t, setup{diskBytes: 16 * smallDisk, shards: 6, rate: 10_000, stations: 300, meters: 300_000, unwitnessed: true}, func(r *rig) {
		small := r.shuffled()[0]
		small.stop()
		r.catchUpArchive()
		small.wipeDisk()
		small.resizeDisk(smallDisk / 2)
		time.Sleep(4 * audit.Deadline)
		small.start()
		r.awaitReady(r.nodes...)
		if log, err := os.ReadFile(small.process.Log); err != nil || bytes.Contains(log, []byte(syscall.ENOSPC.Error())) {
			r.Errorf("the node ran out of room, or its log cannot be read: %v", err)
		}
		r.awaitService(audit.Deadline)
	})
}

// TestFeedsBlockOnOneNode makes a node's feeds unwritable while its log goes on. Its replicas
// then block in the middle of an entry, and consumers must move before any verdict is late.
func TestFeedsBlockOnOneNode(t *testing.T) {
	run(t, setup{shards: 3, rate: 10_000, stations: 300, meters: 300_000, unwitnessed: true}, func(r *rig) {
		n := r.shuffled()[0]
		feeds := n.data() + "/feeds"
		r.await("the feeds have files", patience, func() bool { return syscall.Access(feeds, 0) == nil })
		r.must(syscall.Mount(feeds, feeds, "", syscall.MS_BIND, ""))
		r.must(syscall.Mount("", feeds, "", syscall.MS_BIND|syscall.MS_REMOUNT|syscall.MS_RDONLY, ""))
		r.await("the node says that it is not ready", patience, func() bool { return !n.in(r.status()).GetReady() })
		time.Sleep(audit.Deadline * 3 / 2)
		r.awaitService(audit.Deadline)
		r.must(syscall.Unmount(feeds, syscall.MNT_DETACH))
		r.awaitReady(r.nodes...)
	})
}
