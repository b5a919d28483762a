//go:build integration

package forward_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"fernmoor.example/reweave/internal/edge/forward/postgres"
	"fernmoor.example/reweave/internal/lab/await"
)

const behindViews = `CREATE SCHEMA private; ALTER TABLE reweave_readings SET SCHEMA private; ALTER TABLE private.reweave_readings RENAME TO "All";
CREATE VIEW inner_view AS TABLE private."All"; CREATE VIEW reweave_readings AS TABLE inner_view;`

func expectRefusal(t *testing.T, err error, reason string) {
	t.Helper()
	if !strings.Contains(fmt.Sprint(err), reason) {
		t.Errorf("got %v, want %q", err, reason)
	}
}

func TestAViewHidesNoUnloggedPartition(t *testing.T) {
	t.Parallel()
	db := startPostgres(t)
	commit := connectTable(t, db.url)
	db.exec("CREATE UNLOGGED TABLE rest PARTITION OF reweave_readings DEFAULT;" + behindViews)
	expectRefusal(t, commit(batchAt(0)), "rest SET LOGGED")
	db.exec("ALTER TABLE rest SET LOGGED")
	check(commit(batchAt(0)))
	db.awaitCount(t, 1, "rest")
}

func TestPartitionsAreMadeBehindAView(t *testing.T) {
	t.Parallel()
	db := startPostgres(t)
	commit := connectTable(t, db.url)
	db.exec(behindViews + "CREATE ROLE writer LOGIN; GRANT SELECT, INSERT, UPDATE ON ALL TABLES IN SCHEMA public TO writer")
	expectRefusal(t, connectTable(t, db.writerURL())(batchAt(0)), `PARTITION OF private."All" FOR VALUES`)
	check(commit(batchAt(0)))
	db.awaitCount(t, 1, `private."All" WHERE tableoid::regclass::text LIKE 'private.reweave_readings_%'`)
}

func TestPartitionsAreMadeUnderLegacyStrings(t *testing.T) {
	t.Parallel()
	db := startPostgres(t, "-c", "standard_conforming_strings=off")
	commit := connectTable(t, db.url)
	db.exec("CREATE TABLE past PARTITION OF reweave_readings FOR VALUES FROM ('2020-01-01') TO ('2020-01-02')")
	if err := commit(batchAt(0)); err != nil || db.stored() != 1 {
		t.Errorf("the cursor is at %d: %v", db.stored(), err)
	}
}

func TestReadingsWaitForTheEndOfADumpsRestore(t *testing.T) {
	t.Parallel()
	db := startPostgres(t)
	commit := connectTable(t, db.url)
	bill := trigger("AFTER INSERT", "reweave_readings", "INSERT INTO billing VALUES (NEW.feed_offset); RETURN NULL;")
	db.exec("CREATE TABLE billing (place bigint); %s", bill)
	check(commit(batchAt(0)))

	db.exec(`DROP FUNCTION owners CASCADE; ALTER TABLE reweave_readings_cursors RENAME TO dumped;
		CREATE TABLE reweave_readings_cursors (LIKE dumped INCLUDING ALL); INSERT INTO reweave_readings_cursors TABLE dumped`)
	expectRefusal(t, commit(batchAt(1)), "lacks its trigger owners")
	restore := must(pgx.Connect(t.Context(), db.url+"?application_name=pg_restore"))
	expectRefusal(t, connectTable(t, db.url)(batchAt(1)), "pg_restore is at work") // as a standby, which never saw the trigger
	db.exec("%s", bill)
	check(restore.Close(t.Context()))
	await.Until(t, "the next reading to be stored", func() bool { return commit(batchAt(1)) == nil })
	db.awaitCount(t, 2, "billing")

	// Neither a dropped trigger nor the restore of other tables holds up a forwarder that knows its own.
	db.exec("DROP FUNCTION owners CASCADE")
	defer must(pgx.Connect(t.Context(), db.url+"?application_name=pg_restore")).Close(t.Context())
	check(commit(batchAt(2)))
}

