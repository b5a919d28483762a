//go:build faults && linux

package faults

import (
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/ops/provision"
)

// TestBadDisk spoils each node's disk in turn, so that by the end every reading
// has lived through a rebuild of all its copies.
func TestBadDisk(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(n *node, backup string){
		"wiped":         func(n *node, _ string) { n.wipeDisk() },
		"restored":      (*node).restoreDisk,
		"bits-flipped":  func(n *node, _ string) { n.damageDisk(0.3, flipBit) },
		"pages-zeroed":  func(n *node, _ string) { n.damageDisk(0.3, zeroPage) },
		"files-cut":     func(n *node, _ string) { n.damageDisk(0.3, cutShort) },
		"files-deleted": func(n *node, _ string) { n.damageDisk(0.3, deleteFile) },
		"all-damaged":   func(n *node, _ string) { n.damageDisk(1, flipBit) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, checkpointing, func(r *rig) {
				backups := map[*node]string{}
				for _, n := range r.nodes {
					backups[n] = n.copyDisk()
					r.awaitReady(r.nodes...)
				}
				for i, n := range r.shuffled() {
					time.Sleep(2 * time.Second)
					if i == 1 {
						n.stop() // a disk that was closed in good order may be bad too
					} else {
						r.kill(n)
					}
					spoil(n, backups[n])
					n.start()
					r.awaitReady(r.nodes...)
					r.checkFeedsOn(n)
				}
				r.awaitService(audit.Deadline)
			})
		})
	}
}

// TestDiskRotsWhileRunning flips a bit in every file of a node that is not
// restarted. It must not serve the damage, nor pass it on to a node it rebuilds.
func TestDiskRotsWhileRunning(t *testing.T) {
	run(t, checkpointing, func(r *rig) {
		rotten, wiped, _ := r.three()
		rotten.pause()
		rotten.damageDisk(1, flipBit)
		rotten.resume()
		r.checkFeedsOn(rotten)
		r.awaitReady(r.nodes...)
		rolledBack.begin(wiped)
		rolledBack.end(wiped)
		r.awaitReady(r.nodes...)
		r.awaitService(audit.Deadline)
	})
}

// TestRottenLeaderRebuildsPeer has nobody read the damage before it is needed.
func TestRottenLeaderRebuildsPeer(t *testing.T) {
	run(t, checkpointing, func(r *rig) {
		rotten, wiped, _ := r.three()
		rotten.pause()
		rotten.damageDisk(1, flipBit)
		rotten.resume()
		r.await("the damaged node leads shards", patience, func() bool { return rotten.leads() > 0 })
		r.withoutMajority(func() { // two of the three copies are bad
			rolledBack.begin(wiped)
			rolledBack.end(wiped)
			r.awaitReady(r.nodes...)
		})
		r.awaitService(audit.Deadline)
	})
}

// requireWaitFor checks that every group waits, and that the status names the
// node that it needs.
func (r *rig) requireWaitFor(needed *node) {
	r.Helper()
	r.requireNoAcks(8 * time.Second)
	waiting := provision.WaitingGroups(r.status())
	for group := range uint32(r.shards + 1) {
		if !strings.Contains(waiting[group], strconv.Itoa(int(needed.id))) {
			r.Errorf("group %d should wait for node %d, and says %q", group, needed.id, waiting[group])
		}
	}
}

// TestWaitsEndByThemselves takes the two double failures after which, as
// docs/replication.md says, a majority waits although its disks are good.
func TestWaitsEndByThemselves(t *testing.T) {
	run(t, demoting(setup{}), func(r *rig) {
		_, b, c := r.three()
		r.withoutMajority(func() {
			c.pause()
			r.kill(b)
			b.loseMemory()
			b.start()
			r.requireWaitFor(c)
			c.resume()
		})
		r.awaitService(audit.Deadline)
		r.awaitReady(r.nodes...)

		r.kill(c)
		r.awaitDemotion(c)
		r.withoutMajority(func() {
			r.kill(b)
			c.start()
			r.requireWaitFor(b)
			b.start()
		})
		r.awaitService(audit.Deadline)
		r.awaitReady(r.nodes...)
	})
}

