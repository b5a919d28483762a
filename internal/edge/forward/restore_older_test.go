//go:build integration

package forward_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/pki"
)

func TestANewerBackupAfterAnOlderOneLosesNoReading(t *testing.T) {
	t.Parallel()
	const meters = 100
	c, db, broker := startCluster(t), startPostgres(t), startKafka(t)
	topic := follow(t, broker.ListenAddrs()) // which fails the test on any repeat
	targets := [][]string{{"postgres", db.url}, {"kafka", broker.ListenAddrs()[0], "--user", "ops"}}
	witnesses := [][]string{{"--postgres", db.url}, append([]string{"--kafka"}, targets[1][1:]...)}
	both := append(witnesses[0], witnesses[1]...)
	send := func(fcnt uint32) { c.sendRound(meters, fcnt) }
	forwardUpTo := func(want int) {
		t.Helper()
		for _, target := range targets {
			defer c.forward(target...).Kill()
		}
		rows := func() int { return db.count("SELECT count(*) FROM reweave_readings") }
		await.Until(t, "the readings in each", func() bool { return rows() >= want && topic.count() >= want })
		if rows() != want || topic.count() != want {
			t.Fatalf("the table has %d readings and the topic %d, want %d", rows(), topic.count(), want)
		}
	}
	older, newer := filepath.Join(t.TempDir(), "older"), filepath.Join(t.TempDir(), "newer")
	c.register(meters)
	for _, target := range targets { // or the second would begin after what the first has confirmed
		c.reweave("consumers", "register", consumerName+"/"+target[0])
	}
	send(1)
	forwardUpTo(meters)
	c.reweave("backup", older)
	send(2)
	c.readings(2 * meters)
	c.reweave("backup", newer)
	for _, n := range c.nodes {
		n.Kill()
	}

	_, nodes := c.restore(older, both...)
	send(3)
	forwardUpTo(2 * meters)
	for _, n := range nodes {
		n.Kill()
	}
	for _, witness := range witnesses {
		args := append([]string{"restore", newer, filepath.Join(t.TempDir(), "refused")}, witness...)
		if said, err := exec.CommandContext(t.Context(), binary, args...).CombinedOutput(); err == nil || !strings.Contains(string(said), "readings of this backup") {
			t.Fatalf("a restore with %s said: %s", witness[0], said)
		}
	}
	c.restore(newer, append(both, "--accept-repeats")...)
	send(4)
	forwardUpTo(4 * meters)
}

func TestARestoreAsksNothingOfShardsThatAnEarlierOneUndid(t *testing.T) {
	t.Parallel()
	const meters = 100
	c, db := startCluster(t), startPostgres(t)
	first, second := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
	forward := func(fcnt uint32) {
		defer c.forward("postgres", db.url).Kill()
		c.sendRound(meters, fcnt)
		await.Until(t, "the readings", func() bool { return db.count("SELECT count(*) FROM reweave_readings") == int(fcnt*meters) })
		await.Until(t, "their confirmation", func() bool { return c.unconfirmed("postgres") == 0 })
	}
	c.register(meters)
	c.reweave("backup", first)
	c.reweave("cluster", "split")
	forward(1)
	for _, n := range c.nodes {
		n.Kill()
	}
	c.restore(first, "--postgres", db.url)
	forward(2)
	c.reweave("backup", second)
	db.count("WITH gone AS (DELETE FROM reweave_readings RETURNING 1) SELECT count(*) FROM gone")
	run(t, binary, "restore", second, filepath.Join(t.TempDir(), "restored"), "--postgres", db.url)
}

// sendRound returns once a reading of each meter is acknowledged.
func (c *cluster) sendRound(meters, fcnt uint32) { c.sendRoundHeard(meters, fcnt, time.Time{}) }

func (c *cluster) sendRoundHeard(meters, fcnt uint32, heard time.Time) {
	station := must(client.NewStation(must(c.Issue(pki.StationIdentity(1))), client.StationOptions{}))
	defer station.Close()
	for meter := range meters {
		check(station.Offer(&api.Report{Id: uint64(fcnt*meters + meter), Frame: onAir(meter, fcnt), FrequencyHz: 868_100_000, DataRate: 7}, heard))
	}
	check(station.Flush(c.t.Context()))
}

func TestTwoRestoresOfOneBackupAreToldApart(t *testing.T) {
	t.Parallel()
	const meters = 60
	c, db := startCluster(t), startPostgres(t)
	monday, tuesday := filepath.Join(t.TempDir(), "monday"), filepath.Join(t.TempDir(), "tuesday")
	forwardUpTo := func(rounds int) {
		t.Helper()
		defer c.forward("postgres", db.url).Kill()
		await.Until(t, "the readings", func() bool {
			return db.count("SELECT count(DISTINCT (dev_eui, fcnt)) FROM reweave_readings") == rounds*meters
		})
		if rows := db.count("SELECT count(*) FROM reweave_readings"); rows != rounds*meters {
			t.Fatalf("the table has %d readings, want %d", rows, rounds*meters)
		}
	}
	var nodes []*localcluster.Process
	loseAndRestore := func(file string, flags ...string) {
		for _, n := range nodes {
			n.Kill()
		}
		_, nodes = c.restore(file, append(flags, "--postgres", db.url)...)
	}
	c.register(meters)
	c.sendRound(meters, 1)
	forwardUpTo(1)
	c.reweave("backup", monday)
	for _, n := range c.nodes {
		n.Kill()
	}
	loseAndRestore(monday)
	c.sendRound(meters, 2)
	c.reweave("backup", tuesday)
	loseAndRestore(monday)
	c.sendRound(meters, 3)
	forwardUpTo(2)
	loseAndRestore(tuesday, "--accept-repeats")
	c.sendRound(meters, 3) // whose counters the table has closed
	c.sendRound(meters, 4)
	forwardUpTo(4)
}

