package main

import (
	"math/rand/v2"
	"slices"
	"time"
)

var scenarios = map[string]scenario{
	"single":       {replicas: 3, meters: 10000, rate: 500, script: singleFaults},
	"five":         {replicas: 5, meters: 5000, rate: 250, script: doubleFaults},
	"backlogs":     {replicas: 3, meters: 600, rate: 300, script: backlogs},
	"standbys":     {replicas: 3, meters: 2000, rate: 150, script: standbys, forward: true},
	"restore":      {replicas: 3, meters: 2000, rate: 150, script: disaster, forward: true},
	"restore-five": {replicas: 5, meters: 2000, rate: 150, script: disaster, forward: true},
	"loss":         {replicas: 3, meters: 2000, rate: 80, forward: true, script: overlaps(acceptLoss, trouble, acceptLoss)},
	"loss-five":    {replicas: 5, meters: 2100, rate: 80, forward: true, script: overlaps(trouble, acceptLoss, trouble)},
	"loss-restore": {replicas: 3, meters: 2200, rate: 80, forward: true, script: overlaps(backUp, acceptLoss, restore, trouble)},
	"restore-loss": {replicas: 3, meters: 2300, rate: 80, forward: true, script: overlaps(backUp, trouble, restore, awaitResending, acceptLoss)},
	"two-restores": {replicas: 3, meters: 2400, rate: 80, forward: true, script: overlaps(backUp, trouble, splitShards, restore, trouble, restore, splitShards)},
	"deep":         {replicas: 3, meters: 200, rate: 1000, script: singleFaults, busiest: 4},
	"ranges":       {replicas: 3, meters: 8000, rate: 1000, script: lateRange, newRange: true, serve: "--kept-bytes 8MB"},
}

// everyday keeps changing meters, cutting off and restarting agents, and killing both of `tail`.
func everyday(r *run) {
	r.meanwhile(func(rng *rand.Rand) {
		for cohort := range cohorts {
			r.pause(seconds(rng, 2, 8))
			r.fleet.upset(rng, cohort)
			r.pause(seconds(rng, 0, 20))
			r.fleet.mend(cohort)
		}
	})
	for _, a := range r.stations.agents {
		r.meanwhile(func(rng *rand.Rand) {
			for r.pause(seconds(rng, 1, 15)) {
				heal := a.cutFrom(r.cluster.hosts...)
				r.pause(seconds(rng, 5, 25))
				a.restart(rng.IntN(2) == 0)
				r.pause(seconds(rng, 5, 25))
				heal()
				if r.pause(seconds(rng, 1, 6)) {
					a.restart(rng.IntN(2) == 0)
				}
			}
		})
	}
	r.meanwhile(func(rng *rand.Rand) {
		for r.pause(seconds(rng, 1, 5)) {
			r.serving.Lock()
			pick(rng, r.consumers.cursors, r.consumers.subscription).kill()()
			time.Sleep(time.Second)
			r.serving.Unlock()
		}
	})
}

// singleFaults has every fault of a node, one at a time, and a split in the midst of one.
func singleFaults(r *run, rng *rand.Rand) {
	everyday(r)
	spoilt := rng.Perm(3)
	r.cluster.suffer(rng, spoilt, copyDisk)
	faults := slices.Concat(badDiskFaults, soundDiskFaults)
	for turn, i := range rng.Perm(len(faults)) {
		if turn == 4 {
			r.cluster.do("cluster split 0 1 --no-wait")
		}
		if i < len(badDiskFaults) {
			r.cluster.suffer(rng, spoilt, faults[i])
		} else {
			r.cluster.suffer(rng, rng.Perm(3), faults[i])
		}
	}
}

// doubleFaults has two faults at a time. Every other pair spoils two disks.
func doubleFaults(r *run, rng *rand.Rand) {
	everyday(r)
	spoilt := rng.Perm(5)
	r.cluster.suffer(rng, spoilt, copyDisk, copyDisk)
	for turn := range 4 {
		if turn == 2 {
			r.cluster.do("cluster split 0 1")
		}
		r.cluster.suffer(rng, rng.Perm(5), pick(rng, soundDiskFaults...), pick(rng, soundDiskFaults...))
		r.cluster.suffer(rng, spoilt, pick(rng, badDiskFaults...), pick(rng, badDiskFaults...))
	}
}

// backlogs has so few meters that the spools lie hundreds of counters behind, and a power cut of all nodes.
func backlogs(r *run, rng *rand.Rand) {
	everyday(r)
	r.pause(seconds(rng, 20, 35))
	r.serving.Lock()
	from := now()
	for _, m := range r.cluster.nodes {
		reboot(r.cluster, m)
	}
	r.pause(seconds(rng, 12, 25))
	r.cluster.startFrom(r.cluster.dir)
	r.cluster.awaitHealth()
	r.outageSince(from)
	r.serving.Unlock()
	for range 3 {
		r.cluster.suffer(rng, rng.Perm(3), pick(rng, soundDiskFaults...))
		r.pause(5 * time.Second)
	}
}

