//go:build faults && linux

package faults

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/audit"
)

var stopped = outage{"stopped", (*node).stop, (*node).start}

// TestRestartBesideAnAbsentNode restarts a process while another node is away and
// still a voter. The two must serve without it.
func TestRestartBesideAnAbsentNode(t *testing.T) {
	t.Parallel()
	for _, restart := range []outage{killed, stopped} {
		t.Run(restart.name, func(t *testing.T) {
			run(t, setup{}, func(r *rig) {
				a, b, absent := r.three()
				absent.pause()
				time.Sleep(time.Second)
				for _, n := range []*node{b, a} {
					r.withoutMajority(func() {
						restart.begin(n)
						restart.end(n)
					})
					r.awaitService(audit.Deadline)
				}
				absent.resume()
				r.awaitReady(r.nodes...)
			})
		})
	}
}

// TestKillDuringARestart loses a node for good while another's process is down.
func TestKillDuringARestart(t *testing.T) {
	run(t, setup{}, func(r *rig) {
		_, restarting, lost := r.three()
		r.kill(restarting)
		restarting.loseMemory() // so that its marks are of a later boot than its peers first knew
		restarting.start()
		r.awaitReady(r.nodes...)
		r.kill(restarting)
		time.Sleep(2 * time.Second)
		r.withoutMajority(func() {
			r.kill(lost)
			restarting.start()
		})
		r.awaitService(audit.Deadline)
		lost.start()
		r.awaitReady(r.nodes...)
	})
}