func TestARestoreClosesTheCountersOfAHistoryWithOtherSplits(t *testing.T) {
	t.Parallel()
	const meters = 100
	c, db := startCluster(t), startPostgres(t)
	monday, tuesday := filepath.Join(t.TempDir(), "monday"), filepath.Join(t.TempDir(), "tuesday")
	c.register(meters)
	c.reweave("backup", monday)
	c.reweave("cluster", "split", "0")
	c.reweave("backup", tuesday)
	for _, n := range c.nodes {
		n.Kill()
	}
	c.restore(monday, "--accept-repeats")
	await.Until(t, "a healthy cluster", func() bool {
		return exec.CommandContext(t.Context(), binary, "status", "--nodes-only", "--credential", c.Dir.Admin()).Run() == nil
	})
	c.reweave("cluster", "split", "1") // so Tuesday's has sealed one shard with rows, and has the numbers of two others elsewhere
	c.forward("postgres", db.url)
	c.sendRound(meters, 1)
	await.Until(t, "the readings", func() bool { return db.count("SELECT count(*) FROM reweave_readings") == meters })
	if said := run(t, binary, "restore", tuesday, filepath.Join(t.TempDir(), "restored"), "--postgres", db.url); !strings.Contains(said, "100 later readings") {
		t.Errorf("restore said:\n%s", said)
	}
}

func TestARestoreLeavesTheCollectedShare(t *testing.T) {
	t.Parallel()
	const meters = 10
	c, db, backup := startCluster(t), startPostgres(t), filepath.Join(t.TempDir(), "backup")
	c.register(meters)
	c.forward("postgres", db.url)
	c.sendRound(meters, 1)
	c.readings(meters)
	c.reweave("backup", backup)
	c.sendRound(meters, 3)
	c.sendRound(meters, 4)
	await.Until(t, "the readings", func() bool { return db.count("SELECT count(*) FROM reweave_readings") == 3*meters })
	for _, n := range c.nodes {
		n.Kill()
	}
	c.restore(backup, "--postgres", db.url)
	if said := c.reweave("report"); !strings.Contains(said, "75.00% of 40 came") {
		t.Errorf("the report says:\n%s", said)
	}
}

func TestARestoreFindsTheRowsOfShardsThatHaveNoCursor(t *testing.T) {
	t.Parallel()
	const meters = 100
	c, db, backup := startCluster(t), startPostgres(t), filepath.Join(t.TempDir(), "backup")
	c.register(meters)
	c.reweave("backup", backup)
	c.reweave("cluster", "split")
	forwarder := c.forward("postgres", db.url)
	c.sendRound(meters, 1)
	await.Until(t, "the readings", func() bool { return db.count("SELECT count(*) FROM reweave_readings") == meters })
	forwarder.Kill()
	db.count("WITH gone AS (DELETE FROM reweave_readings_cursors WHERE shard IN (SELECT shard FROM reweave_readings) RETURNING 1) SELECT count(*) FROM gone")
	if said := run(t, binary, "restore", backup, filepath.Join(t.TempDir(), "restored"), "--postgres", db.url); !strings.Contains(said, "100 later readings") {
		t.Errorf("restore said:\n%s", said)
	}
}

func TestAForwarderWithNewCursorsGoesOnInANewerBackupsChildren(t *testing.T) {
	t.Parallel()
	const meters = 100
	c, db := startCluster(t), startPostgres(t)
	older, newer := filepath.Join(t.TempDir(), "older"), filepath.Join(t.TempDir(), "newer")
	forward := func(fcnt uint32) (running bool) {
		forwarder := c.forward("postgres", db.url)
		defer forwarder.Kill()
		c.sendRound(meters, fcnt)
		await.Until(t, "the readings and their confirmation, or the forwarder's end", func() bool {
			return !forwarder.Running() || db.count("SELECT count(*) FROM reweave_readings") == int(fcnt*meters) && c.unconfirmed("postgres") == 0
		})
		return forwarder.Running()
	}
	c.register(meters)
	c.reweave("backup", older)
	c.reweave("cluster", "split")
	first := forward(1)
	c.reweave("backup", newer)
	for _, n := range c.nodes {
		n.Kill()
	}
	_, nodes := c.restore(older, "--postgres", db.url)
	db.count("WITH gone AS (DELETE FROM reweave_readings_cursors RETURNING 1) SELECT count(*) FROM gone")
	if !first || !forward(2) {
		t.Fatal("the forwarder ended too soon")
	}
	for _, n := range nodes {
		n.Kill()
	}
	c.restore(newer, "--postgres", db.url)
	if !forward(3) {
		t.Error("the forwarder has ended")
	}
}
