//go:build integration

package forward_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/edge/forward/postgres"
	"fernmoor.example/reweave/internal/lab/await"
)

// connectTable returns a new forwarder's way to commit a batch of shard 0.
func connectTable(t *testing.T, url string) (commit func(*api.ReadingBatch) error) {
	ctx, cancel := context.WithTimeout(t.Context(), forward.StorePatience)
	defer cancel()
	conn, cursors, err := must(postgres.New(url, "reweave_readings")).Open(ctx, forward.Source{Cluster: "c", Log: slog.New(slog.DiscardHandler)}, forward.Initial{0: {0: 0}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close(context.Background()) })
	return func(b *api.ReadingBatch) error {
		ctx, cancel := context.WithTimeout(t.Context(), await.Patience)
		defer cancel()
		_, err := conn.Commit(ctx, cursors, []*api.ReadingBatch{b})
		return err
	}
}

func batchAt(offset uint64) *api.ReadingBatch {
	return &api.ReadingBatch{Readings: []*api.Reading{readingAt(offset)}}
}

func TestLostCommitsAreStoredAgainWhileNoReadingsFlow(t *testing.T) {
	t.Parallel()
	c, db := startCluster(t), startPostgres(t)
	c.forward("postgres", db.url)
	c.fiveMeters()(0)
	db.awaitCount(t, 5, "reweave_readings")
	const loseCommits = "UPDATE reweave_readings_cursors SET next_offset = 0; DELETE FROM reweave_readings;"
	for _, connection := range []string{
		"", // which outlives a failover behind a pooler
		"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()",
	} {
		await.Until(t, "their confirmation", func() bool { return c.unconfirmed("postgres") == 0 })
		db.exec("LOCK reweave_readings_cursors; %s", loseCommits+connection)
		db.awaitCount(t, 5, "reweave_readings")
	}
}

func TestACommitNoticesThatAnotherShardsWasLost(t *testing.T) {
	t.Parallel()
	db := startPostgres(t)
	commit, quiet := connectTable(t, db.url), batchAt(0)
	quiet.Shard = 1
	db.exec("INSERT INTO reweave_readings_cursors VALUES (1, 0, 'c')")
	check(commit(quiet))
	db.exec("UPDATE reweave_readings_cursors SET next_offset = 0; DELETE FROM reweave_readings")
	if err := commit(batchAt(0)); err == nil || !strings.Contains(err.Error(), "gone back") {
		t.Errorf("the next commit gave %v", err)
	}
}

func TestAForwarderPassesOverSilentAndReadOnlyHosts(t *testing.T) {
	t.Parallel()
	silent := must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	standby, primary := startPostgres(t, "-c", "default_transaction_read_only=on"), startPostgres(t)
	check(connectTable(t, fmt.Sprintf("postgres://test@%s,127.0.0.1:%s,127.0.0.1:%s/postgres", silent.Addr(), standby.port, primary.port))(batchAt(0)))
	primary.awaitCount(t, 1, "reweave_readings")
}

func TestInsertedAtRisesThoughTheDatabasesClockStepsBack(t *testing.T) {
	t.Parallel()
	db := startPostgres(t, "-c", "search_path=public,pg_catalog")
	const setClock = "CREATE OR REPLACE FUNCTION public.statement_timestamp() RETURNS timestamptz LANGUAGE sql AS $$SELECT timestamptz '%s'$$;"
	db.exec(setClock+secondTables, "2027-01-05 12:00+00")
	first, second := connectTable(t, db.url), connectTable(t, db.url)
	check(first(batchAt(0)))
	db.exec(setClock, "2027-01-05 11:00+00")
	check(second(batchAt(1)))
	check(first(batchAt(2)))
	db.exec(setClock, "2027-01-05 13:00+00")
	check(first(batchAt(3)))
	if n := db.count("SELECT count(*) FROM reweave_readings a, reweave_readings b WHERE a.feed_offset < b.feed_offset AND a.inserted_at < b.inserted_at"); n != 6 {
		t.Errorf("%d of the 6 pairs of rows are in order", n)
	}
	if n := db.count("SELECT feed_offset FROM reweave_readings WHERE inserted_at = '2027-01-05 13:00+00'"); n != 3 {
		t.Error("inserted_at does not follow the clock once that has caught up")
	}
}

