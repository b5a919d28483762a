//go:build faults && linux

package faults

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/audit"
)

// The zone's nodes still hear one another, and the stations. It is away first for less than it is waited for, and then for longer.
func TestAZoneIsCutOffForLong(t *testing.T) {
	run(t, setup{nodes: 6, shards: 6, sites: true, serveFlags: []string{"--dead-after", "3s"}}, func(r *rig) {
		for _, away := range []time.Duration{12 * time.Second, 40 * time.Second} {
			islanded.begin(r, r.nodesAt(r.rand.IntN(3)))
			time.Sleep(away)
			r.awaitService(audit.Deadline)
			r.heal()
			r.awaitReady(r.nodes...)
			r.awaitService(audit.Deadline)
		}
	})
}
