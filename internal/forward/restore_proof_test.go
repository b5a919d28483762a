//go:build integration

package forward_test

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"fernmoor.example/reweave/internal/lab/await"
)

const fewMeters = 30

func (db *database) mustRun(statements string) {
	check(db.with(func(ctx context.Context, conn *pgx.Conn) error { _, err := conn.Exec(ctx, statements); return err }))
}

// fillTable runs a table's forwarder to the feed's end, where the table must have each of so many rounds once.
func (c *cluster) fillTable(db *database, table string, rounds int) {
	c.t.Helper()
	defer c.forward("postgres", db.url, "--table", table, "--name", consumerName+"/"+table).Kill()
	distinct := func() int { return db.count("SELECT count(DISTINCT (dev_eui, fcnt)) FROM " + table) }
	await.Until(c.t, "the feed's end", func() bool { return distinct() >= rounds*fewMeters && c.unconfirmed(table) == 0 })
	if all := db.count("SELECT count(*) FROM " + table); all != rounds*fewMeters {
		c.t.Errorf("%s has %d rows, want %d", table, all, rounds*fewMeters)
	}
}

// copyTable leaves what a standby would have if it stopped here.
func (db *database) copyTable(from, to string) {
	db.mustRun("CREATE TABLE " + to + " AS TABLE " + from + "; CREATE TABLE " + to + "_cursors AS TABLE " + from + "_cursors")
}

func (c *cluster) lose() (at time.Time) {
	for _, n := range c.nodes {
		n.Kill()
	}
	return time.Now()
}

func TestATableGetsNoRepeatThoughTheRestoreReadACopyThatWasBehind(t *testing.T) {
	t.Parallel()
	c, db, backup := startCluster(t), startPostgres(t), filepath.Join(t.TempDir(), "backup")
	c.register(fewMeters)
	c.sendRound(fewMeters, 1)
	c.fillTable(db, "live", 1)
	c.reweave("backup", backup)
	db.copyTable("live", "behind")
	c.sendRound(fewMeters, 2)
	c.fillTable(db, "live", 2)
	heard := c.lose()
	c.restore(backup, "--postgres", db.url, "--table", "behind")
	c.sendRoundHeard(fewMeters, 2, heard)
	c.sendRound(fewMeters, 3)
	c.fillTable(db, "live", 3)
}
