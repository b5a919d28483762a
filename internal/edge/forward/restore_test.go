//go:build integration

package forward_test

import (
	"encoding/base64"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/ops/provision"
)

// restore starts a cluster from a backup, at the lost one's addresses.
func (c *cluster) restore(backup string, flags ...string) (said string, nodes []*localcluster.Process) {
	dir, said, nodes := c.restoreShut(backup, flags...)
	c.open(dir)
	return said, nodes
}

func (c *cluster) restoreShut(backup string, flags ...string) (dir provision.Dir, said string, nodes []*localcluster.Process) {
	dir = provision.Dir(filepath.Join(c.t.TempDir(), "restored"))
	said = run(c.t, append([]string{binary, "restore", backup, string(dir)}, flags...)...)
	_ = os.Remove(backup + "-restored.json") // for the harder case, in which two restores begin the same era
	first := 101                             // each generation of restores takes the next hundred
	if _, err := os.Stat(dir.NodeCredential(201)); err == nil {
		first = 201
	}
	for i, lost := range c.nodes {
		id := uint32(first + i)
		nodes = append(nodes, start(c.t, binary, "serve", "--credential", dir.NodeCredential(id), "--data", dir.NodeData(id), "--listen", lost.Address))
	}
	return dir, said, nodes
}

// open is an operator who has nothing to tell a recovering cluster.
func (c *cluster) open(dir provision.Dir) {
	for _, line := range []string{"credential admit --all", "cluster recovered --yes --force"} {
		await.Until(c.t, line, func() bool {
			return exec.CommandContext(c.t.Context(), binary, append(strings.Fields(line), "--credential", dir.Admin())...).Run() == nil
		})
	}
}

func TestAnMQTTForwarderThatWasRestartedSinceTheBackupGoesOnThroughARestore(t *testing.T) {
	t.Parallel()
	const meters = 200
	c, broker, db := startCluster(t), startMosquitto(t), startPostgres(t)
	c.register(meters)
	c.reweave("consumers", "register", "stopped")
	c.forward("postgres", db.url)
	received, forwarder := broker.subscribe(t), c.forward("mqtt", broker.url())
	send := func(fcnt int) {
		t.Helper()
		c.sendRound(meters, uint32(fcnt))
		await.Until(t, "a round", func() bool {
			return len(received()) == fcnt*meters && c.unconfirmed("mqtt") == 0 && db.count("SELECT count(*) FROM reweave_readings") == fcnt*meters || !forwarder.Running()
		})
		if !forwarder.Running() {
			t.Fatal(logOf(forwarder))
		}
	}
	send(1)
	backup := filepath.Join(t.TempDir(), "backup")
	c.reweave("backup", backup)
	check(forwarder.Stop(t.Context()))
	forwarder = c.forward("mqtt", broker.url())
	send(2)
	for _, n := range c.nodes {
		n.Kill()
	}
	said, _ := c.restore(backup, "--postgres", db.url)
	send(3)
	for _, said := range []string{said, c.reweave("consumers", "list")} {
		if !strings.Contains(said, "stopped has missed those that it had not read of the 200 readings") ||
			!strings.Contains(said, "postgres has missed those that it had not read of the readings") {
			t.Errorf("a command said:\n%s", said)
		}
	}
}

func TestTheTableGoesOnThroughARestore(t *testing.T) {
	t.Parallel()
	db := startPostgres(t)
	loseTheSite(t, []string{"postgres", db.url}, func() (distinct, all int) {
		return db.count("SELECT count(DISTINCT (dev_eui, fcnt)) FROM reweave_readings"), db.count("SELECT count(*) FROM reweave_readings")
	})
}

func TestTheTopicGoesOnThroughARestore(t *testing.T) {
	t.Parallel()
	broker := startKafka(t)
	topic := follow(t, broker.ListenAddrs()) // which fails the test on any repeat
	loseTheSite(t, []string{"kafka", broker.ListenAddrs()[0], "--user", "ops"}, func() (distinct, all int) { return topic.count(), topic.count() })
}

// loseTheSite is the rehearsal. The agent and the forwarder are never touched.
func loseTheSite(t *testing.T, target []string, stored func() (distinct, all int)) {
	const early, meters = 150, 200
	c, witness := startCluster(t), append([]string{"--" + target[0]}, target[1:]...)
	c.register(early)
	forwarder := c.forward(target...)
	g := c.startGateway(1, semtechtest.NewNetworkServer(t).Address())
	awaitLogged(t, g.agent, "connected")
	hear := func(count uint32, fcnts ...uint32) {
		for _, fcnt := range fcnts {
			var frames []string
			for meter := range count {
				frames = append(frames, fmt.Sprintf(`{"tmst":%d,"freq":868.1,"rssi":-90,"stat":0,"modu":"LORA","datr":"SF7BW125","codr":"4/5","data":%q}`,
					meter, base64.StdEncoding.EncodeToString(onAir(meter, fcnt))))
			}
			g.PushJSON(`{"rxpk":[` + strings.Join(frames, ",") + `]}`)
		}
	}
	expect := func(want int) {
		t.Helper()
		await.Until(t, fmt.Sprint(want, " different readings in the table"), func() bool {
			distinct, _ := stored()
			return distinct >= want
		})
		await.Until(t, "the feed's end", func() bool { return c.unconfirmed(target[0]) == 0 })
		if _, rows := stored(); rows != want {
			t.Fatalf("the table has %d rows, want %d", rows, want)
		}
	}
	hear(early, 1)
	expect(early)

	// The backup has readings that the table lacks.
	check(forwarder.Pause())
	hear(early, 2)
	c.readings(2 * early)
	backup := filepath.Join(t.TempDir(), "backup")
	c.reweave("backup", backup)
	check(forwarder.Resume())

	// The table gets readings that the backup lacks, some of meters that it does not know.
	c.register(meters)
	hear(meters, 4)
	c.reweave("cluster", "split") // so some are of shards that it does not know either
	hear(meters, 5)
	expect(2*early + 2*meters)

	// The spool takes new readings, a late one, and further copies of ones that were delivered.
	for _, n := range c.nodes {
		n.Kill()
		check(os.RemoveAll(n.Data))
	}
	hear(meters, 3, 4, 5, 6)
	said, nodes := c.restore(backup, witness...)
	if !strings.Contains(said, "150 sessions") || !strings.Contains(said, "400 later readings") {
		t.Errorf("restore said:\n%s", said)
	}
	expect(2*early + 2*meters + 2*early)
	c.reweave("cluster", "split", "5", "2") // which gives the lost children's numbers to others
	c.register(meters)
	expect(2*early + 4*meters)

	// The new site is lost too, before it has a backup of its own.
	for _, n := range nodes {
		n.Kill()
	}
	hear(meters, 5, 6, 7)
	c.restore(backup, witness...)
	c.register(meters)
	expect(2*early + 5*meters)
	if !forwarder.Running() || !g.agent.Running() {
		t.Error("the forwarder or the agent has stopped")
	}
}
