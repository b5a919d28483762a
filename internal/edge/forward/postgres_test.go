//go:build integration

package forward_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/pki"
)

// secondTables are as the release of format level 2 made them.
const secondTables = `
CREATE TABLE reweave_readings (shard integer NOT NULL, feed_offset bigint NOT NULL, time timestamptz NOT NULL, dev_eui text NOT NULL,
	dev_addr text NOT NULL, session text NOT NULL, fcnt bigint NOT NULL, fport smallint, confirmed boolean NOT NULL, recovered boolean NOT NULL,
	payload bytea NOT NULL, stations text[] NOT NULL, PRIMARY KEY (shard, feed_offset, time)) PARTITION BY RANGE (time);
CREATE INDEX reweave_readings_meter ON reweave_readings (dev_eui, time);
CREATE TABLE reweave_readings_cursors (shard integer PRIMARY KEY, next_offset bigint NOT NULL, cluster text NOT NULL);
COMMENT ON TABLE reweave_readings_cursors IS 'Reweave feed cursors, version 2';`

const writerRole = `CREATE ROLE writer LOGIN; REVOKE CREATE ON SCHEMA public FROM public;
GRANT SELECT, INSERT, UPDATE ON reweave_readings, reweave_readings_cursors TO writer;`

func (db *database) exec(format string, args ...any) {
	check(db.with(func(ctx context.Context, conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, fmt.Sprintf(format, args...))
		return err
	}))
}

func (db *database) awaitCount(t *testing.T, want int, from string) {
	t.Helper()
	await.Until(t, fmt.Sprint(want, " rows in ", from), func() bool { return db.count("SELECT count(*) FROM "+from) == want })
}

func (db *database) writerURL() string { return strings.Replace(db.url, "test@", "writer@", 1) }

// fiveMeters registers them, and returns a way to have each send its next reading, as if heard some time ago.
func (c *cluster) fiveMeters() (send func(ago time.Duration)) {
	c.register(5)
	station := must(client.NewStation(must(c.Issue(pki.StationIdentity(1))), client.StationOptions{}))
	c.t.Cleanup(station.Close)
	var fcnt uint32
	return func(ago time.Duration) {
		fcnt++
		for meter := range uint32(5) {
			check(station.Offer(&api.Report{Id: uint64(5*fcnt + meter), Frame: onAir(meter, fcnt), FrequencyHz: 868_100_000, DataRate: 7}, time.Now().Add(-ago)))
		}
	}
}

func hoursAgo(hours time.Duration) string {
	return time.Now().Add(-hours * time.Hour).UTC().Format(time.RFC3339)
}

func TestPostgresUsesItsOwnersPartitionsAndFillsOnlyTheGaps(t *testing.T) {
	t.Parallel()
	c, db := startCluster(t), startPostgres(t, "-c", "timezone=Asia/Kolkata", "-c", "datestyle=SQL,DMY")
	check(c.forward("postgres", db.url).Stop(t.Context()))
	db.exec(`CREATE TABLE coming PARTITION OF reweave_readings FOR VALUES FROM ('%s') TO (MAXVALUE);
		CREATE TABLE past PARTITION OF reweave_readings FOR VALUES FROM (MINVALUE) TO ('%s')`, hoursAgo(1), hoursAgo(3))
	forwarder, send := c.forward("postgres", db.url), c.fiveMeters()
	send(0)
	db.awaitCount(t, 5, "coming")
	send(2 * time.Hour)
	send(50 * time.Hour)
	db.awaitCount(t, 15, "reweave_readings")
	db.awaitCount(t, 5, "past")
	db.awaitCount(t, 3, "pg_inherits WHERE inhparent = 'reweave_readings'::regclass")

	db.exec("DROP TABLE past; CREATE TABLE rest PARTITION OF reweave_readings DEFAULT")
	send(50 * time.Hour)
	db.awaitCount(t, 5, "rest")
	if log := logOf(forwarder); strings.Contains(log, "has failed") {
		t.Error(log)
	}
}

