//go:build integration

package forward_test

import (
	"testing"

	"fernmoor.example/reweave/internal/lab/await"
)

func TestARunningForwarderMakesNoTablesInAnEmptiedDatabase(t *testing.T) {
	t.Parallel()
	c, db := startCluster(t), startPostgres(t)
	forwarder, send := c.forward("postgres", db.url), c.fiveMeters()
	send(0)
	db.awaitCount(t, 5, "reweave_readings")
	await.Until(t, "their confirmation", func() bool { return c.unconfirmed("postgres") == 0 })
	db.exec("DROP TABLE reweave_readings_cursors, reweave_readings")
	send(0)
	awaitLogged(t, forwarder, "cursors are gone")
	awaitLogged(t, start(t, c.forwardArgs("postgres", db.url)...), "a --name of its own")
	db.awaitCount(t, 0, "pg_tables WHERE tablename LIKE 'reweave%'")
}
