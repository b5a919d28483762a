//go:build integration

package forward_test

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/pki"
)

// The meters are disabled, so the backup has their keys cold. Their backlog comes after it, and no consumer reads that.
func TestTheBacklogOfColdSessionsComesAgainUnlessTheyWereErased(t *testing.T) {
	t.Parallel()
	const removed, erased, removedAndErased, untouched, meters = 0, 1, 2, 3, 4
	c, db, backup := startCluster(t), startPostgres(t), filepath.Join(t.TempDir(), "backup")
	c.register(meters)
	forwarder := c.forward("postgres", db.url)
	check(forwarder.Stop(t.Context()))
	for meter := range uint32(meters) {
		must(c.admin.DisableMeters(t.Context(), uint64(fleet.EUI(meter))))
	}
	c.reweave("backup", backup)
	memory := client.NewMemory(1 << 20)
	connect := func() *client.Station {
		return must(client.NewStation(must(c.Issue(pki.StationIdentity(1))), client.StationOptions{Memory: memory}))
	}
	station := connect()
	send := func(fcnt uint32, heard time.Time) {
		for meter := range uint32(meters) {
			check(station.Offer(&api.Report{Id: uint64(fcnt*meters + meter), Frame: onAir(meter, fcnt), FrequencyHz: 868_100_000, DataRate: 7}, heard))
		}
		check(station.Flush(t.Context()))
	}
	time.Sleep(5500 * time.Millisecond) // a backlog's times can be 5 s off
	send(3, time.Time{})                // after the lapse, and before the removal
	send(1, time.Now().Add(-time.Hour))
	send(2, time.Now().Add(-time.Minute))
	c.readings(2 * meters)
	removeAndErase := func(flags ...string) {
		c.reweave(append([]string{"meters", "remove", fleet.EUI(removed).String(), fleet.EUI(removedAndErased).String()}, flags...)...)
		c.reweave(append([]string{"meters", "erase", fleet.EUI(erased).String(), fleet.EUI(removedAndErased).String()}, flags...)...)
	}
	removeAndErase()
	first := time.Now().Format(time.RFC3339Nano)
	station.Close()
	for _, n := range c.nodes {
		n.Kill()
	}

	dir, _, _ := c.restoreShut(backup, "--postgres", db.url)
	await.Until(t, "the admission", func() bool {
		return exec.CommandContext(t.Context(), binary, "credential", "admit", "--all", "--credential", dir.Admin()).Run() == nil
	})
	for range 2 {
		removeAndErase("--at", first)
	}
	c.open(dir)
	c.reweave("cluster", "split")
	check(forwarder.Start())
	defer connect().Close()
	rows := func(meter uint32) int {
		return db.count("SELECT count(*) FROM reweave_readings WHERE fcnt < 3 AND dev_eui = '" + fleet.EUI(meter).String() + "'")
	}
	await.Until(t, "the readings", func() bool {
		return !memory.Owes() && rows(removed) == 2 && rows(untouched) == 2 && c.unconfirmed("postgres") == 0
	})
	if all := db.count("SELECT count(*) FROM reweave_readings"); all != 4 {
		t.Errorf("the table has %d rows, want 4", all)
	}
}
