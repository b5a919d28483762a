//go:build integration

package forward_test

import (
	"context"
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/edge/forward/postgres"
	"fernmoor.example/reweave/internal/lab/await"
)

// openTable returns a forwarder's way to commit batches of shard 0 and its children, and the transaction of a rival that has the cursors.
func openTable(t *testing.T, ownersSettings ...string) (db *database, commit func(...*api.ReadingBatch) (int, error), rival pgx.Tx) {
	t.Parallel()
	db = startPostgres(t)
	for _, setting := range ownersSettings {
		db.exec("CREATE ROLE metering; GRANT ALL ON SCHEMA public TO metering; CREATE ROLE writer LOGIN IN ROLE metering; ALTER ROLE writer SET %s", setting)
		db.url = db.writerURL()
	}
	conn, cursors, err := must(postgres.New(db.url, "reweave_readings")).Open(t.Context(), forward.Source{Cluster: "c", Log: slog.New(slog.DiscardHandler)}, forward.Initial{0: {0: 0}})
	check(err)
	other := must(pgx.Connect(t.Context(), db.url))
	t.Cleanup(func() { conn.Close(context.Background()); other.Close(context.Background()) })
	rival = must(other.Begin(t.Context()))
	must(rival.Exec(t.Context(), "SELECT FROM reweave_readings_cursors FOR UPDATE"))
	return db, func(batches ...*api.ReadingBatch) (int, error) {
		ctx, cancel := context.WithTimeout(t.Context(), forward.StorePatience)
		defer cancel()
		return conn.Commit(ctx, cursors, batches)
	}, rival
}

func readingAt(offset uint64) *api.Reading {
	return &api.Reading{Offset: offset, TimeUnixMs: time.Now().UnixMilli(), Payload: []byte{1}}
}

func TestAForwarderSeesTheChildsCursorThatItWaitedFor(t *testing.T) {
	db, commit, rival := openTable(t)
	must(rival.Exec(t.Context(), "INSERT INTO reweave_readings_cursors VALUES (2, 1, 'c'); CREATE TABLE rest (LIKE reweave_readings); ALTER TABLE reweave_readings ATTACH PARTITION rest DEFAULT"))
	stored := make(chan int)
	go func() {
		stored <- must(commit(&api.ReadingBatch{Children: []uint32{2, 3}}, &api.ReadingBatch{Shard: 2, Readings: []*api.Reading{readingAt(0), readingAt(1)}}))
	}()
	db.awaitCount(t, 1, "pg_stat_activity WHERE wait_event_type = 'Lock'")
	check(rival.Commit(t.Context()))
	if n := <-stored; n != 1 {
		t.Errorf("it stored %d readings, though its rival had stored one of the two", n)
	}
}

func TestAForwarderThatFreezesInACopyIsCutOff(t *testing.T) {
	for _, settings := range [][]string{nil, {"role = metering"}, {"statement_timeout = '2s'"}, {"track_activities = off"}} {
		t.Run(strings.Join(settings, ""), func(t *testing.T) {
			_, commit, rival := openTable(t, settings...)
			rows, frozen := io.Pipe()
			ended := make(chan struct{})
			go func() {
				defer close(ended)
				_, _ = rival.Conn().PgConn().CopyFrom(t.Context(), rows, "COPY reweave_readings FROM STDIN") // until it is cut off
			}()
			if n, err := commit(&api.ReadingBatch{Readings: []*api.Reading{readingAt(0)}}); n != 1 {
				t.Error(err)
			}
			frozen.Close()
			<-ended
		})
	}
}

func TestAnErasedReadingNeedsNoPartition(t *testing.T) {
	db, commit, rival := openTable(t)
	check(rival.Rollback(t.Context()))
	must(commit(&api.ReadingBatch{Readings: []*api.Reading{{Erased: true}, readingAt(1)}}))
	if n := db.count("SELECT count(*) FROM pg_inherits WHERE inhparent = 'reweave_readings'::regclass"); n != 1 {
		t.Errorf("the table has %d partitions", n)
	}
}

func TestATableWithoutItsCursorsGetsAllThatTheClusterStillHas(t *testing.T) {
	t.Parallel()
	c, db := startCluster(t), startPostgres(t)
	forwarder, send := c.forward("postgres", db.url), c.fiveMeters()
	for round := range 2 {
		send(0)
		db.awaitCount(t, 5*(round+1), "reweave_readings")
	}
	await.Until(t, "their confirmation", func() bool { return c.unconfirmed("postgres") == 0 })
	check(forwarder.Stop(t.Context()))
	db.exec("DELETE FROM reweave_readings WHERE fcnt = 2; DELETE FROM reweave_readings_cursors")
	check(forwarder.Start())
	db.awaitCount(t, 10, "reweave_readings")
	if log := logOf(forwarder); strings.Contains(log, "has failed") {
		t.Error(log)
	}
}

func TestANewStoreMayJoinAClusterThatIsInUse(t *testing.T) {
	t.Parallel()
	c, db, broker := startCluster(t), startPostgres(t), startKafka(t)
	send := c.fiveMeters()
	send(0)
	c.readings(5)
	check(c.admin.NewSubscription("earlier", client.SubscribeOptions{ToEnd: true}).Run(t.Context(), func(*api.ReadingBatch) error { return nil }))
	c.reweave("consumers", "register", consumerName+"/postgres")
	c.forward("postgres", db.url)
	c.forward("kafka", broker.ListenAddrs()[0], "--user", "ops")
	topic := follow(t, broker.ListenAddrs())
	send(0)
	db.awaitCount(t, 5, "reweave_readings")
	await.Until(t, "the topic", func() bool { return topic.count() == 5 })
}

func TestDeletedCursorsBeginAfterRowsThatTheNameHasNotConfirmed(t *testing.T) {
	t.Parallel()
	c, db := startCluster(t), startPostgres(t)
	c.reweave("consumers", "register", consumerName+"/behind")
	c.reweave("consumers", "register", consumerName+"/foreign")
	forwarder, send := c.forward("postgres", db.url), c.fiveMeters()
	send(0)
	db.awaitCount(t, 5, "reweave_readings")
	check(forwarder.Stop(t.Context()))
	db.exec("DELETE FROM reweave_readings_cursors")
	forwarder = c.forward("postgres", db.url, "--name", consumerName+"/behind")
	send(0)
	db.awaitCount(t, 10, "reweave_readings")
	check(forwarder.Stop(t.Context()))

	// Another cluster's rows have the same offsets, and stand for none of this one's readings.
	db.exec("DELETE FROM reweave_readings_cursors; CREATE TABLE rest PARTITION OF reweave_readings DEFAULT; UPDATE reweave_readings SET time = time - interval '1 year'")
	c.forward("postgres", db.url, "--name", consumerName+"/foreign")
	db.awaitCount(t, 20, "reweave_readings")
}
