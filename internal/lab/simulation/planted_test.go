//go:build planted

package simulation

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// edit replaces text in a file under internal.
type edit struct{ file, sound, faulty string }

// TestPlantedBugsAreCaught builds the simulation again with each of these bugs, and requires it to fail.
func TestPlantedBugsAreCaught(t *testing.T) {
	for _, bug := range []struct {
		name, caughtBy string
		edits          []edit
	}{
		{"a group that asks for a vote is not started", "TestPowerCutAndOneNewDisk", []edit{{"server/steering/place.go", "!belongs && !wanted", "!belongs && (wanted || true)"}}},
		{"a blocked replica's status never expires", "TestReplicaBlocksInItsFeed", []edit{{"replica/group.go", "if expired &&", "if false && expired &&"}}},
		{"a full follower never learns what is confirmed", "TestStalledConsumerFillsOneDisk", []edit{{"server/hosted/upkeep.go", "s.learnConfirmed(ctx)", "_ = s"}}},
		{"a new leader forgets the frames that wait for keys", "TestLeaderDiesAsLateKeysArrive", []edit{
			{"core/shard/keeper.go", "taken: k.firstDue, ownFrom: k.dueEnd(), retried: k.firstDue", "taken: k.dueEnd(), ownFrom: k.dueEnd(), retried: k.dueEnd()"},
		}},
		{"no detour", "TestNoStationMovesForOneCutLink", []edit{{"server/routing/detour.go", "Store(chosen)", "Store(chosen * 0)"}}},
		{"unconfirmed readings are trimmed", "TestStalledConsumerFillsAllDisks", []edit{{"server/hosted/upkeep.go", "Needed: s.summary.Load().needed,", "Needed: math.MaxUint64,"}}},
		{"a request of an earlier term is served", "TestCommandOfAnEarlierTermUndoesNothing", []edit{{"server/hosted/group.go", " && r.Term == h.claimed.GetTerm()", ""}}},
		{"a full disk takes reports", "TestStalledConsumerFillsAllDisks", []edit{{"server/hosted/term.go", "routing.Store && t.diskFull", "routing.Store && false"}}},
		{"a leader that is behind takes reports", "TestLeaderWhoseCommitsAreLateRefusesAtOnce", []edit{{"server/hosted/term.go", "routing.Store && behind", "routing.Store && behind && false"}}},
		{"a leader queues without limit", "TestLeaderThatCannotCommitTakesFewCommands", []edit{{"server/hosted/term.go", "> maxUnsent", "> maxUnsent<<20"}}},
		{"a stranded node keeps its reports", "TestNodeThatIsCutOffAnswersBeforeReportsTimeOut", []edit{{"server/steering/watch.go", "w.Router.AbandonReports()", "_ = w.Router"}}},
		{"a replaced connection still delivers", "TestLateCopyOfACommandUndoesNothing", []edit{{"server/mesh/inbound.go", "in.newest++", ""}}},
		{"the archive is not searched", "TestArchivedCountersStayClosed", []edit{{"core/shard/put.go", "if old != nil && !live", "if old != nil && false"}}},
		{"a put that a spill has overtaken is applied", "TestArchivedCountersStayClosed", []edit{{"core/shard/apply.go", "GetSpills() != s.spills", "GetSpills() > s.spills"}}},
		{"a snapshot lacks its tombstones", "TestArchiveMovesWithItsShard", []edit{{"store/archive/image.go", "im.archive.merged(lacked,", "im.archive.merged(nil,"}}},
		{"a damaged archive counts as empty", "TestLeadersArchiveRots", []edit{{"store/archive/archive.go", "return c.err", "c.run.damaged.Store(false)\n\treturn nil"}}},
		{"no room is held for a copy of the tables", "TestAnotherProgramTakesTheLastByte", []edit{{"server/hosted/upkeep.go", "Hold(env.copyBytes.Load(),", "Hold(0,"}}},
		{"the log is not synced", "TestOverlappingFaults", []edit{{"replica/wal/write.go", "s.file.SyncData()", "error(nil)"}}},
	} {
		t.Run(bug.name, func(t *testing.T) {
			out, err := exec.Command("go", "test", "-vet=off", "-overlay", overlay(t, bug.edits), "-run", "^"+bug.caughtBy+"$", ".").CombinedOutput()
			symptom := regexp.MustCompile(`(seed \d+): at .*?}: (.*\n?.{0,100})`).FindSubmatch(out)
			if err == nil || symptom == nil {
				t.Fatalf("it went unnoticed:\n%s", out)
			}
			t.Logf("%s: %s", symptom[1], symptom[2])
		})
	}
}

func overlay(t *testing.T, edits []edit) (path string) {
	dir, replace := t.TempDir(), map[string]string{}
	write := func(name string, content []byte) string {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	for _, e := range edits {
		original := must(filepath.Abs(filepath.Join("../..", e.file)))
		text := string(must(os.ReadFile(original)))
		if strings.Count(text, e.sound) != 1 {
			t.Fatalf("%s does not have %q just once", e.file, e.sound)
		}
		replace[original] = write(filepath.Base(e.file), []byte(strings.Replace(text, e.sound, e.faulty, 1)))
	}
	return write("overlay.json", must(json.Marshal(map[string]any{"Replace": replace})))
}
