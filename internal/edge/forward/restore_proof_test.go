//go:build integration

package forward_test

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/node/layout"
	"fernmoor.example/reweave/internal/ops/provision"
	"fernmoor.example/reweave/internal/store/vfs"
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

func refusedRestore(t *testing.T, why, backup string, flags ...string) {
	t.Helper()
	dir := filepath.Join(t.TempDir(), "refused")
	said, err := exec.CommandContext(t.Context(), binary, append([]string{"restore", backup, dir}, flags...)...).CombinedOutput()
	if left, _ := os.ReadDir(dir); err == nil || !strings.Contains(string(said), why) || len(left) > 0 {
		t.Errorf("restore left %d files, and said: %s", len(left), said)
	}
}

func TestARestoreRefusesATableThatEndsBeforeTheBackupBegins(t *testing.T) {
	t.Parallel()
	c, db := startCluster(t), startPostgres(t)
	older, newer := filepath.Join(t.TempDir(), "older"), filepath.Join(t.TempDir(), "newer")
	c.register(fewMeters)
	c.sendRound(fewMeters, 1)
	c.fillTable(db, "live", 1)
	c.reweave("backup", older)
	db.copyTable("live", "behind")
	c.sendRound(fewMeters, 2)
	c.fillTable(db, "live", 2)
	c.reweave("backup", newer)
	refusedRestore(t, "ends before this backup begins", newer, "--postgres", db.url, "--table", "behind", "--accept-repeats")
	refusedRestore(t, "behind at "+must(url.Parse(db.url)).Host, newer, "--postgres", db.url, "--table", "behind")
	for backup, table := range map[string]string{older: "behind", newer: "live"} {
		run(t, binary, "restore", backup, filepath.Join(t.TempDir(), "restored"), "--postgres", db.url, "--table", table)
	}
}

func TestARestoreRefusesANamelessTableThatIsBehindAnother(t *testing.T) {
	t.Parallel()
	c, db, backup := startCluster(t), startPostgres(t), filepath.Join(t.TempDir(), "backup")
	copyNameless := func(to string) {
		db.copyTable("live", to)
		db.mustRun("ALTER TABLE " + to + "_cursors RENAME TO whole; CREATE TABLE " + to + "_cursors AS SELECT shard, next_offset, cluster FROM whole; DROP TABLE whole")
	}
	c.register(fewMeters)
	c.sendRound(fewMeters, 1)
	c.fillTable(db, "live", 1)
	c.reweave("backup", backup)
	copyNameless("behind")
	c.sendRound(fewMeters, 2)
	c.fillTable(db, "live", 2)
	copyNameless("level")
	refusedRestore(t, "would never get the difference", backup, "--postgres", db.url, "--table", "live,behind")
	refusedRestore(t, "would never get the difference", backup, "--postgres", db.url, "--table", "level,behind")
	run(t, binary, "restore", backup, filepath.Join(t.TempDir(), "restored"), "--postgres", db.url, "--table", "live,level")
}

