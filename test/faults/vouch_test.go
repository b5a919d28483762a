//go:build faults && linux

package faults

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/audit"
)

// reweave runs a command as the admin, and returns what it printed and whether it succeeded.
func (r *rig) reweave(args ...string) (string, bool) {
	out, err := exec.Command(os.Getenv(binaryVariable), append(args, "--credential", r.dir.Admin())...).CombinedOutput()
	return string(out), err == nil
}

// vouch follows the advice of the status. The audit allows for no loss and no jump in the offsets.
func (r *rig) vouch() {
	r.Helper()
	r.await("the status names the command", patience, func() bool {
		said, _ := r.reweave("status")
		return strings.Contains(said, "reweave cluster vouch")
	})
	if said, ok := r.reweave("cluster", "vouch"); ok || !strings.Contains(said, "add --yes") {
		r.Errorf("without --yes the command said: %s", said)
	}
	if said, ok := r.reweave("cluster", "vouch", "--yes"); !ok {
		r.Fatalf("the command failed: %s", said)
	}
}

// TestVouchAfterAPowerCut has one node of six stay down until the rest serve again.
func TestVouchAfterAPowerCut(t *testing.T) {
	run(t, setup{nodes: 6, devices: true}, func(r *rig) {
		nodes := r.shuffled()
		r.withoutMajority(func() {
			r.cutPower(nodes...)
			for _, n := range nodes[1:] {
				n.start()
			}
			time.Sleep(2 * time.Second)
			r.vouch()
		})
		r.awaitService(audit.Deadline)
		nodes[0].start()
		r.awaitReady(r.nodes...)
	})
}

// TestVouchWithOneOfTwoVoters loses a voter before the demoted node is back.
func TestVouchWithOneOfTwoVoters(t *testing.T) {
	run(t, demoting(setup{}), func(r *rig) {
		_, lost, demoted := r.three()
		r.kill(demoted)
		r.awaitDemotion(demoted)
		r.withoutMajority(func() {
			r.kill(lost)
			demoted.loseMemory()
			demoted.start()
			r.requireWaitFor(lost)
			r.vouch()
		})
		r.awaitService(audit.Deadline)
		lost.start()
		r.awaitReady(r.nodes...)
	})
}

// TestVouchForAnOldDiskIsRefused has the operator be wrong about a machine that stayed up.
func TestVouchForAnOldDiskIsRefused(t *testing.T) {
	run(t, setup{}, func(r *rig) {
		a, b, c := r.three()
		backup := b.copyDisk()
		r.awaitReady(r.nodes...)
		r.kill(c)
		r.awaitService(audit.Deadline)
		r.withoutMajority(func() {
			r.kill(a, b)
			b.restoreDisk(backup)
			b.start()
			c.start()
			r.requireWaitFor(a)
			if said, ok := r.reweave("cluster", "vouch", "--yes"); ok || !strings.Contains(said, "still wait") {
				r.Errorf("the command said: %s", said)
			}
			a.start()
		})
		r.awaitService(patience)
		r.awaitReady(r.nodes...)
	})
}
