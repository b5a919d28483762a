//go:build faults && linux

package faults

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/audit"
)

// onDevices has the shards and the load of the checks on separate machines.
var onDevices = setup{devices: true, shards: manyShards, rate: 5000, stations: 300, meters: 500_000}

// TestSlowDiskBesideCrash leaves a very slow disk as half of the only majority.
// Two nodes can always talk, so nothing is excused, and the disk stays slow for
// longer than the deadline.
func TestSlowDiskBesideCrash(t *testing.T) {
	t.Parallel()
	for name, begin := range map[string]func(slow, crashing *node){
		"slow-first": func(slow, crashing *node) {
			slowDisk.begin(slow)
			time.Sleep(5 * time.Second)
			powerLost.begin(crashing)
		},
		"crash-first": func(slow, crashing *node) {
			powerLost.begin(crashing)
			time.Sleep(time.Second)
			slowDisk.begin(slow)
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, onDevices, func(r *rig) {
				slow, crashing, _ := r.three()
				begin(slow, crashing)
				time.Sleep(5 * time.Second)
				powerLost.end(crashing)
				back := time.Now()
				ready := within(audit.Deadline*3/2, func() bool { return crashing.in(r.status()).GetReady() })
				r.note("after %v, node %d is ready: %v", time.Since(back).Round(time.Millisecond), crashing.id, ready)
				time.Sleep(time.Until(back.Add(audit.Deadline * 3 / 2)))
				if !within(audit.Deadline, r.serving()) {
					r.Errorf("stations have not caught up, though two good disks have been there for %v", time.Since(back).Round(time.Second))
				}
				slowDisk.end(slow)
				r.awaitService(patience)
				r.awaitReady(r.nodes...)
			})
		})
	}
}

// TestDiskSlowsThenFails has one node's disk very slow, and then another's answer
// all I/O with errors. The two good disks must carry on each time.
func TestDiskSlowsThenFails(t *testing.T) {
	run(t, setup{devices: true}, func(r *rig) {
		slow, failing, _ := r.three()
		from := time.Now()
		slowDisk.begin(slow)
		time.Sleep(audit.Deadline)
		r.awaitService(audit.Deadline)
		r.note("worst acknowledgement beside a slow disk: %v", r.history.WorstAck(from, time.Now()))
		slowDisk.end(slow)
		r.awaitReady(r.nodes...)

		failing.wanted = false
		failing.failDevice()
		r.await("the node whose disk fails has exited", audit.Deadline, func() bool { return !failing.process.Running() })
		r.awaitService(audit.Deadline)
		failing.remount()
		failing.start()
		r.awaitReady(r.nodes...)
	})
}

// TestPowerLoss drops unsynced writes, of each node and then twice of all.
func TestPowerLoss(t *testing.T) {
	run(t, setup{devices: true}, func(r *rig) {
		for _, n := range r.shuffled() {
			powerLost.begin(n)
			powerLost.end(n)
			r.awaitReady(r.nodes...)
		}
		for range 2 {
			r.withoutMajority(func() {
				r.cutPower(r.nodes...)
				for _, n := range r.nodes {
					n.start()
				}
			})
			r.awaitService(audit.Deadline)
			r.awaitReady(r.nodes...)
		}
	})
}

// TestLossyNode puts all that one node sends behind 100 to 200 ms of delay and
// 10% loss. It never falls silent, but the two good nodes must take its work.
func TestLossyNode(t *testing.T) {
	const toNotice = 3 * time.Second
	run(t, setup{turn: prompt, shards: manyShards, stations: 300}, func(r *rig) {
		n := r.shuffled()[0]
		links := slices.Concat(n.toPeers(), []link{{n.ip(), clientsIP}})
		from := time.Now()
		undo := r.delay(100*time.Millisecond, 200*time.Millisecond, links...)
		r.lose(10, links...)
		time.Sleep(2 * audit.Deadline)
		mended := time.Now()
		r.heal()
		undo()
		r.awaitService(audit.Deadline)
		r.awaitReady(r.nodes...)
		first, later := r.history.WorstAck(from, from.Add(toNotice)), r.history.WorstAck(from.Add(toNotice), mended)
		r.note("lossy node: worst acknowledgement %d ms in the first %v, and %d ms after; %v", first.Milliseconds(), toNotice, later.Milliseconds(), r.machine.since(from))
		if later > failoverTarget {
			r.Errorf("stations still waited %v, though two good nodes were there", later)
		}
	})
}
