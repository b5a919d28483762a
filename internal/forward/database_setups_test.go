//go:build integration

package forward_test

import (
	"fmt"
	"strings"
	"testing"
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