func TestAConnectionThatARestoreHasLeftIdleHoldsNoReadings(t *testing.T) {
	t.Parallel()
	db := startPostgres(t)
	commit := connectTable(t, db.url)
	pooled := must(pgx.Connect(t.Context(), db.url+"?application_name=pg_restore"))
	defer pooled.Close(t.Context())
	expectRefusal(t, commit(batchAt(0)), "pg_restore is at work")
	await.Until(t, "the reading to be stored", func() bool { return commit(batchAt(0)) == nil })
}

func TestAStandbyAwaitsTheTriggersOfAPlainDump(t *testing.T) {
	t.Parallel()
	c, db := startCluster(t), startPostgres(t)
	active, send := c.forward("postgres", db.url), c.fiveMeters()
	bill := trigger("AFTER INSERT", "reweave_readings", "INSERT INTO billing VALUES (NEW.feed_offset); RETURN NULL;")
	db.exec("CREATE TABLE billing (place bigint); %s", bill)
	db.exec("CREATE ROLE writer LOGIN SUPERUSER; ALTER ROLE writer SET log_statement = 'all'")
	standby := start(t, c.forwardArgs("postgres", db.writerURL(), "--standby")...)
	awaitLogged(t, db.Process, "pg_stat_clear_snapshot") // the standby has seen the trigger
	db.exec(`DROP FUNCTION owners CASCADE; ALTER TABLE reweave_readings_cursors RENAME TO dumped;
		CREATE TABLE reweave_readings_cursors (LIKE dumped INCLUDING ALL); INSERT INTO reweave_readings_cursors TABLE dumped`)
	active.Kill()
	send(0)
	awaitLogged(t, standby, "lacks its trigger owners")
	db.exec("%s", bill)
	db.awaitCount(t, 5, "billing")
}

// A dump made with --clean begins by dropping the triggers.
func TestATriggerThatWasDroppedJustBeforeItsTablesIsAwaited(t *testing.T) {
	t.Parallel()
	db := startPostgres(t)
	commit := connectTable(t, db.url)
	db.exec("%s", trigger("AFTER INSERT", "reweave_readings", "RETURN NULL;"))
	check(commit(batchAt(0)))
	db.exec("DROP FUNCTION owners CASCADE")
	check(commit(batchAt(1)))
	db.exec(`ALTER TABLE reweave_readings_cursors RENAME TO dumped;
		CREATE TABLE reweave_readings_cursors (LIKE dumped INCLUDING ALL); INSERT INTO reweave_readings_cursors TABLE dumped`)
	expectRefusal(t, commit(batchAt(2)), "lacks its trigger owners")
}

func TestAVacuumAfterADroppedTriggerIsNoRestore(t *testing.T) {
	t.Parallel()
	db := startPostgres(t)
	commit := connectTable(t, db.url)
	db.exec("%s", trigger("AFTER INSERT", "reweave_readings", "RETURN NULL;"))
	check(commit(batchAt(0)))
	db.exec("DROP FUNCTION owners CASCADE")
	db.exec("VACUUM FULL reweave_readings_cursors")
	if err := commit(batchAt(1)); err != nil || db.stored() != 2 {
		t.Errorf("the cursor is at %d: %v", db.stored(), err)
	}
}

func TestADatabaseIsWithinReachOnlyIfItTakesWrites(t *testing.T) {
	t.Parallel()
	pooler := must(net.Listen("tcp", "127.0.0.1:0"))
	defer pooler.Close()
	go func() { // it answers the login, and has lost its database
		conn := must(pooler.Accept())
		defer conn.Close()
		backend := pgproto3.NewBackend(conn, conn)
		must(backend.ReceiveStartupMessage())
		backend.Send(&pgproto3.AuthenticationOk{})
		backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
		check(backend.Flush())
		_, _ = io.Copy(io.Discard, conn) // until the forwarder gives up
	}()
	db := startPostgres(t)
	for url, want := range map[string]bool{
		db.url: true,
		db.url + "?default_transaction_read_only=on":                              false,
		fmt.Sprintf("postgres://test@%s/postgres?sslmode=disable", pooler.Addr()): false,
	} {
		if err := must(postgres.New(url, "readings")).Reach(t.Context()); (err == nil) != want {
			t.Errorf("%s: %v", url, err)
		}
	}
}
