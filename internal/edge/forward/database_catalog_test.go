//go:build integration

package forward_test

import (
	"testing"
)

func closedTo(t *testing.T, revoke string) *database {
	db := startPostgres(t)
	db.exec("CREATE ROLE writer LOGIN; GRANT ALL ON SCHEMA public TO writer; REVOKE %s FROM PUBLIC", revoke)
	return db
}

func TestReadingsAreStoredThoughTheGuardsViewsAreClosed(t *testing.T) {
	t.Parallel()
	for _, revoke := range []string{
		"SELECT ON pg_stat_activity, pg_locks, pg_trigger, pg_policy, pg_database, pg_tablespace, pg_settings, pg_roles",
		"EXECUTE ON FUNCTION pg_stat_get_activity, pg_lock_status, pg_postmaster_start_time, pg_control_system, pg_terminate_backend",
	} {
		db := closedTo(t, revoke)
		commit := connectTable(t, db.writerURL())
		for offset := range uint64(2) {
			if err := commit(batchAt(offset)); err != nil {
				t.Errorf("without %s: %v", revoke, err)
			}
		}
		db.awaitCount(t, 2, "reweave_readings")
	}
}

func TestAClosedViewThatIsNeededIsNamedWithItsGrant(t *testing.T) {
	t.Parallel()
	db := closedTo(t, "SELECT ON pg_inherits")
	commit := connectTable(t, db.writerURL())
	const grant = `GRANT SELECT ON pg_inherits TO "writer"`
	expectRefusal(t, commit(batchAt(0)), grant)
	db.exec(grant)
	check(commit(batchAt(0)))
}

func TestADumpsRestoreStillHoldsReadingsIfItCannotBeWatched(t *testing.T) {
	t.Parallel()
	for _, view := range []string{"pg_stat_activity", "pg_trigger"} {
		db := closedTo(t, "SELECT ON "+view)
		commit := connectTable(t, db.writerURL())
		check(commit(batchAt(0)))
		db.exec(`ALTER TABLE reweave_readings_cursors RENAME TO dumped; CREATE TABLE reweave_readings_cursors AS TABLE dumped; ALTER TABLE reweave_readings_cursors OWNER TO writer`)
		db.exec("ALTER TABLE reweave_readings_cursors ADD PRIMARY KEY (shard)")
		expectRefusal(t, commit(batchAt(1)), "GRANT SELECT ON "+view+" TO writer")
		if view == "pg_stat_activity" {
			expectRefusal(t, connectTable(t, db.writerURL())(batchAt(1)), "SET shard = shard")
			db.exec("UPDATE reweave_readings_cursors SET shard = shard")
		}
		check(connectTable(t, db.writerURL())(batchAt(1)))
	}
}
