package formats

import (
	"bytes"
	"path/filepath"
	"testing"

	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
	"fernmoor.example/reweave/internal/ops/backup"
)

// freezeShelf stores a scheduled backup, and after it the erasure of a meter that the cluster never had.
func (s *site) freezeShelf() {
	s.reweave("backups", "setup", s.path("shelf"), "--new-key", s.path("shelf.key"), "--credential", s.Dir.Admin())
	scheduler := &localcluster.Process{Log: filepath.Join(s.TempDir(), "log"), Argv: []string{clustertest.Binary(s), "backups", "run", s.path("shelf"), "--credential", backup.CredentialIn(s.Dir)}}
	s.check(scheduler.Start())
	defer scheduler.Kill()
	await.Until(s, "a scheduled backup", func() bool { return must(s.admin.Topology(s.ctx)).Backups.GetLastUnix() != 0 })
	must(s.admin.EraseMeters(s.ctx, 1))
	s.reweave("backups", "stop", "--credential", s.Dir.Admin())
}

func TestTheStoredShelfRestores(t *testing.T) {
	inEachVersion(t, func(t *testing.T, golden string) {
		if !atLevel5(golden) {
			t.Skip("that release had no scheduled backups")
		}
		s, said := restoreStored(t, golden, "shelf")
		if !bytes.Contains(said, []byte("the later erasure of 1 meter")) {
			t.Errorf("the restore said: %s", said)
		}
		await.Until(s, "the backup's readings", func() bool { return delivered(s.totals()) == delivered(s.storedTotals())/2 })
	})
}
