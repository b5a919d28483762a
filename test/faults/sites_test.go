//go:build faults && linux

package faults

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/audit"
)

var allSites = flag.Bool("all-sites", false, "run TestThreeSites with every layout at every distance")

// siteTarget is how long a station may wait for a receipt when a whole site is lost.
const siteTarget = 2 * time.Second

func (n *node) site() int { return int(n.id-1) % 3 }

func (r *rig) nodesAt(site int) []*node {
	return slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return n.site() != site })
}

func linksBetween(from, to []*node) (links []link) {
	for _, a := range from {
		for _, b := range to {
			links = append(links, link{a.ip(), b.ip()})
		}
	}
	return links
}

// outward lists the links from some nodes to all the others.
func outward(some []*node) []link {
	return linksBetween(some, slices.DeleteFunc(slices.Clone(some[0].rig.nodes), func(n *node) bool { return slices.Contains(some, n) }))
}

func toClients(some []*node) (links []link) {
	for _, n := range some {
		links = append(links, link{n.ip(), clientsIP})
	}
	return links
}

// jointOutage is a way to lose several nodes at one moment, with the way to get them back.
type jointOutage struct {
	name       string
	begin, end func(*rig, []*node)
}

func cuttingAll(name string, links func([]*node) []link) jointOutage {
	return jointOutage{name, func(r *rig, some []*node) { r.cut(links(some)...) }, func(r *rig, _ []*node) { r.heal() }}
}

var (
	// A machine without power sends no reset, and has lost its marks.
	darkened = jointOutage{"without-power", func(r *rig, some []*node) {
		r.cut(bothWays(slices.Concat(outward(some), toClients(some))...)...)
		r.kill(some...)
		for _, n := range some {
			n.loseMemory()
		}
	}, func(r *rig, some []*node) {
		r.heal()
		for _, n := range some {
			n.start()
		}
	}}
	// In the rest the nodes still hear each other, and stations and consumers reach them.
	islanded = cuttingAll("cut-off", func(some []*node) []link { return bothWays(outward(some)...) })
	muted    = cuttingAll("mute", outward)
	deafened = cuttingAll("deaf", func(some []*node) []link { return reversed(outward(some)) })
	// parted cuts a site from the next one. Both still reach the third.
	parted = cuttingAll("parted", func(some []*node) []link {
		return bothWays(linksBetween(some, some[0].rig.nodesAt((some[0].site()+1)%3))...)
	})
)

// outlive has some nodes out for a while. Neither that nor their return may keep a station waiting for longer than a target.
func (r *rig) outlive(o jointOutage, some []*node, target time.Duration) {
	r.await("those nodes lead shards", patience, func() bool { return !slices.ContainsFunc(some, func(n *node) bool { return n.leads() == 0 }) })
	from := time.Now()
	o.begin(r, some)
	time.Sleep(4 * time.Second)
	r.awaitService(audit.Deadline)
	back := time.Now()
	o.end(r, some)
	r.awaitReady(r.nodes...)
	r.awaitService(audit.Deadline)
	took, rejoin := r.history.WorstAck(from.Add(-100*time.Millisecond), back), r.history.WorstAck(back, time.Now())
	r.note("%s, %d nodes %s: failover %d ms, return %d ms; %v", r.Name(), len(some), o.name, took.Milliseconds(), rejoin.Milliseconds(), r.machine.since(from))
	if max(took, rejoin) > target {
		r.Errorf("stations waited %v when %d nodes were %s, and %v on their return; the target is %v", took, len(some), o.name, rejoin, target)
	}
}

// spreadOut gives the round trips in ms between sites 0 and 1, 1 and 2, and 2 and 0. Stations and consumers are 30 ms from each.
// It returns the bytes that have passed between sites.
func (r *rig) spreadOut(trips [3]time.Duration) (between *atomic.Int64, undo func()) {
	const jitter = time.Millisecond
	between = new(atomic.Int64)
	undos := []func(){r.delay(15*time.Millisecond, 15*time.Millisecond+jitter, bothWays(toClients(r.nodes)...)...)}
	for site, trip := range trips {
		links, oneWay := linksBetween(r.nodesAt(site), r.nodesAt((site+1)%3)), trip*time.Millisecond/2
		undos = append(undos, r.delayCounting(between, oneWay, oneWay+jitter, bothWays(links...)...))
	}
	return between, func() {
		for _, undo := range undos {
			undo()
		}
	}
}

// TestThreeSites loses a site in each way, with no operator.
func TestThreeSites(t *testing.T) {
	t.Parallel()
	for i, layout := range []setup{{nodes: 3}, {nodes: 6}, {nodes: 5, replicas: 5}} {
		for j, trips := range [][3]time.Duration{{10, 10, 10}, {30, 30, 30}, {80, 80, 80}, {10, 30, 80}} {
			if i != j && !*allSites {
				continue
			}
			layout.sites, layout.turn = true, prompt
			t.Run(fmt.Sprintf("%d-nodes-%d-replicas-%d-%d-%d-ms", layout.nodes, cmp.Or(layout.replicas, 3), trips[0], trips[1], trips[2]), func(t *testing.T) {
				run(t, layout, func(r *rig) {
					between, undo := r.spreadOut(trips)
					defer undo()
					time.Sleep(2 * time.Second)
					from, bytes, reports := time.Now(), between.Load(), r.history.Acknowledged()
					time.Sleep(3 * time.Second)
					r.note("%s: %d bytes a report pass between sites, and the slowest receipt takes %d ms", r.Name(),
						(between.Load()-bytes)/(r.history.Acknowledged()-reports), r.history.WorstAck(from, time.Now()).Milliseconds())
					first := r.rand.IntN(3)
					for k, o := range []jointOutage{darkened, islanded, muted, deafened, parted} {
						r.outlive(o, r.nodesAt((first+k)%3), siteTarget)
					}
				})
			})
		}
	}
}
