package formats

import (
	"os"
	"testing"

	"filippo.io/age"

	"fernmoor.example/reweave/internal/ops/backup"
	"fernmoor.example/reweave/internal/ops/provision"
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
