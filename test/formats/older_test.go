package formats

import (
	"bytes"
	"encoding/json"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
	"fernmoor.example/reweave/internal/ops/provision"
)

func TestOlderDisksAndBackupsAreRefusedAndLeftAsTheyAre(t *testing.T) {
	t.Parallel()
	var archives []string
	for _, golden := range versions {
		if needsMigration(golden) {
			archives = append(archives, golden+"/test-cluster.zip")
		}
	}
	for _, commit := range drafts {
		archives = append(archives, "testdata/drafts/"+commit+".zip")
	}
	for _, path := range archives {
		dir := provision.Dir(unpack(t, path))
		program, before := clustertest.Binary(t), contentsOf(string(dir))
		commands := [][]string{nodesOf(program, dir, freeAddresses())[0].Argv}
		for _, name := range []string{"backup", "shelf"} {
			if _, err := os.Stat(filepath.Join(string(dir), name)); err == nil {
				commands = append(commands, restoreCommand(program, dir, name))
			}
		}
		for _, argv := range append(commands, []string{program, "restore", firstBackup, string(restoredIn(dir)), "--accept-repeats"}) {
			if said, err := run(argv...); err == nil || !bytes.Contains(said, []byte(theStep)) || !maps.Equal(contentsOf(string(dir)), before) {
				t.Errorf("%s: %v changed a file, or said:\n%s", path, argv[1:], said)
			}
		}
	}
}

func TestAnOlderNodeIsRefusedAndNamed(t *testing.T) {
	s := openStored(t, versions[len(versions)-1])
	s.Node(3).Kill()
	for _, protocol := range []string{"reweave-peer/1", "reweave-peer/5"} {
		conn := s.dial(s.Node(1).Address, s.nodeCredential(3).ClientTLS(protocol))
		if n, _ := conn.Read(make([]byte, 1)); n > 0 {
			t.Errorf("a peer that speaks %s is answered", protocol)
		}
	}
	await.Until(s, "an alert", func() bool {
		alerts := strings.Join(must(s.admin.GetStatus(s.ctx, &api.StatusRequest{})).Nodes[0].Alerts, " ")
		return strings.Contains(alerts, "node 3 runs a release before 0.7")
	})
}

func TestABackupOfTheCommitThatBroughtThemMigrates(t *testing.T) {
	t.Parallel()
	s, _ := restoredSite(t, onFreePorts(t, migrated(t, firstBackup)))
	await.Until(t, "its sessions and its consumer", func() bool {
		cluster, _ := s.admin.GetStatus(s.ctx, &api.StatusRequest{})
		sessions, consumers := uint64(0), map[string]bool{}
		for _, node := range cluster.GetNodes() {
			for _, r := range node.Replicas {
				sessions += r.Totals.GetSessions()
				for _, lag := range r.Consumers {
					consumers[lag.Name] = true
				}
			}
		}
		return sessions == 3*100 && len(consumers) == 1
	})
}

// tailed is a reading or a verdict.
type tailed struct {
	Shard, Offset json.Number
	Payload       string
}

// Each commit's program wrote them. The first node lags, and the reports of 12 unknown meters are held.
func TestTheDisksOfDraftsMigrate(t *testing.T) {
	t.Parallel()
	for _, commit := range drafts {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			dir := provision.Dir(onFreePorts(t, migrated(t, commit)))
			s := startedSite(t, dir, dir)
			if top := must(s.admin.Topology(s.ctx)); len(top.Recoveries) > 0 {
				t.Error("the cluster takes itself for one that has lost data")
			}
			var served []tailed
			must(0, json.Unmarshal(must(os.ReadFile(s.path("served.json"))), &served))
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
