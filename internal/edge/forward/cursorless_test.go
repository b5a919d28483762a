//go:build integration

package forward_test

import (
	"testing"

	"fernmoor.example/reweave/internal/lab/await"
)

func TestARunningForwarderWaitsForItsTablesToBeRestored(t *testing.T) {
	t.Parallel()
	c, db := startCluster(t), startPostgres(t)
	forwarder, send := c.forward("postgres", db.url, "--name", consumerName+"/postgres"), c.fiveMeters()
	send(0)
	db.awaitCount(t, 5, "reweave_readings")
	db.exec("CREATE TABLE saved AS TABLE reweave_readings; CREATE TABLE saved_cursors AS TABLE reweave_readings_cursors")
	send(0)
	db.awaitCount(t, 10, "reweave_readings")
	await.Until(t, "their confirmation", func() bool { return c.unconfirmed("postgres") == 0 })
	db.exec("TRUNCATE reweave_readings_cursors, reweave_readings")
	send(0)
	awaitLogged(t, forwarder, "cursors are gone")
	db.exec("INSERT INTO reweave_readings TABLE saved; INSERT INTO reweave_readings_cursors TABLE saved_cursors")
	db.awaitCount(t, 15, "reweave_readings")
}

// Only the process that makes a deleted cursor again knows that its gap has been accepted.
func TestAShareMakesOnlyItsOwnDeletedCursorsAgain(t *testing.T) {
	t.Parallel()
	c, db := startCluster(t), startPostgres(t)
	whole, send := c.forward("postgres", db.url), c.fiveMeters()
	send(0)
	db.awaitCount(t, 5, "reweave_readings")
	check(whole.Stop(t.Context()))
	db.exec("DELETE FROM reweave_readings_cursors")
	awaitLogged(t, c.forward("postgres", db.url, "--share", "1/2"), "forwarding")
	db.awaitCount(t, 1, "reweave_readings_cursors WHERE shard < 2")
	c.forward("postgres", db.url, "--share", "2/2")
	send(0)
	db.awaitCount(t, 10, "reweave_readings")
}

func TestACopyOfATableMayNotShareTheDefaultName(t *testing.T) {
	t.Parallel()
	c, db := startCluster(t), startPostgres(t)
	c.forward("postgres", db.url)
	c.fiveMeters()(0)
	db.awaitCount(t, 5, "reweave_readings")
	await.Until(t, "their confirmation", func() bool { return c.unconfirmed("postgres") == 0 })
	db.exec("CREATE TABLE copied AS TABLE reweave_readings")
	awaitLogged(t, start(t, c.forwardArgs("postgres", db.url, "--table", "copied")...), "a --name of its own")
}
