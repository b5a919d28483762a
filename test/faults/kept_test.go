//go:build faults && linux

package faults

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/audit"
)

// kept returns how many frames wait in a node's replicas.
func (n *node) kept() (waiting uint64) {
	for _, replica := range n.in(n.rig.status()).GetReplicas() {
		waiting += replica.Totals.GetKeptWaiting()
	}
	return waiting
}

// TestLateKeys keeps frames through checkpoints, a power cut and a new disk on
// every node, and kills a node while their meters are imported.
func TestLateKeys(t *testing.T) {
	const meters, frames = 4000, 6
	run(t, checkpointing, func(r *rig) {
		stations := []*station{r.handStation(), r.handStation()}
		var fleet []*meter
		var waiting []audit.Origin
		for i := range meters {
			m := r.unregisteredMeter(profiles[i%len(profiles)])
			fleet = append(fleet, m)
			for fcnt := range uint32(frames) {
				h := m.sendEarly(100 + frames - fcnt)
				stations[0].hear(h)
				stations[1].hear(h)
				waiting = append(waiting, h.origin)
			}
		}
		for _, s := range stations {
			r.must(s.client.Flush(r.ctx))
		}
		r.rebuildAll()
		r.withoutMajority(func() {
			r.kill(r.nodes...)
			for _, n := range r.nodes {
				n.start()
			}
			r.awaitReady(r.nodes...)
		})
		for _, n := range r.nodes {
			if got := n.kept(); got < meters*frames {
				r.Errorf("node %d keeps %d frames of %d", n.id, got, meters*frames)
			}
		}
		victim := r.shuffled()[0]
		r.register(95, fleet[:meters/2]...)
		r.kill(victim)
		r.register(95, fleet[meters/2:]...)
		for _, origin := range waiting {
			r.history.Settleable(time.Now(), origin)
		}
		for _, m := range fleet {
			m.wantDelivered(101, 102, 103, 104, 105, 106)
		}
		victim.start()
		r.awaitReady(victim)
		r.await("no frame to wait", audit.Deadline, func() bool {
			left := victim.kept()
			return left == 0
		})
	})
}

// TestLateLengthsAndDamagedKeptFrames keeps frames of a length that the cluster has yet to
// hear of, and damages them on two disks before their meters are imported.
func TestLateLengthsAndDamagedKeptFrames(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*rig, []byte) []byte{"bits-flipped": flipBit, "files-deleted": deleteFile} {
		t.Run(name, func(t *testing.T) {
			run(t, checkpointing, func(r *rig) {
				s := r.handStation()
				var rows []*api.Meter
				for range 3000 {
					h := r.newHousehold("", r.dice, nil)
					rows = append(rows, h.row())
					for _, c := range h.next(8, early) {
						s.hear(c)
					}
				}
				r.must(s.client.Flush(r.ctx))
				a, b, _ := r.three()
				for _, n := range []*node{a, b} {
					r.await("every shard's kept frames are in files", patience, func() bool {
						files, _ := filepath.Glob(n.data() + "/feeds/*/kept/*") // the pattern is valid
						return len(files) >= r.shards
					})
					n.pause()
					for shard := range r.shards {
						n.damageFolder(fmt.Sprintf("feeds/%d/kept", shard), 1, damage)
					}
					n.resume()
					r.awaitReady(r.nodes...)
				}
				_, err := r.admin.PutMeters(r.ctx, rows...)
				r.must(err) // the audit now waits for every reading
			})
		})
	}
}

func TestKeptFramesAlertBeforeAnyIsRefused(t *testing.T) {
	run(t, setup{rate: -1, shards: 1, serveFlags: []string{"--kept-bytes", "100000"}}, func(r *rig) {
		flooding, other := r.handStation(), r.handStation()
		unrelated, late := r.unregisteredMeter(frame.Lean), r.unregisteredMeter(frame.Lean)
		alerted := func(text string) func() bool {
			return func() (found bool) {
				for _, n := range r.status().GetNodes() {
					found = found || strings.Contains(strings.Join(n.Alerts, " "), text)
				}
				return found
			}
		}
		flood := func(from, to uint32) {
			for fcnt := from; fcnt < to; fcnt++ {
				flooding.hear(unrelated.sendEarly(fcnt))
			}
		}
		flood(0, 300)
		r.must(flooding.client.Flush(r.ctx))
		r.await("the warning", patience, alerted("refused first"))
		flood(300, 800)
		r.await("the alert", patience, alerted("are being refused"))

		h := late.sendEarly(0)
		r.wantVerdict(api.Reason_REASON_UNKNOWN_METER, other.hear(h))
		r.register(0, late)
		r.history.Settleable(time.Now(), h.origin)
		late.wantDelivered(0)

		r.register(0, unrelated)
		r.must(flooding.client.Flush(r.ctx))
		var all []uint32
		for fcnt := range uint32(800) {
			all = append(all, fcnt)
		}
		unrelated.wantDelivered(all...)
	})
}
