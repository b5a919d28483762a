//go:build integration

package forward_test

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/edge/forward/postgres"
	"fernmoor.example/reweave/internal/lab/await"
)

// checkTables connects anew, and returns what the check of a quiet forwarder finds.
func checkTables(t *testing.T, table *postgres.Table) error {
	conn, cursors, err := table.Open(t.Context(), forward.Source{Cluster: "c", Log: slog.New(slog.DiscardHandler)}, forward.Initial{0: {0: 0}})
	if err == nil {
		defer conn.Close(t.Context())
		_, err = conn.Commit(t.Context(), cursors, nil)
	}
	return err
}

func TestTablesWithTheSameOidsInAnotherInstanceAreNew(t *testing.T) {
	t.Parallel()
	lost, next := startPostgres(t), startPostgres(t)
	const oid, role = "SELECT 'reweave_readings_cursors'::regclass::oid::bigint", "CREATE ROLE writer LOGIN; GRANT ALL ON ALL TABLES IN SCHEMA public TO writer"
	for _, db := range []*database{lost, next} {
		connectTable(t, db.url)
		db.exec(role)
	}
	if lost.count(oid) != next.count(oid) {
		t.Fatal("the instances gave different oids")
	}
	bill := trigger("AFTER INSERT", "reweave_readings", "RETURN NULL;")
	lost.exec("%s", bill)
	table := must(postgres.New(strings.TrimSuffix(lost.writerURL(), "/postgres")+","+strings.TrimPrefix(next.url, "postgres://test@"), "reweave_readings"))
	check(checkTables(t, table))
	lost.crash(t)
	expectRefusal(t, checkTables(t, table), "lacks its trigger owners")
	next.exec("%s", bill)
	check(checkTables(t, table))
}

// psql gives no name that would show it at work, and this role may not see the instances' identifiers.
func TestTablesThatADumpHasBroughtAreNewThoughNothingElseShowsIt(t *testing.T) {
	t.Parallel()
	lost, next := startPostgres(t), startPostgres(t)
	for _, db := range []*database{lost, next} {
		connectTable(t, db.url)
		db.exec(`CREATE ROLE writer LOGIN; GRANT ALL ON ALL TABLES IN SCHEMA public TO writer; REVOKE ALL ON FUNCTION pg_control_system FROM PUBLIC;
			ALTER TABLE reweave_readings_cursors DROP CONSTRAINT reweave_readings_cursors_pkey, ADD PRIMARY KEY (shard)`) // after the rows, as a dump does
	}
	const oid = "SELECT oid::bigint FROM pg_constraint WHERE conname = 'reweave_readings_cursors_pkey'"
	if lost.count(oid) != next.count(oid) {
		t.Fatal("the instances gave different oids")
	}
	bill := trigger("AFTER INSERT", "reweave_readings", "RETURN NULL;")
	lost.exec("%s", bill)
	table := must(postgres.New(strings.TrimSuffix(lost.writerURL(), "/postgres")+","+strings.TrimPrefix(next.url, "postgres://test@"), "reweave_readings"))
	check(checkTables(t, table))
	lost.crash(t)
	expectRefusal(t, checkTables(t, table), "lacks its trigger owners")
	next.exec("%s", bill)
	check(checkTables(t, table))
}

// An instance that was copied from an image has that one's identifier, and so looks as if it had only restarted.
func TestARestartAwaitsPgRestoreButNoDroppedTrigger(t *testing.T) {
	t.Parallel()
	db := startPostgres(t)
	connectTable(t, db.url)
	db.exec("CREATE ROLE writer LOGIN; GRANT ALL ON ALL TABLES IN SCHEMA public TO writer; REVOKE ALL ON FUNCTION pg_control_system FROM PUBLIC; %s",
		trigger("AFTER INSERT", "reweave_readings", "RETURN NULL;"))
	table := must(postgres.New(db.writerURL(), "reweave_readings"))
	check(checkTables(t, table))
	db.exec("DROP FUNCTION owners CASCADE; GRANT ALL ON FUNCTION pg_control_system TO PUBLIC")
	db.crash(t)
	check(db.Start())
	await.Until(t, "PostgreSQL", func() bool { return db.count("SELECT 1") == 1 })
	restore := must(pgx.Connect(t.Context(), db.url+"?application_name=pg_restore"))
	expectRefusal(t, checkTables(t, table), "pg_restore is at work")
	check(restore.Close(t.Context()))
	await.Until(t, "the tables to be taken", func() bool { return checkTables(t, table) == nil })
}
