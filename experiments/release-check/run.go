package main

import (
	"cmp"
	"context"
	"errors"
	"log"
	"math/rand/v2"
	"sync"
	"time"

	"fernmoor.example/reweave/client"
)

// scenario is a cluster, a storm of so many transmissions a second, and the faults that last as long as it does.
type scenario struct {
	replicas, meters, rate int
	forward                bool
	script                 func(*run, *rand.Rand)
	// busiest is about how many meters send far more than the rest, if not 40.
	busiest float64
	// newRange gives half of the meters late keys, and a prefix that no other has.
	newRange bool
	// serve has the nodes' options.
	serve string
}

// run is a scenario under way.
type run struct {
	rec          *record
	cluster      *cluster
	fleet        *fleet
	stations     *stations
	consumers    *consumers
	admin        *client.Client
	stopWatching func()
	rng          *rand.Rand
	playing      context.Context // ends with the script
	serving      sync.Mutex      // is held through an outage, in which `tail` would refuse to start
	tasks        sync.WaitGroup
}

func (s scenario) record() *record {
	rec := &record{mu: new(sync.Mutex), Refusals: map[string]int{}, Consumers: map[string]consumer{}, Erasures: map[uint64]period{}, Withheld: map[uint32]time.Duration{}}
	rec.Redone = map[uint64]time.Duration{}
	playing, end := context.WithCancel(context.Background())
	startNetwork()
	r := &run{rec: rec, cluster: startCluster(rec, s.replicas, s.serve), rng: rand.New(rand.NewPCG(*seed, uint64(s.replicas+s.meters))), playing: playing}
	r.cluster.awaitHealth()
	r.fleet = newFleet(rec, r.cluster, r.rng, s.meters, s.newRange)
	r.consumers = startConsumers(rec, r.cluster, s.forward)
	r.stations = startStations(rec, r.cluster)
	r.watch()
	r.tasks.Go(func() { storm(playing, r.fleet, r.stations, s.rate, cmp.Or(s.busiest, 40)) })
	s.script(r, r.rng)
	end()
	r.tasks.Wait()

	log.Printf("%v: the storm is over", now())
	err := insist(100*time.Second, r.drained) // The check says what is missing, if anything.
	log.Printf("%v: drained: %v", now(), err)
	rec.change(func() { rec.Drained = now() })
	r.consumers.finish(r.admin)
	readReplicas(rec, r.cluster, must(r.admin.Topology(context.Background())))
	time.Sleep(time.Second) // for the watch to get as far
	r.stopWatching()
	return rec
}

func (r *run) watch() {
	ctx, stop := context.WithCancel(context.Background())
	r.admin, r.stopWatching = watch(ctx, r.rec, r.cluster), stop
}

// meanwhile runs a task beside the script, with draws of its own.
func (r *run) meanwhile(task func(*rand.Rand)) {
	rng := rand.New(rand.NewPCG(r.rng.Uint64(), 0))
	r.tasks.Go(func() { task(rng) })
}

// pause waits, and reports whether the script is still playing.
func (r *run) pause(d time.Duration) bool {
	select {
	case <-r.playing.Done():
		return false
	case <-time.After(d):
		return true
	}
}

func (r *run) outageSince(from time.Duration) {
	r.rec.change(func() { r.rec.Outages = append(r.rec.Outages, period{from, now()}) })
}

// drained fails while spools, kept frames or second passes have yet to give what the check will ask for. Those have no deadline.
func (r *run) drained() error {
	time.Sleep(2 * time.Second)
	var sofar *record
	r.rec.change(func() { sofar = r.rec.clone() })
	c := index(sofar)
	c.checkReports()
	c.checkRecovery()
	if len(c.violations[lost])+len(c.violations[unresolved])+len(c.violations[unanswered])+len(c.violations[unrepaired]) > 0 {
		return errors.New("readings or verdicts are missing")
	}
	return nil
}
