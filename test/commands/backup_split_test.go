package commands_test

import (
	"os"
	"path/filepath"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/ops/backup"
	"fernmoor.example/reweave/internal/ops/provision"
)

func TestBackupsGoOnWhileASplitWaitsForADeadNode(t *testing.T) {
	const meters = 60
	s := newSite(t)
	shelf := filepath.Join(s.work, "shelf")
	fleet, station := s.register(meters), s.station(s.credential("station:"+gateway), client.StationOptions{})
	s.transmit(station, 0, fleet...)
	s.run("backups setup --new-key backup.key " + shelf)
	s.run("cluster split --no-wait")
	s.Node(3).Kill()
	byHand := s.command("backup site.backup" + withPassphrase)
	s.check(byHand.Start())
	s.schedule(backup.CredentialIn(s.Dir), shelf).Kill()
	s.check(byHand.Wait())
	must(os.Stat(filepath.Join(s.work, "site.backup")))
	if provision.Splitting(must(s.admin.Topology(s.ctx))) == nil {
		t.Fatal("no split has waited")
	}
	s.killNodes()

	s.run("restore --accept-repeats --backup-key backup.key "+shelf+" new", "60 sessions")
	s.serveRestored()
	await.Until(t, "the splits", func() bool {
		top, err := s.admin.Topology(s.ctx)
		return err == nil && top.Shards[0].State == api.ShardState_SHARD_STATE_SEALED && provision.Splitting(top) == nil
	})
	s.transmit(station, 1, fleet...)
	s.wantInOrder("the restored feeds", s.delivered(2*meters), meters, 0, 1)
}