// lateRange imports a new range's meters only after their frames have filled their room, and a few faults.
func lateRange(r *run, rng *rand.Rand) {
	r.pause(30 * time.Second)
	r.cluster.suffer(rng, rng.Perm(3), pick(rng, soundDiskFaults...))
	r.cluster.do("cluster split 0 1")
	for cohort := range cohorts {
		r.fleet.each(cohort, func(m *meter) { m.list(m.app) })
	}
	r.fleet.importAll()
	r.cluster.suffer(rng, rng.Perm(3), emptyDisk)
	r.cluster.do("cluster split 2 3")
	r.cluster.suffer(rng, rng.Perm(3), pick(rng, soundDiskFaults...))
}

// standbys fails the active forwarders in each way that the manual gives a time for, and then together with a node.
func standbys(r *run, rng *rand.Rand) {
	everyday(r)
	r.pause(8 * time.Second)
	r.consumers.takeOver("killed", 2*time.Second, (*machine).kill)
	r.consumers.takeOver("frozen", 5*time.Second, (*machine).freeze)
	r.cluster.do("cluster split 0 1")
	r.consumers.takeOver("stopped", 2*time.Second, (*machine).stop)
	r.consumers.takeOver("cut off", 5*time.Second, func(m *machine) func() { return m.cutFrom(append([]string{hub}, r.cluster.hosts...)...) })
	r.consumers.takeOver("cut from its target", 10*time.Second, func(m *machine) func() { return m.cutFrom(hub) })
	failWithForwarders(r, rng)
}

// failWithForwarders fails the active forwarders, and as many nodes as the cluster can spare.
func failWithForwarders(r *run, rng *rand.Rand) {
	for _, m := range r.consumers.active() {
		defer pick(rng, m.kill, m.freeze)()()
	}
	n := len(r.cluster.nodes)
	r.cluster.suffer(rng, rng.Perm(n), []nodeFault{pick(rng, soundDiskFaults...), pick(rng, soundDiskFaults...)}[:n/2]...)
}

// disaster loses every disk some time after a scheduled backup, and follows docs/backup.md.
func disaster(r *run, rng *rand.Rand) {
	c, scheduler := r.cluster, newMachine(r.rec, "scheduler")
	r.fleet.upset(rng, 0)
	r.pause(seconds(rng, 8, 12))
	r.fleet.upset(rng, 1)
	r.fleet.mend(0)
	c.do("backups setup backups --new-key backup.key")
	scheduler.args = "backups run backups --credential first/backup.pem"
	scheduler.start()
	c.do("backups list backups | grep -E '[0-9] [kM]i?B'")

	// The backup knows none of this.
	r.fleet.mend(1)
	r.pause(seconds(rng, 6, 9))
	r.fleet.upset(rng, 2)
	r.stations.agents[0].restart(false)
	c.do("cluster split 0 1")
	failWithForwarders(r, rng)
	r.fleet.mend(2)
	healAgent := r.stations.agents[1].cutFrom(c.hosts...)
	var heals []func()
	for _, pair := range r.consumers.forwarders { // Each target stops at another point.
		heals = append(heals, pair[0].cutFrom(c.hosts...), pair[1].cutFrom(c.hosts...))
		r.pause(seconds(rng, 0, 1.5))
	}

	from := now()
	r.stopWatching()
	for _, m := range append([]*machine{scheduler}, c.nodes...) {
		m.kill()
	}
	must(shell("rm -r first/node*/data /dev/shm/reweave-*"))
	for _, heal := range heals {
		heal()
	}
	for _, m := range r.consumers.all() {
		m.mayEnd.Store(true) // A subscription stops if a restore has undone a split.
	}
	r.pause(16 * time.Second)
	r.stations.agents[2].restart(true)

	r.rec.change(func() { r.rec.Restored = now() })
	must(c.command("restore backups second --backup-key backup.key --postgres %s --table table1 --kafka %s --accept-repeats", postgresURL, kafkaBroker))
	c.startFrom("second")
	c.do("credential admit station %s", r.stations.euis)
	c.do("credential admit consumer ops")
	r.fleet.importAll()
	r.watch()
	c.do("cluster recovered --yes")
	r.outageSince(from)
	scheduler.args = "backups run backups --credential second/backup.pem"
	scheduler.start()
	c.awaitHealth()
	c.suffer(rng, rng.Perm(len(c.nodes)), pick(rng, soundDiskFaults...)) // while the stations send again
	for _, m := range r.consumers.all() {
		r.meanwhile(func(*rand.Rand) { m.supervise(r.playing) })
	}
	r.fleet.upset(rng, 3)
	c.do("cluster split 1 2")
	healAgent()
	r.pause(seconds(rng, 8, 12))
	r.fleet.mend(3)
}
