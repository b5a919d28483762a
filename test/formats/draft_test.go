package formats

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"filippo.io/age"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
	"fernmoor.example/reweave/internal/ops/backup"
	"fernmoor.example/reweave/internal/ops/migrate"
	"fernmoor.example/reweave/internal/ops/provision"
	"fernmoor.example/reweave/internal/pki"
)

// TestTheFirstBackupsRestore in experiments/releases had that commit's program take it, and also runs the restored cluster.
func TestABackupOfTheCommitThatBroughtThemRestores(t *testing.T) {
	file := must(os.Open("testdata/6699bf9.backup"))
	defer file.Close()
	from := must(backup.Open(file, must(age.NewScryptIdentity("TEST KEY of the backup"))))
	restored, err := from.Restore(t.Context(), provision.Dir(t.TempDir()), nil, backup.Witnesses{})
	if err != nil || restored.Sessions != 100 || len(restored.Torn) > 0 || len(restored.Consumers) != 1 {
		t.Errorf("the restore gave %+v: %v", restored, err)
	}
}

// tailed is a reading or a verdict.
type tailed struct {
	Shard, Offset json.Number
	Payload       string
}

// TestDraftsMigrate in experiments/releases had each commit's program write them, and also has the consumers and meters go on.
// The first node lags, and the reports of 12 unknown meters are held.
func TestTheDisksOfDraftsMigrate(t *testing.T) {
	for _, build := range migrate.Builds {
		t.Run(build.Commit, func(t *testing.T) {
			t.Parallel()
			old, dir := provision.Dir(unpack(t, filepath.Join("testdata", "drafts", build.Commit+".zip"))), provision.Dir(t.TempDir())
			from := migrate.Stopped{Build: build, Authority: must(pki.LoadAuthority(old.Authority()))}
			var addresses []string
			for id := range uint32(3) {
				from.Disks, addresses = append(from.Disks, old.NodeData(id+1)), append(addresses, must(localcluster.FreeAddress()))
			}
			made, err := migrate.Clone(".").Migrate(t.Context(), from, dir, provision.ParseNodes(addresses))
			if errors.Is(err, migrate.ErrNoHistory) {
				t.Skip(err)
			} else if err != nil {
				t.Fatal(err)
			}
			if len(made.Topology.Recoveries) > 0 {
				t.Error("the cluster takes itself for one that has lost data")
			}

			(&site{T: t}).startNodes(dir, 101, addresses)
			var served []tailed
			must(0, json.Unmarshal(must(os.ReadFile(filepath.Join(string(old), "served.json"))), &served))
			got := tailAll(t, dir)
			if lost := slices.DeleteFunc(slices.Clone(served), func(r tailed) bool { return slices.Contains(got, r) }); len(lost) > 0 || len(got) != len(served) {
				t.Errorf("%d readings have become %d, and %d are not at their offsets", len(served), len(got), len(lost))
			}
			await.Until(t, "the held reports' verdicts", func() bool {
				return len(slices.DeleteFunc(tailAll(t, dir, "--audit"), func(v tailed) bool { return must(v.Offset.Int64())>>api.EraShift == 0 })) >= 12
			})
		})
	}
}

func tailAll(t *testing.T, dir provision.Dir, flags ...string) (all []tailed) {
	var out []byte
	await.Until(t, "the feed", func() bool {
		var err error
		out, err = exec.CommandContext(t.Context(), clustertest.Binary(t), append([]string{"tail", "--no-follow", "--credential", dir.Admin()}, flags...)...).Output()
		return err == nil
	})
	for line := range bytes.Lines(out) {
		all = append(all, tailed{})
		must(0, json.Unmarshal(line, &all[len(all)-1]))
	}
	return all
}
