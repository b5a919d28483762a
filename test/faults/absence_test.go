//go:build faults && linux

package faults

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/audit"
)

// longAbsence is longer than a voter may be away before another member takes its vote.
const longAbsence = 15 * time.Second

// TestReturnAsAnotherIsLost has a node come back after a long absence, just as a second is lost. No machine has
// restarted, so the two must serve. Then each of their processes restarts in turn, beside the one that is long dead.
func TestReturnAsAnotherIsLost(t *testing.T) {
	run(t, setup{}, func(r *rig) {
		a, b, c := r.three()
		r.kill(c)
		time.Sleep(longAbsence)
		r.kill(b)
		c.start()
		r.awaitService(audit.Deadline)
		time.Sleep(longAbsence - 4*time.Second)
		for _, n := range []*node{a, c} {
			r.withoutMajority(func() {
				r.kill(n)
				time.Sleep(time.Second)
				n.start()
			})
			r.awaitService(audit.Deadline)
			r.awaitReady(a, c)
		}
		b.start()
		r.awaitReady(r.nodes...)
	})
}

// TestOldDiskBesideAnAbsentVoter is the price of that: a machine reboots, here on an old disk, while the absent node has its vote.
func TestOldDiskBesideAnAbsentVoter(t *testing.T) {
	run(t, setup{}, func(r *rig) {
		_, b, c := r.three()
		backup := b.copyDisk()
		r.awaitReady(r.nodes...)
		r.kill(c)
		time.Sleep(longAbsence)
		r.withoutMajority(func() {
			r.kill(b)
			b.loseMemory()
			b.restoreDisk(backup)
			b.start()
			r.requireWaitFor(c)
			c.start()
		})
		r.awaitService(audit.Deadline)
		r.awaitReady(r.nodes...)
	})
}

// TestVouchPicksTheNodesThatCanEndTheWait has the missing voter cut off from its peers, where the command still
// reaches it. The node that returns has not heard that it lost its vote.
func TestVouchPicksTheNodesThatCanEndTheWait(t *testing.T) {
	run(t, demoting(setup{}), func(r *rig) {
		a, cutOff, demoted := r.three()
		r.kill(demoted)
		r.awaitDemotion(demoted)
		command := fmt.Sprintf("reweave cluster vouch --yes %d %d", min(a.id, demoted.id), max(a.id, demoted.id))
		r.withoutMajority(func() {
			cutFromPeers.begin(cutOff)
			demoted.start()
			r.await("the status names the command", audit.Deadline, func() bool {
				said, _ := r.reweave("status", "--server", a.address)
				return strings.Contains(said, command) && !strings.Contains(said, "accept-loss")
			})
			for range 3 {
				if said, ok := r.reweave("cluster", "vouch"); ok || !strings.Contains(said, command) {
					r.Errorf("without --yes the command said: %s", said)
				}
			}
			if said, ok := r.reweave(strings.Fields(command)[1:]...); !ok {
				r.Fatalf("the command failed: %s", said)
			}
		})
		r.awaitService(patience)
		cutFromPeers.end(cutOff)
		r.awaitReady(r.nodes...)
	})
}
