//go:build faults && linux

package faults

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/ops/provision"
	"fernmoor.example/reweave/internal/pki"
)

// node is one server process. Each has an IP address of its own, so that the
// firewall can tell them apart.
type node struct {
	rig     *rig
	id      uint32
	address string
	// process is nil if the node is not the test's own.
	process *localcluster.Process
	wanted  bool // the test has started it and not ended it
	backup  string
	device  *device
}

func (r *rig) ip(id uint32) string      { return fmt.Sprintf("127.0.1.%d", id) }
func (r *rig) address(id uint32) string { return r.ip(id) + ":7400" }
func (n *node) ip() string              { return n.rig.ip(n.id) }
func (n *node) data() string            { return n.rig.dir.NodeData(n.id) }

func (r *rig) addresses() (all []string) {
	for _, n := range r.nodes {
		all = append(all, n.address)
	}
	return all
}

// command runs a program that must succeed, and returns what it printed.
func (r *rig) command(argv ...string) string {
	r.Helper()
	out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput()
	if err != nil {
		r.Fatalf("%q: %v\n%s", argv, err, out)
	}
	return strings.TrimSpace(string(out))
}

func (r *rig) startCluster() {
	argv := []string{r.program, "cluster", "init", "--shards", strconv.Itoa(r.shards), string(r.dir)}
	for id := range uint32(r.setup.nodes) {
		n := r.newNode(id + 1)
		if argv = append(argv, n.address); r.sites {
			argv[len(argv)-1] += fmt.Sprint("@site", n.site())
		}
	}
	if r.replicas != 0 || r.setup.nodes >= 5 { // the default would be five
		argv = append(argv, "--replicas", strconv.Itoa(cmp.Or(r.replicas, 3)))
	}
	r.command(argv...)
	var err error
	r.authority, err = pki.LoadAuthority(r.dir.Authority())
	r.must(err)
	r.admin = r.connect(pki.Identity{Role: pki.Admin, Name: "test"})
	for _, n := range r.nodes {
		n.boot()
	}
	r.awaitReady(r.nodes...)
}

func (r *rig) connect(id pki.Identity) *client.Client {
	c, err := client.New(r.credential(id), client.Options{})
	r.must(err)
	r.Cleanup(c.Close)
	return c
}

func (r *rig) newNode(id uint32) *node {
	n := &node{rig: r, id: id, address: r.address(id)}
	n.process = &localcluster.Process{
		Argv: append([]string{
			"env", "GOMAXPROCS=" + strconv.Itoa(cmp.Or(len(r.cpus), threads)),
			r.program, "serve", "--credential", r.dir.NodeCredential(id), "--data", n.data(),
			"--listen", r.address(id), "--http", n.ip() + ":7401",
		}, r.serveFlags...),
		Log:  filepath.Join(filepath.Dir(string(r.dir)), fmt.Sprintf("node%d.log", id)),
		CPUs: r.cpus,
	}
	if len(r.cpus) > 0 {
		n.process.Argv = append([]string{"nice", "-n", "-39"}, n.process.Argv...)
	}
	r.nodes = append(r.nodes, n)
	r.Cleanup(n.process.Kill)
	return n
}

// boot starts a node for the first time.
func (n *node) boot() {
	if n.rig.diskBytes > 0 {
		n.mountSmallDisk()
	} else if n.rig.devices {
		n.mountDevice()
	}
	n.start()
}

func (n *node) start() {
	n.rig.note("start node %d", n.id)
	n.rig.must(n.process.Start())
	n.wanted = true
}

func (n *node) requireNoCrash() {
	if n.wanted && n.process != nil && !n.process.Running() {
		n.wanted = false
		log, _ := os.ReadFile(n.process.Log)
		n.rig.Fatalf("node %d ended by itself. Its log ends:\n%s", n.id, log[max(0, len(log)-3000):])
	}
}