func TestAnInterruptedDetachHoldsUpNoReadings(t *testing.T) {
	t.Parallel()
	db := startPostgres(t)
	commit := connectTable(t, db.url)
	db.exec("CREATE TABLE leaving PARTITION OF reweave_readings FOR VALUES FROM (MINVALUE) TO (MAXVALUE)")
	check(commit(batchAt(0)))
	check(db.with(func(ctx context.Context, longQuery *pgx.Conn) error {
		must(must(longQuery.Begin(ctx)).Exec(ctx, "SELECT FROM reweave_readings"))
		detached := make(chan error, 1)
		go func() {
			detached <- db.with(func(ctx context.Context, owner *pgx.Conn) error {
				_, err := owner.Exec(ctx, "ALTER TABLE reweave_readings DETACH PARTITION leaving CONCURRENTLY")
				return err
			})
		}()
		const waiting = "pg_locks WHERE locktype = 'virtualxid' AND NOT granted"
		db.awaitCount(t, 1, waiting)
		if err := commit(batchAt(1)); err == nil || !strings.Contains(err.Error(), "leaving is being detached") {
			t.Errorf("while the owner's statement runs: %v", err)
		}
		db.exec("SELECT pg_cancel_backend(pid) FROM " + waiting)
		if <-detached == nil {
			t.Error("the statement was not interrupted")
		}
		return nil
	}))
	await.Until(t, "the next reading to be stored", func() bool { return commit(batchAt(1)) == nil })
	db.awaitCount(t, 1, "reweave_readings WHERE feed_offset = 1")
	db.awaitCount(t, 1, "leaving")
}

func TestTypesKeepTheirLettersInADatabaseThatIsNotUTF8(t *testing.T) {
	t.Parallel()
	db := startPostgres(t)
	db.exec("CREATE DATABASE latin ENCODING 'LATIN1' LOCALE 'C' TEMPLATE template0")
	db.url = strings.TrimSuffix(db.url, "postgres") + "latin"
	commit, offset := connectTable(t, db.url), uint64(0)
	db.url += "?client_encoding=UTF8"
	for name, want := range map[string]string{"Wärmezähler": "Wärmezähler", "水 1": `\u6c34 1`} {
		b := batchAt(offset)
		b.Types, b.Readings[0].Labels = []string{name}, &api.Labels{ExternalId: name, Tags: []*api.Tag{{Name: name, Value: name}}}
		check(commit(b))
		if db.count("SELECT count(*) FROM reweave_readings WHERE type = $1 AND external_id = $1 AND tags ->> $1 = $1", want) != 1 {
			t.Errorf("no row has the type %s", want)
		}
		offset++
	}
}

func TestARoleThatOwnsOneTableAddsThatOnesColumns(t *testing.T) {
	t.Parallel()
	db := startPostgres(t)
	db.exec(secondTables + writerRole)
	for _, table := range []string{"reweave_readings", "reweave_readings_cursors"} {
		db.exec("ALTER TABLE %s OWNER TO writer", table)
		connectTable(t, db.writerURL())
		if db.count("SELECT count(inserted_at) FROM "+table) != 0 {
			t.Errorf("%s lacks its new column", table)
		}
		db.exec("ALTER TABLE %[1]s OWNER TO test, DROP IF EXISTS inserted_at; GRANT SELECT, INSERT, UPDATE ON %[1]s TO writer", table)
	}
}

// The planner calls the job's function once it has chosen the partitions, and the gate holds it there.
func TestAJobThatIsBeingPlannedMissesNoRowOfANewPartition(t *testing.T) {
	t.Parallel()
	db := startPostgres(t)
	commit := connectTable(t, db.url)
	check(commit(batchAt(0)))
	db.exec(`CREATE TABLE gate AS SELECT max(inserted_at) AS seen FROM reweave_readings;
		CREATE FUNCTION seen() RETURNS timestamptz STABLE LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT seen FROM gate); END$$`)
	loaded, committed := make(chan int, 1), make(chan error, 1)
	check(db.with(func(ctx context.Context, keeper *pgx.Conn) error {
		must(must(keeper.Begin(ctx)).Exec(ctx, "LOCK gate"))
		go func() { loaded <- db.count("SELECT count(*) FROM reweave_readings WHERE inserted_at > seen()") }()
		db.awaitCount(t, 1, "pg_locks WHERE NOT granted")
		late := readingAt(1)
		late.TimeUnixMs -= 50 * 3600_000
		go func() { committed <- commit(&api.ReadingBatch{Readings: []*api.Reading{late, readingAt(2)}}) }()
		await.Until(t, "the forwarder to commit or wait", func() bool {
			return len(committed) > 0 || db.count("SELECT count(*) FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND query LIKE '%pg_locks%'") > 0
		})
		return nil
	}))
	if check(<-committed); <-loaded != 0 {
		t.Error("the job saw a part of the transaction's rows, and will never ask for the rest")
	}
}