// TestHiddenCommits has A and B acknowledge what C never saw, and then brings
// back C with a B that has forgotten it. They are a majority, but must wait for A.
func TestHiddenCommits(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name string
		// A pause leaves C a voter for a time, where a kill may get it demoted.
		lose  outage
		spoil func(b *node, backup string)
		setup setup
	}{
		{"killed-restored", killed, (*node).restoreDisk, setup{}},
		{"paused-restored", paused, (*node).restoreDisk, setup{}},
		{"killed-wiped", killed, func(b *node, _ string) { b.wipeDisk() }, checkpointing},
		{"paused-wiped", paused, func(b *node, _ string) { b.wipeDisk() }, checkpointing},
	} {
		t.Run(c.name, func(t *testing.T) {
			run(t, c.setup, func(r *rig) {
				lose, spoil := c.lose, c.spoil
				a, b, c := r.three()
				backup := b.copyDisk()
				r.awaitReady(r.nodes...)
				lose.begin(c)
				time.Sleep(time.Second)
				r.awaitService(audit.Deadline)
				r.withoutMajority(func() {
					r.kill(a, b)
					spoil(b, backup)
					b.start()
					lose.end(c)
					r.requireWaitFor(a)
					a.start()
				})
				r.awaitService(patience)
				r.awaitReady(r.nodes...)
			})
		})
	}
}

// TestPowerCutWithOldDisk restarts all nodes, one of them from an old copy.
func TestPowerCutWithOldDisk(t *testing.T) {
	run(t, checkpointing, func(r *rig) {
		for _, n := range r.shuffled() {
			backup := n.copyDisk()
			r.awaitReady(r.nodes...)
			time.Sleep(2 * time.Second)
			r.withoutMajority(func() {
				r.kill(r.nodes...)
				n.restoreDisk(backup)
				for _, n := range r.nodes {
					n.start()
				}
			})
			r.awaitService(patience)
			r.awaitReady(r.nodes...)
		}
	})
}

// TestOldDiskBesideDeadNode rolls one of the two remaining nodes back to a time
// when the third was still a voter.
func TestOldDiskBesideDeadNode(t *testing.T) {
	run(t, demoting(setup{}), func(r *rig) {
		a, b, c := r.three()
		backup := b.copyDisk()
		r.awaitReady(r.nodes...)
		r.kill(c)
		r.awaitDemotion(c)
		time.Sleep(2 * time.Second)
		r.withoutMajority(func() {
			r.kill(b)
			b.restoreDisk(backup)
			b.start()
		})
		r.awaitService(patience)
		r.awaitReady(a, b)
		c.start()
		r.awaitReady(r.nodes...)
	})
}

// TestAcceptLoss destroys two disks. The survivor has every commit here, since
// the load is stopped first, but cannot know it.
func TestAcceptLoss(t *testing.T) {
	run(t, setup{}, func(r *rig) {
		groups := make([]uint32, r.shards+1)
		for i := range groups {
			groups[i] = uint32(i)
		}
		if forced, err := r.admin.AcceptLoss(r.ctx, groups...); err != nil || len(forced) > 0 {
			r.Errorf("a healthy cluster forced groups %v: %v", forced, err)
		}
		m, s := r.newMeter(r.fleet.Profile, 1), r.handStation()
		first := m.send(1)
		r.wantVerdict(clean, s.hear(first))
		r.drain()
		r.checkFeedsComplete()
		time.Sleep(time.Second) // for the subscription's last confirmations

		a, b, c := r.three()
		var second reportID
		r.withoutMajority(func() {
			r.kill(b, c)
			b.wipeDisk()
			b.start()
			second = s.hear(m.send(2))
			r.requireWaitFor(c)
			r.history.LossAccepted()
			r.command(os.Getenv(binaryVariable), "cluster", "accept-loss", "--yes", "--credential", r.dir.Admin())
			r.command(os.Getenv(binaryVariable), "credential", "admit", "--all", "--credential", r.dir.Admin())
			r.command(os.Getenv(binaryVariable), "cluster", "recovered", "--yes", "--force", "--credential", r.dir.Admin())
		})
		r.wantVerdict(clean, second, s.hear(first))
		m.wantDelivered(1, 2)
		r.awaitReady(a, b)
		c.wipeDisk() // since it was given up
		c.start()
		r.awaitReady(r.nodes...)
		r.wantVerdict(clean, s.hear(m.send(3)))
	})
}
