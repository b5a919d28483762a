//go:build integration

package forward_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/await"
)

func TestARestoreNamesTheMetersThatTheStoreHasUnderAnotherAppSKey(t *testing.T) {
	t.Parallel()
	c, db := startCluster(t), startPostgres(t)
	targets := [][]string{{"postgres", db.url}, {"kafka", startKafka(t).ListenAddrs()[0], "--user", "ops"}}
	send, mistyped := c.fiveMeters(), registered(2)
	mistyped.AppSKey[0]++
	must(c.admin.LoadMeters(t.Context(), slices.Values([]*api.Meter{mistyped}), nil))
	for _, target := range targets {
		c.forward(target...)
	}
	backup := filepath.Join(t.TempDir(), "backup")
	c.reweave("backup", backup)
	c.register(5)
	send(0)
	c.readings(5)
	restore := func(target []string) string {
		return run(t, append([]string{binary, "restore", backup, t.TempDir(), "--" + target[0]}, target[1:]...)...)
	}
	for _, target := range targets {
		await.Until(t, "the feed's end", func() bool { return c.unconfirmed(target[0]) == 0 })
		if said := restore(target); strings.Count(said, "another AppSKey") != 1 || !strings.Contains(said, fleet.EUI(2).String()) {
			t.Errorf("with --%s, restore said:\n%s", target[0], said)
		}
	}
	db.exec("ALTER TABLE reweave_readings DROP app_s_key_fingerprint") // as in an earlier release
	if said := restore(targets[0]); !strings.Contains(said, "5 later readings") {
		t.Errorf("with no fingerprints, restore said:\n%s", said)
	}
}