// kill sends SIGKILL to the nodes at one moment: none sees another die.
func (r *rig) kill(nodes ...*node) {
	for _, n := range nodes {
		n.requireNoCrash()
		r.must(n.process.Pause())
	}
	for _, n := range nodes {
		n.process.Kill()
		n.wanted = false
		r.note("killed node %d", n.id)
	}
}

func (n *node) stop() {
	n.requireNoCrash()
	n.rig.note("stop node %d", n.id)
	ctx, cancel := context.WithTimeout(n.rig.ctx, 30*time.Second)
	defer cancel()
	n.wanted = false
	n.rig.must(n.process.Stop(ctx))
}

func (n *node) pause() {
	n.requireNoCrash()
	n.rig.note("pause node %d", n.id)
	n.rig.must(n.process.Pause())
}

func (n *node) resume() {
	n.rig.note("resume node %d", n.id)
	n.rig.must(n.process.Resume())
}

// shuffled returns the nodes that run, in an order drawn from the seed.
func (r *rig) shuffled() []*node {
	nodes := slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return !n.wanted })
	r.rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// three names the nodes of a cluster of three, in an order drawn from the seed.
func (r *rig) three() (a, b, c *node) {
	nodes := r.shuffled()
	return nodes[0], nodes[1], nodes[2]
}

// status returns nil if no node answers.
func (r *rig) status() *api.ClusterStatus {
	ctx, cancel := context.WithTimeout(r.ctx, 5*time.Second)
	defer cancel()
	status, _ := r.admin.GetStatus(ctx, &api.StatusRequest{})
	return status
}

func (n *node) in(status *api.ClusterStatus) *api.NodeStatus {
	for _, s := range status.GetNodes() {
		if s.Id == n.id {
			return s
		}
	}
	return nil
}

func (r *rig) awaitReady(nodes ...*node) {
	r.Helper()
	var ids []uint32
	for _, n := range nodes {
		ids = append(ids, n.id)
	}
	r.await(fmt.Sprintf("nodes %v are ready", ids), patience, func() bool {
		status := r.status()
		return !slices.ContainsFunc(nodes, func(n *node) bool {
			n.requireNoCrash()
			return !n.in(status).GetReady()
		})
	})
}

// leads counts the shards that a node leads.
func (n *node) leads() (shards int) {
	for _, replica := range n.in(n.rig.status()).GetReplicas() {
		if replica.Leader == n.id && int(replica.Group) != n.rig.shards && !n.rig.isSealed(replica.Group) {
			shards++
		}
	}
	return shards
}

// demoting has an absent node lose its vote within seconds, as it otherwise does after ten minutes.
func demoting(s setup) setup {
	s.serveFlags = append(slices.Clone(s.serveFlags), "--keep-vote", "5s")
	return s
}

// besideAnAbsentNode runs faults twice: once that node has lost its vote, and while it still has it, as it does by default.
func besideAnAbsentNode(t *testing.T, s setup, faults func(r *rig, awaitAbsence func(*node))) {
	t.Parallel()
	t.Run("demoted", func(t *testing.T) { run(t, demoting(s), func(r *rig) { faults(r, r.awaitDemotion) }) })
	t.Run("voter", func(t *testing.T) { run(t, s, func(r *rig) { faults(r, func(*node) { time.Sleep(longAbsence) }) }) })
}

// awaitDemotion waits until no group counts a node among its voters.
func (r *rig) awaitDemotion(gone *node) {
	r.Helper()
	r.await(fmt.Sprintf("node %d is no voter", gone.id), patience, func() bool {
		replicas := 0
		for _, n := range r.status().GetNodes() {
			for _, replica := range n.Replicas {
				replicas++
				if n.Id != gone.id && slices.Contains(replica.Voters, gone.id) {
					return false
				}
			}
		}
		return replicas > 0
	})
}

func (r *rig) operator() provision.Operator {
	return provision.Operator{Admin: r.admin, Authority: r.authority, Dir: r.dir}
}