func TestARestoreReadsTheHostThatTheForwarderWritesTo(t *testing.T) {
	t.Parallel()
	standby, primary := startPostgres(t, "-c", "search_path=public,pg_catalog"), startPostgres(t)
	connectTable(t, standby.url)
	standby.exec(`CREATE FUNCTION public.pg_is_in_recovery() RETURNS boolean LANGUAGE sql AS 'SELECT true';
		ALTER DATABASE postgres SET default_transaction_read_only = on`)
	check(connectTable(t, primary.url)(batchAt(0)))
	const refused = -1
	for url, want := range map[string]int{
		fmt.Sprintf("postgres://test@127.0.0.1:%s,127.0.0.1:%s/postgres", standby.port, primary.port): 1,
		standby.url: refused,
		standby.url + "?target_session_attrs=standby": 0,
	} {
		got := refused
		stored, err := must(postgres.New(url, "reweave_readings")).OpenStored(t.Context(), "c")
		if err == nil {
			got = len(must(stored.Samples(t.Context())))
			stored.Close(t.Context())
		}
		if got != want {
			t.Errorf("%s gave %d samples, want %d: %v", url, got, want, err)
		}
	}
}

func TestABacklogClearsUnderAStatementTimeout(t *testing.T) {
	t.Parallel()
	c, db := startCluster(t), startPostgres(t)
	check(c.forward("postgres", db.url).Stop(t.Context()))
	db.exec(`CREATE FUNCTION time_out() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
			IF count(*) > 600 FROM added THEN RAISE query_canceled; END IF; RETURN NULL; END$$;
		CREATE TRIGGER slow AFTER INSERT ON reweave_readings REFERENCING NEW TABLE AS added EXECUTE FUNCTION time_out()`)
	sent := c.backlog(10_000)
	c.forward("postgres", db.url)
	db.awaitCount(t, sent, "reweave_readings")
}

