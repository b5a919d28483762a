package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"fernmoor.example/reweave/api"
)

// clusters names the directories of a run's first cluster, and of those that are restored.
var clusters = []string{"first", "second", "third"}

func isLive(p *api.Placement) bool { return p.State == api.ShardState_SHARD_STATE_LIVE }

// cluster is the nodes, and the operator's commands to them.
type cluster struct {
	dir   string
	serve string // its options
	nodes []*machine
	hosts []string
}

func startCluster(rec *record, replicas int, serve string) *cluster {
	c := &cluster{serve: serve}
	for range replicas {
		m := newMachine(rec, "")
		c.nodes, c.hosts = append(c.nodes, m), append(c.hosts, m.host)
	}
	must(c.command("cluster init first --shards 6 --replicas %d %s:7400", replicas, strings.Join(c.hosts, ":7400 ")))
	c.startFrom("first")
	return c
}

// startFrom starts the nodes whose files `cluster init` or `restore` has made.
func (c *cluster) startFrom(dir string) {
	c.dir = dir
	for i, node := range strings.Fields(must(shell("ls -d %s/node*[0-9]", dir))) {
		c.nodes[i].name, c.nodes[i].args = node, fmt.Sprintf("serve --credential %s/credential.pem --data %[1]s/data %s", node, c.serve)
		c.nodes[i].start()
	}
}

func (c *cluster) command(format string, args ...any) (string, error) {
	return shell("REWEAVE_CREDENTIAL=%s/admin.pem %s %s", c.dir, *program, fmt.Sprintf(format, args...))
}

// do repeats a command until it succeeds, as an operator would during a fault.
func (c *cluster) do(format string, args ...any) {
	try(insist(90*time.Second, func() error { _, err := c.command(format, args...); return err }))
}

func (c *cluster) awaitHealth() { c.do("status --nodes-only") }

// nodeFault begins a fault of one node, and returns the function that ends it.
type nodeFault func(*cluster, *machine) func()

var (
	soundDiskFaults = []nodeFault{
		func(_ *cluster, m *machine) func() { return m.kill() },
		func(_ *cluster, m *machine) func() { return m.stop() },
		func(_ *cluster, m *machine) func() { return m.freeze() },
		func(c *cluster, m *machine) func() { return m.cutFrom(c.hosts...) },
		func(c *cluster, m *machine) func() { return cut(c.hosts, []string{m.host}) },
		reboot,
	}
	badDiskFaults = []nodeFault{
		emptyDisk,
		killAnd("rm -r $NODE/data; cp -a $NODE/old $NODE/data; " + forgetMarks),
		killAnd(`find $NODE/data -type f -size +1 | while read -r f; do
			printf %064d 7 | dd of="$f" bs=1 seek=$(($(stat -c %s "$f") / 2)) conv=notrunc status=none; done`),
	}
	emptyDisk = killAnd("rm -r $NODE/data")
	reboot    = killAnd(forgetMarks)
	copyDisk  = killAnd("cp -a $NODE/data $NODE/old")
)

const forgetMarks = "rm /dev/shm/reweave-*-${NODE##*node}.marks"

func killAnd(commands string) nodeFault {
	return func(_ *cluster, m *machine) func() {
		start := m.kill()
		must(shell("NODE=%s; %s", m.name, commands))
		return start
	}
}

// suffer gives each of some nodes a fault at once, ends those after 2 to 12 s, and waits until the nodes have caught up.
func (c *cluster) suffer(rng *rand.Rand, nodes []int, faults ...nodeFault) {
	var ends []func()
	for i, fault := range faults {
		ends = append(ends, fault(c, c.nodes[nodes[i]]))
	}
	time.Sleep(pick(rng, 2*time.Second, 3*time.Second, 5*time.Second, 12*time.Second))
	for _, end := range ends {
		end()
	}
	c.awaitHealth()
}

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

// seconds draws a time between two numbers of seconds.
func seconds(rng *rand.Rand, from, to float64) time.Duration {
	return time.Duration((from + rng.Float64()*(to-from)) * float64(time.Second))
}
