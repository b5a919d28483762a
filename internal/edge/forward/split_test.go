//go:build integration

package forward_test

import (
	"context"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"fernmoor.example/reweave/internal/lab/await"
)

func TestEveryTargetFollowsSplits(t *testing.T) {
	t.Parallel()
	c, db, kafka, broker := startCluster(t), startPostgres(t), startKafka(t), startMosquitto(t, "log_type debug")
	table, topic := c.forward("postgres", db.url), c.forward("kafka", kafka.ListenAddrs()[0], "--user", "ops")
	for _, share := range []string{"1/2", "2/2"} {
		c.forward("mqtt", broker.url(), "--allow-unsubscribed", "--share", share)
	}
	committed, stop := follow(t, kafka.ListenAddrs()), c.load(5000, faultRate)
	inTurn(t, db.stored,
		func() { c.reweave("cluster", "split", "0", "1", "2") },
		func() { // the stores are behind by a split
			table.Kill()
			topic.Kill()
			c.reweave("cluster", "split", "3", "4")
			check(table.Start())
			check(topic.Start())
		},
		func() { // as when a standby from before the splits takes over, though the children's readings were confirmed
			check(db.with(func(ctx context.Context, conn *pgx.Conn) error {
				_, err := conn.Exec(ctx, `LOCK reweave_readings_cursors; DELETE FROM reweave_readings_cursors WHERE shard >= 12;
					UPDATE reweave_readings_cursors SET next_offset = next_offset - 20 WHERE shard < 5;
					DELETE FROM reweave_readings r WHERE NOT EXISTS (SELECT FROM reweave_readings_cursors c WHERE r.shard = c.shard AND feed_offset < next_offset)`)
				return err
			}))
			restart(table)
		})
	sent := stop()
	await.Until(t, "every reading to be forwarded and confirmed", func() bool {
		return db.stored() >= sent && committed.count() >= sent && c.unconfirmed("postgres")+c.unconfirmed("kafka")+c.unconfirmed("mqtt") == 0
	})
	published := 0
	for _, times := range arrivals(broker) {
		published += times
	}
	if distinct := db.count("SELECT count(DISTINCT (dev_eui, fcnt)) FROM reweave_readings"); distinct != sent || db.stored() != sent || committed.count() != sent || published != sent {
		t.Errorf("of %d readings, the table has %d in %d rows, the topic %d, and the broker %d", sent, distinct, db.stored(), committed.count(), published)
	}
	if doubted := c.inDoubt("mqtt"); len(doubted) > 0 || strings.Contains(logOf(topic), "has failed") {
		t.Errorf("%d readings are in doubt, and the log is:\n%s", len(doubted), logOf(topic))
	}

	// A table that is new begins where its name does, in every shard.
	c.forward("postgres", db.url, "--table", "second", "--name", "ops/second")
	await.Until(t, "the new table's cursors", func() bool { return db.count("SELECT count(*) FROM second_cursors") == 12+10 })
}