func TestAChangedPasswordFileIsReadAtTheNextConnection(t *testing.T) {
	t.Parallel()
	db, dir := startPostgres(t), t.TempDir()
	db.exec("CREATE ROLE writer LOGIN SUPERUSER PASSWORD 'second'")
	db.exec("DO $$BEGIN EXECUTE format('COPY (VALUES (%%L), (%%L)) TO %%L', 'host all test all trust', 'host all all all password', current_setting('hba_file')); END$$; SELECT pg_reload_conf()")
	await.Until(t, "a password to be needed", func() bool { return (&database{url: db.writerURL()}).count("SELECT 1") != 1 })
	file := filepath.Join(dir, "pgpass")
	check(os.WriteFile(file, []byte("*:*:*:writer:first"), 0o600))
	table := must(postgres.New(db.writerURL()+"?passfile="+file, "reweave_readings"))
	check(os.WriteFile(file, []byte("*:*:*:writer:second"), 0o600))
	conn, _, err := table.Open(t.Context(), forward.Source{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	conn.Close(t.Context())
}

func TestAQueryThatKnowsEveryPartitionHoldsUpNoNewConnection(t *testing.T) {
	t.Parallel()
	db := startPostgres(t)
	db.exec(secondTables + "CREATE TABLE rest PARTITION OF reweave_readings DEFAULT; CREATE TABLE gate ()")
	check(db.with(func(ctx context.Context, keeper *pgx.Conn) error {
		must(must(keeper.Begin(ctx)).Exec(ctx, "LOCK gate"))
		go db.count("SELECT count(*) FROM reweave_readings, gate")
		db.awaitCount(t, 1, "pg_locks WHERE NOT granted")
		if err := connectTable(t, db.url)(batchAt(0)); err != nil {
			t.Error(err)
		}
		return nil
	}))
}

// The long query is blocked by the time of the second connection, which would therefore wait without end.
func TestAForwarderThatReconnectsDoesNotWaitForTheSameQueriesAgain(t *testing.T) {
	t.Parallel()
	db := startPostgres(t)
	connectTable(t, db.url)
	db.exec("CREATE TABLE gate ()")
	ctx, cancel := context.WithTimeout(t.Context(), await.Patience)
	defer cancel()
	table, heard := must(postgres.New(db.url, "reweave_readings")), readingAt(0).TimeUnixMs
	store := func(offset uint64) error {
		conn, cursors, err := table.Open(ctx, forward.Source{Cluster: "c"}, nil)
		check(err)
		defer conn.Close(ctx)
		_, err = conn.Commit(ctx, cursors, []*api.ReadingBatch{{Readings: []*api.Reading{{Offset: offset, TimeUnixMs: heard}}}})
		return err
	}
	if err := db.with(func(_ context.Context, keeper *pgx.Conn) error {
		must(must(keeper.Begin(ctx)).Exec(ctx, "LOCK gate"))
		dump := must(pgx.Connect(ctx, db.url))
		must(dump.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM reweave_readings"))
		check(store(0))
		go func() {
			defer dump.Close(ctx)
			_, _ = dump.Exec(ctx, "SELECT FROM gate") // until the test ends
		}()
		db.awaitCount(t, 1, "pg_locks WHERE NOT granted")
		return store(1)
	}); err != nil {
		t.Error(err)
	}
}

// A prepared query keeps its list of partitions until its transaction ends.
func TestAPreparedQueryMissesNoRowAcrossMidnight(t *testing.T) {
	t.Parallel()
	db, ctx := startPostgres(t), t.Context()
	midnight := time.Date(2020, 1, 6, 0, 0, 0, 0, time.UTC)
	table := must(postgres.New(db.url, "reweave_readings"))
	conn, cursors, err := table.Open(ctx, forward.Source{Cluster: "c", Log: slog.New(slog.DiscardHandler)}, forward.Initial{0: {0: 0}})
	check(err)
	defer conn.Close(ctx)
	store := func(sinceMidnight time.Duration) (partitions int) {
		table.Now = func() time.Time { return midnight.Add(sinceMidnight) }
		must(conn.Commit(ctx, cursors, []*api.ReadingBatch{{Readings: []*api.Reading{{Offset: cursors[0], TimeUnixMs: table.Now().UnixMilli()}}}}))
		return db.count("SELECT count(*) FROM pg_inherits WHERE inhparent = 'reweave_readings'::regclass")
	}
	if n := store(-time.Hour); n != 1 {
		t.Errorf("an hour before midnight, the table has %d partitions", n)
	}
	store(-10 * time.Minute)
	job := must(pgx.Connect(ctx, db.url))
	defer job.Close(ctx)
	tx := must(job.Begin(ctx))
	for want := 2; want <= 3; want++ {
		var rows int
		if check(tx.QueryRow(ctx, "SELECT count(*) FROM reweave_readings").Scan(&rows)); rows != want {
			t.Errorf("the job sees %d rows of %d", rows, want)
		}
		store(time.Second)
	}
	check(tx.Commit(ctx))
	db.exec("ALTER TABLE reweave_readings_200106 RENAME TO owners")
	if n := store(24*time.Hour - time.Minute); n != 2 {
		t.Errorf("where the owner makes them, the table has %d partitions", n)
	}
}

func TestATableThatFollowsARenamedOneGetsItsIndex(t *testing.T) {
	t.Parallel()
	db := startPostgres(t)
	connectTable(t, db.url)
	for _, change := range []string{"", "ALTER TABLE reweave_readings RENAME TO old", ""} {
		db.exec("DROP TABLE reweave_readings_cursors; %s", change)
		connectTable(t, db.url)
		if n := db.count("SELECT count(*) FROM pg_indexes WHERE tablename = 'reweave_readings' AND indexdef ~ 'dev_eui'"); n != 1 {
			t.Errorf("after %q, the table has %d indexes of meters", change, n)
		}
	}
}

func TestAnOpenAnalyzePutsOffTomorrowsPartitionAndNoReading(t *testing.T) {
	t.Parallel()
	db, ctx := startPostgres(t), t.Context()
	midnight := time.Date(2020, 1, 6, 0, 0, 0, 0, time.UTC)
	table := must(postgres.New(db.url, "reweave_readings"))
	conn, cursors, err := table.Open(ctx, forward.Source{Cluster: "c", Log: slog.New(slog.DiscardHandler)}, forward.Initial{0: {0: 0}})
	check(err)
	defer conn.Close(ctx)
	store := func(sinceMidnight time.Duration, partitions int) {
		patient, cancel := context.WithTimeout(ctx, forward.StorePatience)
		defer cancel()
		table.Now = func() time.Time { return midnight.Add(sinceMidnight) }
		must(conn.Commit(patient, cursors, []*api.ReadingBatch{{Readings: []*api.Reading{{Offset: cursors[0], TimeUnixMs: table.Now().UnixMilli()}}}}))
		if n := db.count("SELECT count(*) FROM pg_inherits WHERE inhparent = 'reweave_readings'::regclass"); n != partitions || patient.Err() != nil {
			t.Fatalf("at %v, the table has %d partitions: %v", sinceMidnight, n, patient.Err())
		}
	}
	store(-time.Hour, 1)
	owner := must(pgx.Connect(ctx, db.url))
	defer owner.Close(ctx)
	must(owner.Exec(ctx, "BEGIN; ANALYZE reweave_readings"))
	store(-14*time.Minute, 1)
	must(owner.Exec(ctx, "COMMIT"))
	store(-9*time.Minute, 2)
}
