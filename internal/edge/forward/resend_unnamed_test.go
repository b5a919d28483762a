//go:build integration

package forward_test

import (
	"path/filepath"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/await"
)

// The topic and the tables stop at different rounds, and the restore reads only one table.
func TestAStoreThatARestoreHasNotReadGetsEachReadingOnce(t *testing.T) {
	t.Parallel()
	const meters = 100
	c, db, kafka, backup := startCluster(t), startPostgres(t), startKafka(t), filepath.Join(t.TempDir(), "backup")
	topic, toTopic := follow(t, kafka.ListenAddrs()), []string{"kafka", kafka.ListenAddrs()[0], "--user", "ops"} // the first fails the test on any repeat
	fillTopic := func(rounds int) {
		t.Helper()
		forwarder := c.forward(toTopic...)
		await.Until(t, "the topic's readings", func() bool { return topic.count() == rounds*meters && c.unconfirmed("kafka") == 0 })
		check(forwarder.Stop(t.Context()))
	}
	fill := func(table string, rounds int) {
		t.Helper()
		defer c.forward("postgres", db.url, "--table", table, "--name", consumerName+"/"+table).Kill()
		await.Until(t, "the feed's end", func() bool { return c.unconfirmed(table) == 0 })
		if distinct, all := db.count("SELECT count(DISTINCT (dev_eui, fcnt)) FROM "+table), db.count("SELECT count(*) FROM "+table); distinct != rounds*meters || all != distinct {
			t.Errorf("%s has %d of %d readings, in %d rows", table, distinct, rounds*meters, all)
		}
	}
	c.register(meters)
	for _, name := range []string{"named", "behind", "ahead", "kafka"} {
		c.reweave("consumers", "register", consumerName+"/"+name)
	}
	c.sendRound(meters, 1)
	fill("behind", 1)
	c.reweave("backup", backup)
	c.sendRound(meters, 2)
	fill("named", 2)
	c.reweave("cluster", "split")
	c.sendRound(meters, 3)
	fillTopic(3)
	c.sendRound(meters, 4)
	fill("ahead", 4)
	heard := time.Now()
	for _, n := range c.nodes {
		n.Kill()
	}

	c.restore(backup, "--postgres", db.url, "--table", "named")
	for _, fcnt := range []uint32{2, 3, 5} {
		c.sendRoundHeard(meters, fcnt, heard)
	}
	fill("ahead", 5)
	c.sendRoundHeard(meters, 4, heard) // from a station that is late, so it meets a new forwarder
	for _, table := range []string{"named", "behind", "ahead"} {
		fill(table, 5)
	}
	fillTopic(5)
}
