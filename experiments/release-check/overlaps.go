package main

import (
	"context"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// stage is one part of a scenario that overlaps has put together.
type stage func(*calamities)

// calamities is a run in which losses and restores follow each other, while the consumers' processes keep failing.
type calamities struct {
	*run
	scheduler *machine
	cohort    int          // the next to be upset
	calmFrom  atomic.Int64 // Until then a consumer may end by itself, as the manual allows.
}

// settling is how long after the opening a consumer may still end, because its history was given up.
const settling = 15 * time.Second

func overlaps(stages ...stage) func(*run, *rand.Rand) {
	return func(r *run, rng *rand.Rand) {
		c := &calamities{run: r}
		for _, pair := range r.consumers.forwarders {
			c.harass(pair, true)
		}
		c.harass([]*machine{r.consumers.cursors}, false)
		c.harass([]*machine{r.consumers.subscription}, false)
		r.pause(seconds(rng, 5, 8))
		for _, s := range stages {
			s(c)
		}
		for cohort := range cohorts {
			r.fleet.each(cohort, func(m *meter) { m.list(m.app) })
		}
		r.fleet.importAll()
		r.pause(max(5*time.Second, time.Duration(c.calmFrom.Load())-now()))
	}
}

// harass gives one of some consumers a fault every few seconds, and starts any that has ended.
func (c *calamities) harass(group []*machine, forwarders bool) {
	c.meanwhile(func(rng *rand.Rand) {
		revive := func() {
			for _, m := range group {
				select {
				case <-m.ended:
					text := must(shell("tail -n 2 %s.log", m.name))
					if now() > time.Duration(c.calmFrom.Load()) {
						c.rec.mishap("%s ended by itself: %s", m.name, text)
					}
					m.start()
				default:
				}
				m.mayEnd.Store(true)
			}
		}
		for next := now() + seconds(rng, 3, 20); c.pause(500 * time.Millisecond); {
			if revive(); now() < next {
				continue
			}
			m := pick(rng, group...)
			faults := []func() func(){m.kill, m.freeze}
			if forwarders {
				faults = append(faults, m.stop, func() func() { return m.cutFrom(hub) }, func() func() { return m.cutFrom(c.cluster.hosts...) })
			}
			end := pick(rng, faults...)()
			c.pause(seconds(rng, 0, 8))
			end()
			m.mayEnd.Store(true)
			next = now() + seconds(rng, 5, 25)
		}
		time.Sleep(time.Second)
		revive()
		for _, m := range group {
			m.mayEnd.Store(false)
		}
	})
}

func (c *calamities) shake() { c.calmFrom.Store(int64(24 * time.Hour)) }
func (c *calamities) calm()  { c.calmFrom.Store(int64(now() + settling)) }

// sideline cuts both forwarders of some targets off from the nodes, so that they learn late of what follows.
func (c *calamities) sideline() (heal func()) {
	var heals []func()
	for _, target := range slices.Sorted(maps.Keys(c.consumers.forwarders)) {
		if pair := c.consumers.forwarders[target]; c.rng.IntN(2) == 0 {
			heals = append(heals, pair[0].cutFrom(c.cluster.hosts...), pair[1].cutFrom(c.cluster.hosts...))
		}
	}
	return func() {
		for _, heal := range heals {
			heal()
		}
	}
}

// upset has the next cohort rejoin or be erased, and returns it.
func (c *calamities) upset() int {
	c.fleet.upset(c.rng, c.cohort)
	c.cohort++
	return c.cohort - 1
}

// split splits two of the live shards.
func (c *calamities) split(flags string) {
	var live []int
	for shard, p := range must(c.admin.Topology(context.Background())).Shards {
		if isLive(p) {
			live = append(live, shard)
		}
	}
	i := c.rng.Perm(len(live))
	c.cluster.do("cluster split %d %d %s", live[i[0]], live[i[1]], flags)
}

// trouble is an erasure and some rejoins, amid as many faults as the cluster can spare.
func trouble(c *calamities) {
	n, rng := len(c.cluster.nodes), rand.New(rand.NewPCG(c.rng.Uint64(), 0))
	var faults sync.WaitGroup
	faults.Go(func() {
		c.cluster.suffer(rng, rng.Perm(n), []nodeFault{pick(rng, soundDiskFaults...), pick(rng, emptyDisk, reboot)}[2-n/2:]...)
	})
	c.pause(seconds(c.rng, 0, 3))
	cohort := c.upset()
	c.pause(seconds(c.rng, 0, 4))
	c.fleet.mend(cohort)
	faults.Wait()
}

// acceptLoss loses a majority of the nodes, which have gone on without the rest, and follows docs/operations.md.
func acceptLoss(c *calamities) {
	rng, cl := c.rng, c.cluster
	order := rng.Perm(len(cl.nodes))
	var kept, gone []*machine
	var keptHosts, goneHosts []string
	for i, n := range order {
		if m := cl.nodes[n]; i < len(order)/2 {
			kept, keptHosts = append(kept, m), append(keptHosts, m.host)
		} else {
			gone, goneHosts = append(gone, m), append(goneHosts, m.host)
		}
	}
	// Two agents spool throughout, so the loss excuses none of their reports.
	heals := []func(){c.stations.agents[3].cutFrom(cl.hosts...), c.stations.agents[4].cutFrom(cl.hosts...)}
	spooling := now()
	c.pause(seconds(rng, 4, 6))

	c.shake()
	from := now()
	var returns []func()
	how := pick(rng, "cut off", "cut off", "frozen", "killed", "rebooted")
	splits, erases := rng.IntN(2) == 0, rng.IntN(3) > 0
	if splits {
		c.split("--no-wait")
		c.pause(seconds(rng, 0, pick(rng, 0.01, 0.3)))
	}
	if how == "cut off" {
		returns = append(returns, cut(keptHosts, goneHosts), cut(goneHosts, keptHosts))
	}
	for _, m := range kept {
		switch how {
		case "frozen":
			returns = append(returns, m.freeze())
		case "killed":
			returns = append(returns, m.kill())
		case "rebooted":
			returns = append(returns, reboot(cl, m))
		}
	}
	fmt.Printf("a loss at %.0f s: the survivors are %s, with a split: %v, with an erasure: %v\n", from.Seconds(), how, splits, erases)
	cohort := -1
	if erases {
		cohort = c.upset()
		c.pause(seconds(rng, 0, 2))
		c.fleet.mend(cohort)
	}
	c.pause(seconds(rng, 1, 4))
	healForwarders := c.sideline()
	c.pause(seconds(rng, 0, 1))
	for _, m := range gone {
		m.kill()
		must(shell("NODE=%s; rm -r $NODE/data; %s", m.name, forgetMarks))
	}
	loss := period{from - lossMargin, now() + lossMargin}
	for _, end := range returns {
		end()
	}
	c.pause(seconds(rng, 2, 4))
	c.rec.change(func() {
		c.rec.Losses = append(c.rec.Losses, loss)
		for i := range c.rec.Reports {
			x := &c.rec.Reports[i]
			spooled := (x.Station == 3 || x.Station == 4) && x.Offered > spooling
			x.GivenUp = x.GivenUp || loss.has(x.Acked) && !spooled
		}
	})

	cl.do("cluster accept-loss --yes")
	cl.do("credential admit --all")
	for _, m := range gone {
		m.start()
		c.pause(seconds(rng, 0, 1))
	}
	c.pause(3 * time.Second)
	_, _ = cl.command("cluster accept-loss --yes") // for the groups that still wait, if any do
	for _, m := range kept {
		cl.do("cluster discard %s --yes", m.name[strings.LastIndex(m.name, "node")+4:])
	}
	if erases {
		c.fleet.eraseAgain(cohort)
	}
	c.fleet.importAll()
	cl.do("cluster recovered --yes")
	for _, heal := range heals {
		heal()
	}
	cl.awaitHealth()
	c.outageSince(from)
	c.pause(seconds(rng, 3, 6))
	healForwarders()
	c.calm()
	c.pause(2 * time.Second)
}

// backUp takes one scheduled backup, and leaves the scheduler running.
func backUp(c *calamities) {
	c.cluster.do("backups setup backups --new-key backup.key")
	c.scheduler = newMachine(c.rec, "scheduler")
	c.schedule()
	c.cluster.do("backups list backups | grep -E '[0-9] [kM]i?B'")
}

func (c *calamities) schedule() {
	c.scheduler.args = "backups run backups --credential " + c.cluster.dir + "/backup.pem"
	c.scheduler.start()
}

func splitShards(c *calamities) { c.split("") }

// restore loses every disk, and follows docs/backup.md. A node fails while the cluster is still shut.
func restore(c *calamities) {
	rng, cl := c.rng, c.cluster
	healAgent := c.stations.agents[rng.IntN(3)].cutFrom(cl.hosts...)
	c.shake()
	healForwarders := c.sideline()
	c.pause(seconds(rng, 1, 4))
	from := now()
	c.stopWatching()
	for _, m := range append([]*machine{c.scheduler}, cl.nodes...) {
		m.kill()
	}
	must(shell("rm -r %s/node*/data /dev/shm/reweave-*", cl.dir))
	c.pause(seconds(rng, 2, 5))
	c.stations.agents[5].restart(false)

	next := clusters[slices.Index(clusters, cl.dir)+1]
	c.rec.change(func() { c.rec.Restored, c.rec.Restores = now(), append(c.rec.Restores, now()) })
	tables := pick(rng, "--table table1", "--table table1 --table table2")
	if len(c.rec.Losses) > 0 { // the known issue loss-before-restore-stops-unnamed-table
		tables = "--table table1 --table table2"
	}
	fmt.Printf("a restore at %.0f s, with %s\n", now().Seconds(), tables)
	must(cl.command("restore backups %s --backup-key backup.key --postgres %s %s --kafka %s --accept-repeats", next, postgresURL, tables, kafkaBroker))
	cl.startFrom(next)
	cl.do("credential admit station %s", c.stations.euis)
	cl.do("credential admit consumer ops")
	c.fleet.importAll()
	pick(rng, soundDiskFaults[0], soundDiskFaults[1])(cl, pick(rng, cl.nodes...))()
	c.watch()
	cl.do("cluster recovered --yes")
	c.schedule()
	cl.awaitHealth()
	c.outageSince(from)
	c.pause(seconds(rng, 0, 6))
	healForwarders()
	c.calm()
	healAgent()
}

// awaitResending waits until the stations have sent all again, since a loss before then would excuse all of it.
func awaitResending(c *calamities) {
	c.cluster.do(`status --json | jq -e '[.resending.stations[].state] | length > 0 and all(. == "done" or . == "partial")'`)
	log.Printf("%v: the stations have sent all again", now())
	c.pause(12 * time.Second) // for their spools
}
