//go:build faults && linux

package faults

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/ops/provision"
)

// TestReturnToAnEarlierMachine has B run on another machine for a while, where C never hears it, and then return to the
// disk and the marks that it left on the first. They match, but wherever B stored anything meanwhile, B and C must wait for A.
// The audit is the judge: the groups that C led never admitted B's second life, and may serve.
func TestReturnToAnEarlierMachine(t *testing.T) {
	run(t, setup{}, func(r *rig) {
		a, b, c := r.three()
		r.kill(b)
		backup, marks := b.copyDisk(), b.marks()
		r.command("mv", marks, marks+".left")
		r.withoutMajority(func() {
			r.cut(bothWays(link{b.ip(), c.ip()})...)
			b.start()
			time.Sleep(8 * time.Second)
			r.cut(bothWays(c.toPeers()...)...)
			time.Sleep(2500 * time.Millisecond)

			r.kill(a, b)
			b.restoreDisk(backup)
			r.command("mv", marks+".left", marks)
			r.heal()
			b.start()
			time.Sleep(12 * time.Second)
			if len(provision.WaitingGroups(r.status())) == 0 {
				r.Error("no group waits")
			}
			a.start()
		})
		r.awaitService(audit.Deadline)
		r.awaitReady(r.nodes...)
	})
}
