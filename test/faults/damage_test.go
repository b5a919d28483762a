//go:build faults && linux

package faults

import (
	"context"
	"sync"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/audit"
)

// TestRandomFileDamage kills one node or all, again and again, and each time damages one file of one.
func TestRandomFileDamage(t *testing.T) {
	run(t, checkpointing, func(r *rig) {
		damages := []func(*rig, []byte) []byte{flipBit, zeroPage, cutShort, deleteFile}
		for range 16 {
			down := r.shuffled()
			strike := func() {
				r.kill(down...)
				folder := []string{"replicas/log", "replicas/checkpoints", "tables", "feeds"}[r.rand.IntN(4)]
				down[0].damageFolder(folder, 0, damages[r.rand.IntN(len(damages))])
				for _, n := range down {
					n.start()
				}
				r.awaitReady(r.nodes...)
			}
			if r.rand.IntN(4) == 0 {
				r.withoutMajority(strike)
			} else {
				down = down[:1]
				strike()
			}
			r.checkFeedsOn(down[0])
			time.Sleep(time.Duration(r.rand.IntN(1500)) * time.Millisecond)
		}
		r.awaitService(audit.Deadline)
	})
}

// TestTwoDamagedFeedsBesideADeadNode leaves the only whole copy on the node that is
// away. The others must go on serving, erase nothing, and be mended when it returns.
func TestTwoDamagedFeedsBesideADeadNode(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*rig, []byte) []byte{"bits-flipped": flipBit, "files-cut": cutShort, "files-deleted": deleteFile} {
		t.Run(name, func(t *testing.T) {
			s := checkpointing
			s.unwitnessed = true
			besideAnAbsentNode(t, s, func(r *rig, awaitAbsence func(*node)) {
				a, b, whole := r.three()
				for _, n := range []*node{a, b} {
					n.pause()
					n.damageFolder("feeds", 1, damage)
					n.resume()
				}
				r.awaitReady(r.nodes...)
				r.kill(whole)
				awaitAbsence(whole)
				r.readOldReadingsOn(a)
				r.withoutMajority(func() {
					r.kill(b)
					b.start()
					r.awaitService(audit.Deadline)
				})
				time.Sleep(audit.Lag)
				r.awaitService(audit.Deadline)
				whole.start()
				r.awaitReady(r.nodes...)
				for _, n := range r.nodes {
					r.checkFeedsOn(n)
					r.await("the alert clears", patience, func() bool { return !r.alerted(n, "corrupt") })
				}
			})
		})
	}
}

// readOldReadingsOn has a node meet whatever damage its reading feeds hold. What it gives is audited.
func (r *rig) readOldReadingsOn(n *node) {
	ctx, cancel := context.WithTimeout(r.ctx, audit.Lag)
	defer cancel()
	feed := api.NewFeedClient(n.dial(consumerIdentity))
	var reads sync.WaitGroup
	for shard := range uint32(r.shards) {
		reads.Go(func() { // it ends with the time
			_ = readFromNode(ctx, feed.ReadReadings, shard, oldest, r.history.Reader("old").Readings, func(uint64) bool { return false })
		})
	}
	reads.Wait()
}
