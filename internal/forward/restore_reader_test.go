//go:build integration

package forward_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

func TestAReaderThatIsNoWitnessGetsANewerBackupsReadings(t *testing.T) {
	t.Parallel()
	const meters = 100
	c, db, dir := startCluster(t), startPostgres(t), t.TempDir()
	older, newer := filepath.Join(dir, "older"), filepath.Join(dir, "newer")
	store := func(fcnt uint32) {
		c.sendRound(meters, fcnt)
		defer c.forward("postgres", db.url).Kill()
		await.Until(t, "the readings", func() bool { return db.count("SELECT count(*) FROM reweave_readings") == int(fcnt)*meters })
	}
	read := func() int {
		return strings.Count(c.reweave("tail", "--no-follow", "--cursors", filepath.Join(dir, "cursors")), `"dev_eui"`)
	}
	c.register(meters)
	c.reweave("consumers", "register", "job")
	store(1)
	got := read()
	c.reweave("backup", older)
	store(2)
	c.reweave("backup", newer)
	for _, n := range c.nodes {
		n.Kill()
	}
	_, nodes := c.restore(older, "--postgres", db.url)
	store(3)
	if got += read(); got != 2*meters {
		t.Fatalf("the reader has had %d readings of the first and third rounds", got)
	}
	for _, n := range nodes {
		n.Kill()
	}
	c.restore(newer, "--postgres", db.url)
	knownbug.Expect(t, "reader-skips-newer-backup", func() error {
		if got := read(); got < meters {
			return fmt.Errorf("the reader got %d of the %d readings that only the newer backup holds", got, meters)
		}
		return nil
	})
}
