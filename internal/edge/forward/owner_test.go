//go:build integration

package forward_test

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/edge/forward/postgres"
	"fernmoor.example/reweave/internal/shard"
)

func trigger(when, table, body string) string {
	return fmt.Sprintf("CREATE FUNCTION owners() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %s END$$; CREATE TRIGGER owners %s ON %s FOR EACH ROW EXECUTE FUNCTION owners();", body, when, table)
}

func TestUnderItsOwnersSettingsATableGetsEveryReadingOrNone(t *testing.T) {
	t.Parallel()
	const readings, policy = 600, "ALTER TABLE reweave_readings ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON reweave_readings TO writer "
	const unpartitioned = "ALTER TABLE reweave_readings RENAME TO old; CREATE TABLE reweave_readings (LIKE old);"
	db := startPostgres(t)
	db.exec("CREATE ROLE writer LOGIN; ALTER ROLE writer SET row_security = off")
	for settings, refusal := range map[string]string{
		policy + "USING (true)":              "",
		policy + "USING (feed_offset < 500)": "row-level security",
		"ALTER TABLE reweave_readings RENAME TO old; CREATE VIEW reweave_readings AS TABLE old":                                                                             "",
		"ALTER TABLE reweave_readings ADD bytes integer GENERATED ALWAYS AS (length(payload)) STORED, ADD tenant text NOT NULL DEFAULT 'a'":                                 "",
		unpartitioned + "CREATE TABLE child () INHERITS (reweave_readings);" + trigger("BEFORE INSERT", "reweave_readings", "INSERT INTO child SELECT NEW.*; RETURN NULL;"): "",
		trigger("BEFORE INSERT", "reweave_readings", "IF NEW.feed_offset = 7 THEN RETURN NULL; END IF; RETURN NEW;"):                                                        "only 599 of 600",
		trigger("BEFORE UPDATE", "reweave_readings_cursors", "RETURN NULL;"):                                                                                                "from updating",
		"ALTER TABLE reweave_readings_cursors ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON reweave_readings_cursors FOR SELECT USING (true)":                               "from updating",
		"ALTER TABLE rest SET UNLOGGED":                             "rest SET LOGGED",
		unpartitioned + "ALTER TABLE reweave_readings SET UNLOGGED": "reweave_readings SET LOGGED",
	} {
		db.exec("DROP SCHEMA public CASCADE; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO writer")
		connectTable(t, db.url)
		db.exec("CREATE TABLE rest PARTITION OF reweave_readings DEFAULT; %s; GRANT SELECT, INSERT, UPDATE ON ALL TABLES IN SCHEMA public TO writer", settings)
		batch := new(api.ReadingBatch)
		for offset := range uint64(readings) {
			batch.Readings = append(batch.Readings, readingAt(offset))
		}
		err, want := connectTable(t, db.writerURL())(batch), readings
		if refusal != "" {
			want = 0
		}
		if rows := db.count("SELECT count(*) FROM reweave_readings WHERE payload = '\\x01'"); !strings.Contains(fmt.Sprint(err), refusal) || rows != want || db.stored() != want {
			t.Errorf("%s: it has %d rows, and its cursor is at %d: %v", settings, rows, db.stored(), err)
		}
	}
}

func TestATableIsReadBackUnderItsOwnersSettings(t *testing.T) {
	t.Parallel()
	// The policy makes each query of the readings outlast the timeouts, as millions of rows would.
	const timeout, longer = "'2s'", 2200 * time.Millisecond
	for _, setting := range []string{"row_security = off", "statement_timeout = " + timeout, "idle_session_timeout = " + timeout, "idle_in_transaction_session_timeout = " + timeout} {
		t.Run(setting, func(t *testing.T) {
			t.Parallel()
			ctx, db := t.Context(), startPostgres(t)
			check(connectTable(t, db.url)(batchAt(0)))
			db.exec(`CREATE ROLE writer LOGIN; ALTER ROLE writer SET %s; GRANT SELECT, INSERT, UPDATE ON ALL TABLES IN SCHEMA public TO writer;
				ALTER TABLE reweave_readings ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON reweave_readings USING (pg_sleep(%f) IS NOT NULL);
				ALTER TABLE reweave_readings_cursors ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON reweave_readings_cursors USING (true)`, setting, longer.Seconds())
			table, rows := must(postgres.New(db.writerURL(), "reweave_readings")), 0
			gotTheRow := func(reader string, err error) {
				if err != nil || rows != 1 {
					t.Errorf("%s got %d rows: %v", reader, rows, err)
				}
				rows = 0
			}

			found, err := table.Find(ctx, 0, 0)
			rows = len(found)
			gotTheRow("explain", err)

			stored, err := table.OpenStored(ctx, "c")
			if err == nil {
				time.Sleep(longer) // as a restore does while it writes a shard
				_, err = stored.Delivered(ctx, 0, 0, func(uint64, shard.Delivery) { rows++ })
				stored.Close(ctx)
			}
			gotTheRow("restore", err)

			if strings.HasPrefix(setting, "idle") {
				return // a forwarder just connects again
			}
			conn, cursors, err := table.Open(ctx, forward.Source{Cluster: "c", Log: slog.New(slog.DiscardHandler)}, forward.Initial{0: {0: 0}})
			check(err)
			defer conn.Close(ctx)
			gotTheRow("a forwarder", conn.Had(ctx, forward.RestoreGap{Until: time.Now()}, func(uint64, uint32) { rows++ }))
			if _, err := conn.Commit(ctx, cursors, nil); err != nil {
				t.Errorf("an idle forwarder cannot check its cursors: %v", err)
			}
		})
	}
}

func TestANewPartitionHasItsTablesOwnerAndPlace(t *testing.T) {
	t.Parallel()
	db := startPostgres(t, "-c", "allow_in_place_tablespaces=on")
	db.exec("CREATE ROLE metering; GRANT ALL ON SCHEMA public TO metering; CREATE ROLE writer LOGIN IN ROLE metering")
	db.exec("CREATE TABLESPACE large OWNER metering LOCATION ''")
	db.exec("SET ROLE metering;" + secondTables + "ALTER TABLE reweave_readings SET TABLESPACE large, ALTER payload SET STORAGE MAIN")
	check(connectTable(t, db.writerURL())(batchAt(0)))
	if db.count(`SELECT count(*) FROM reweave_readings r JOIN pg_class c ON c.oid = r.tableoid JOIN pg_attribute ON attrelid = c.oid
		WHERE relowner = 'metering'::regrole AND reltablespace <> 0 AND attname = 'payload' AND attstorage = 'm'`) != 1 {
		t.Error("it has another owner, tablespace or storage")
	}
}

func TestABacklogClearsUnderATimeoutThatOnlyAFewRowsMeet(t *testing.T) {
	t.Parallel()
	c, db := startCluster(t), startPostgres(t)
	check(c.forward("postgres", db.url).Stop(t.Context()))
	db.exec(`CREATE FUNCTION time_out() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
			IF count(*) > 20 FROM added THEN RAISE query_canceled; END IF; RETURN NULL; END$$;
		CREATE TRIGGER slow AFTER INSERT ON reweave_readings REFERENCING NEW TABLE AS added EXECUTE FUNCTION time_out()`)
	c.backlogOfOneMeter(100)
	c.forward("postgres", db.url)
	db.awaitCount(t, 100, "reweave_readings")
}