func TestPostgresGoesOnPastDetachedPartitions(t *testing.T) {
	t.Parallel()
	c, db := startCluster(t), startPostgres(t)
	table, noon := strings.Repeat("t", 55), time.Now().UTC().Truncate(24*time.Hour).Add(-12*time.Hour)
	c.forward("postgres", db.url, "--table", table)
	send, detached := c.fiveMeters(), []string{}
	for range 3 {
		send(time.Since(noon))
		db.awaitCount(t, 5, table)
		var partition string
		check(db.with(func(ctx context.Context, conn *pgx.Conn) error {
			return conn.QueryRow(ctx, "SELECT DISTINCT tableoid::regclass::text FROM "+table).Scan(&partition)
		}))
		db.exec("ALTER TABLE %s DETACH PARTITION %s", table, partition)
		detached = append(detached, partition)
	}
	for _, partition := range detached {
		db.awaitCount(t, 5, partition)
	}
}

func TestPostgresTellsTheOwnerWhatItMayNotDoItself(t *testing.T) {
	t.Parallel()
	c, db := startCluster(t), startPostgres(t)
	db.exec(secondTables+writerRole+"CREATE TABLE coming PARTITION OF reweave_readings FOR VALUES FROM ('%s') TO (MAXVALUE)", hoursAgo(1))
	forwarder, send := c.forward("postgres", db.writerURL()), c.fiveMeters()
	send(0)
	db.awaitCount(t, 5, "coming")
	obey := func(verb string) {
		awaitLogged(t, forwarder, "run: "+verb)
		_, sql, _ := strings.Cut(logOf(forwarder), "run: "+verb)
		sql, _, _ = strings.Cut(sql, ";")
		db.exec("%s", verb+sql)
	}
	obey("ALTER TABLE")
	send(50 * time.Hour)
	obey("CREATE TABLE")
	db.awaitCount(t, 5, "reweave_readings WHERE profile = 'lean' AND inserted_at > time + interval '49 hours'")
}

func TestPostgresTablesOfEarlierReleasesGainTheNewColumns(t *testing.T) {
	t.Parallel()
	c, db := startCluster(t), startPostgres(t)
	db.exec(secondTables+`CREATE TABLE past PARTITION OF reweave_readings FOR VALUES FROM (MINVALUE) TO ('%s');
		INSERT INTO reweave_readings VALUES (999, 0, '2020-01-01', 'e', 'a', 's', 1, 1, false, false, '', '{}');
		CREATE TABLE first (LIKE reweave_readings, type integer DEFAULT 7); CREATE TABLE first_cursors (LIKE reweave_readings_cursors INCLUDING ALL);
		COMMENT ON TABLE first_cursors IS 'Reweave feed cursors, version 1'`, hoursAgo(24))
	c.reweave("consumers", "register", consumerName+"/first")
	c.reweave("consumers", "register", consumerName+"/new")
	send := c.fiveMeters()

	// A long query keeps the columns from being added, but not the readings from being stored.
	check(db.with(func(ctx context.Context, conn *pgx.Conn) error {
		must(must(conn.Begin(ctx)).Exec(ctx, "SELECT FROM reweave_readings"))
		forwarder := c.forward("postgres", db.url)
		send(0)
		db.awaitCount(t, 6, "reweave_readings")
		return forwarder.Stop(ctx)
	}))
	c.forward("postgres", db.url)
	c.forward("postgres", db.url, "--table", "first", "--name", consumerName+"/first")
	c.forward("postgres", db.url, "--table", "fresh", "--name", consumerName+"/new")
	send(50 * time.Hour)
	const late = " WHERE fcnt = 2 AND profile = 'lean' AND inserted_at > time + interval '49 hours'"
	for _, table := range []string{"reweave_readings", "fresh"} {
		db.awaitCount(t, 3, table+late+" AND type IS NULL")
		db.awaitCount(t, 1, table+late+fmt.Sprintf(" AND type = 'acme/w''1' AND dev_eui = '%s'", fleet.EUI(1)))
	}
	db.awaitCount(t, 6, "reweave_readings WHERE inserted_at IS NULL AND ciphertext IS NULL")
	db.awaitCount(t, 5, "reweave_readings"+late+" AND length(ciphertext) = length(payload) AND length(app_s_key_fingerprint) = 6 AND NOT relayed")
	db.awaitCount(t, 5, "first"+late+" AND type = 7") // which is its owner's column
}