func TestARehearsalsBackupKeepsTheLiveOneAndRepeatsNoReading(t *testing.T) {
	t.Parallel()
	c, db, backup := startCluster(t), startPostgres(t), filepath.Join(t.TempDir(), "backup")
	c.register(fewMeters)
	c.sendRound(fewMeters, 1)
	c.fillTable(db, "live", 1)
	c.reweave("backup", backup)
	live := must(os.ReadFile(backup))

	dir, args := provision.Dir(filepath.Join(t.TempDir(), "rehearsal")), []string{binary, "restore", backup}
	addresses := []string{must(localcluster.FreeAddress()), must(localcluster.FreeAddress()), must(localcluster.FreeAddress())}
	run(t, slices.Concat(args, []string{string(dir)}, addresses, []string{"--rehearsal", "--postgres", db.url, "--table", "live"})...)
	for i, address := range addresses {
		id := uint32(101 + i)
		start(t, binary, "serve", "--credential", dir.NodeCredential(id), "--data", dir.NodeData(id), "--listen", address)
	}
	c.open(dir)
	run(t, binary, "backup", backup, "--credential", dir.Admin())
	if kept := must(filepath.Glob(backup + ".*")); len(kept) != 1 || !slices.Equal(must(os.ReadFile(kept[0])), live) {
		t.Errorf("the live cluster's backup is not among %v", kept)
	}

	c.sendRound(fewMeters, 2)
	c.reweave("cluster", "split")
	c.sendRound(fewMeters, 3)
	c.fillTable(db, "live", 3)
	heard := c.lose()
	if said, _ := c.restore(backup, c.nodes[0].Address, c.nodes[1].Address, c.nodes[2].Address, "--postgres", db.url, "--table", "live"); !strings.Contains(said, "60 later readings") {
		t.Errorf("restore said:\n%s", said)
	}
	c.sendRoundHeard(fewMeters, 2, heard)
	c.sendRoundHeard(fewMeters, 3, heard)
	c.sendRound(fewMeters, 4)
	c.fillTable(db, "live", 4)
}

func TestARestoreReadsEveryDatabaseThatIsNamed(t *testing.T) {
	t.Parallel()
	c, one, other, backup := startCluster(t), startPostgres(t), startPostgres(t), filepath.Join(t.TempDir(), "backup")
	c.register(fewMeters)
	c.reweave("consumers", "register", consumerName+"/other")
	c.reweave("backup", backup)
	c.sendRound(fewMeters, 1)
	c.fillTable(one, "one", 1)
	c.fillTable(other, "other", 1)
	both := []string{"--postgres", one.url, "--postgres", other.url, "--table"}
	refusedRestore(t, "does not exist", backup, append(both, "one")...)
	refusedRestore(t, must(url.Parse(other.url)).Host, backup, append(both, "one")...)
	refusedRestore(t, "does not exist", backup, append(both, "one,other,typo")...)
	refusedRestore(t, "only one --topic", backup, append(both, "one,other", "--topic", "a", "--topic=b")...)
	if said := run(t, slices.Concat([]string{binary, "restore", backup, filepath.Join(t.TempDir(), "restored")}, both, []string{"one,other"})...); !strings.Contains(said, "60 later readings") {
		t.Errorf("restore said:\n%s", said)
	}
}

// Within an era the bases are random, so a table that no restore has read may get rows below those that it has.
func TestASecondRestoreBeginsAboveTheFirst(t *testing.T) {
	t.Parallel()
	c, backup := startCluster(t), filepath.Join(t.TempDir(), "backup")
	c.reweave("backup", backup)
	restoredEra := func(backup string, flags ...string) uint64 {
		dir := provision.Dir(filepath.Join(t.TempDir(), "restored"))
		run(t, append([]string{binary, "restore", backup, string(dir), "--accept-repeats"}, flags...)...)
		return topology.OwnHistory(must(layout.Stored(layout.Config{FS: vfs.System, Dir: dir.NodeData(101), Node: 101, Cluster: c.Admin.ClusterID()}))).Era
	}
	elsewhere := []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"} // with no --replace, as in a plan from release 0.6
	if eras := []uint64{restoredEra(backup, "--rehearsal"), restoredEra(backup), restoredEra(backup, elsewhere...), restoredEra(backup)}; !slices.Equal(eras, []uint64{1, 1, 2, 3}) {
		t.Errorf("a rehearsal and three restores begin the eras %v", eras)
	}
	c.reweave("backup", backup) // so that cluster was not lost after all
	first, copied := restoredEra(backup), filepath.Join(t.TempDir(), "copy")
	if first != 1 {
		t.Errorf("the restore of a later backup begins era %d", first)
	}
	check(os.WriteFile(copied, must(os.ReadFile(backup)), 0o600))
	knownbug.Expect(t, "unnoted-restore-stops-loading-job", func() error {
		if second := restoredEra(copied); second <= first {
			return fmt.Errorf("they begin the eras %d and %d", first, second)
		}
		return nil
	})
}
