//go:build faults && linux

package faults

import (
	"flag"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/lab/audit"
)

var earlierProgram = flag.String("earlier", "", "the last release's program, as an absolute `path`, for TestUpgrade")

// upgrade has a node that is down run the program under test.
func (n *node) upgrade() {
	n.process.Argv[slices.Index(n.process.Argv, "serve")-1] = os.Getenv(binaryVariable)
}

// storeTwins gives two meters one address and network key, as the last release allowed.
// The function that it returns follows the advice of the upgraded cluster.
func (r *rig) storeTwins() (settle func()) {
	h := r.newHousehold("stored twins", r.fork(), []*station{r.handStation()})
	h.session.Profile, h.length = frame.Strong, frame.DefaultReadingLen
	h.put(h.row())
	before := h.talk(2)
	twin := h.row()
	twin.DevEui, twin.AppSKey, twin.NextFcnt = h.newEUI(), h.randomBytes(16), 0
	h.put(twin)
	return func() {
		r.await("the status names the twins", patience, func() bool {
			said, _ := r.reweave("status")
			return strings.Contains(said, frame.EUI64(twin.DevEui).String())
		})
		h.want(h.offer(0, h.next(2, early)...), api.Reason_REASON_SHARED_KEYS)
		_, err := r.admin.RemoveMeters(r.ctx, twin.DevEui)
		r.must(err)
		h.settleable()
		h.want(h.offer(0, before...), clean, counterUsed)
		h.talk(1)
	}
}

// TestUpgrade takes a loaded cluster from the last release to this one, a node at a
// time. Its agents and its forwarder stay as they were.
func TestUpgrade(t *testing.T) {
	if *earlierProgram == "" {
		t.Skip("needs -earlier")
	}
	t.Parallel()
	for name, between := range map[string]func(*rig){
		"calm": func(*rig) { time.Sleep(audit.Deadline) },
		"every-disk-rebuilt": func(r *rig) {
			r.rebuildAll()
			time.Sleep(audit.Lag)
		},
		"every-node-paused": func(r *rig) {
			for _, n := range r.shuffled() {
				n.pause()
				time.Sleep(audit.Lag)
				n.resume()
				r.awaitReady(r.nodes...)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := checkpointing
			s.program, s.agents = *earlierProgram, 2
			run(t, s, func(r *rig) {
				settleTwins := r.storeTwins()
				for _, n := range r.shuffled() {
					n.stop()
					n.upgrade()
					n.start()
					r.awaitReady(r.nodes...)
					between(r)
				}
				r.await("the cluster takes up the new formats", audit.Deadline, func() bool { return r.status().GetTopology().GetLevel() == topology.Level })
				settleTwins()
				r.addLoad(r.startLives(mixed.lives))
				time.Sleep(audit.Deadline)
				r.rebuildAll()
			})
		})
	}
}
