package commands_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/ops/backup"
)

// scheduleInVain starts a scheduler that must store no backup, and say why.
func (s *site) scheduleInVain(credential, place, why string) {
	s.Helper()
	before := s.lastBackup(place)
	p := s.startScheduler(credential, place)
	defer p.Kill()
	await.Until(s, "the scheduler to refuse", func() bool {
		if now := s.lastBackup(place); now != before {
			s.Fatalf("it stored %s, which passes for the newest", now)
		}
		return strings.Contains(string(must(os.ReadFile(p.Log))), why)
	})
}

func TestALostSiteThatReturnsStoresNoBackupOverItsSuccessors(t *testing.T) {
	s := newSite(t)
	shelf, old := filepath.Join(s.work, "shelf"), backup.CredentialIn(s.Dir)
	s.register(1)
	s.run("backups setup --new-key backup.key --every 1s " + shelf)
	s.schedule(old, shelf).Kill()
	s.write("unaware.pem", string(must(os.ReadFile(s.Dir.Admin())))) // the original will hear of the restore, and refuse the old nodes
	s.killNodes()
	s.run("restore --accept-repeats --backup-key backup.key " + shelf + " new")
	restored := s.serveRestored()
	s.put(newMeter(1, 0))
	s.schedule(filepath.Join(s.work, "new/backup.pem"), shelf).Kill()
	for i, lost := range s.Nodes() {
		restored[i].Kill()
		s.check(lost.Start())
	}
	s.scheduleInVain(old, shelf, "a cluster that was restored")
	s.run("restore --accept-repeats --backup-key backup.key "+shelf+" again", "2 sessions")

	// If that was a rehearsal, the operator takes the place back.
	s.eventually("backups setup " + shelf + " --credential unaware.pem --authority " + s.Dir.Authority())
	s.schedule(old, shelf)
}

func TestARehearsalStoresNoBackupBesideTheLiveClusters(t *testing.T) {
	s := newSite(t)
	shelf := filepath.Join(s.work, "shelf")
	s.register(1)
	s.run("backups setup --new-key backup.key --every 1s " + shelf)
	scheduler := s.schedule(backup.CredentialIn(s.Dir), shelf)
	s.run("restore --accept-repeats --backup-key backup.key " + shelf + " new")
	s.awaitBackup(shelf, s.awaitBackup(shelf, s.lastBackup(shelf)))
	scheduler.Kill()
	s.killNodes() // only to free their addresses
	s.serveRestored()
	s.scheduleInVain(filepath.Join(s.work, "new/backup.pem"), shelf, "has stored a backup since")
}

// rehearse restores beside the live cluster, and opens that. It returns the path of the rehearsal's credential for a scheduler.
func (s *site) rehearse(shelf, flags string, wanted ...string) string {
	addresses := []string{must(localcluster.FreeAddress()), must(localcluster.FreeAddress()), must(localcluster.FreeAddress())}
	s.run("restore --accept-repeats --backup-key backup.key "+flags+shelf+" new "+strings.Join(addresses, " "), wanted...)
	s.startAt("new", addresses)
	s.eventually("status --nodes-only --credential new/admin.pem")
	s.eventually("cluster recovered --yes --force --credential new/admin.pem")
	return filepath.Join(s.work, "new/backup.pem")
}

func TestARehearsalLeavesThePlaceToALiveClusterBetweenItsBackups(t *testing.T) {
	s := newSite(t)
	shelf, m := filepath.Join(s.work, "shelf"), s.register(1)[0]
	s.run("backups setup --new-key backup.key --every 1h " + shelf)
	s.schedule(backup.CredentialIn(s.Dir), shelf)
	s.scheduleInVain(s.rehearse(shelf, "--replace "), shelf, "has been running since")
	s.run("meters erase " + m.name())
}

func TestASchedulerThatOutlivesItsClusterDoesNotKeepThePlace(t *testing.T) {
	s := newSite(t)
	shelf := filepath.Join(s.work, "shelf")
	s.run("backups setup --new-key backup.key --every 1h " + shelf)
	s.schedule(backup.CredentialIn(s.Dir), shelf)
	s.killNodes()
	lost := s.lastBackup(shelf) // either scheduler may store the next, as soon as the restored cluster is open
	s.run("restore --accept-repeats --backup-key backup.key " + shelf + " new")
	s.serveRestored()
	s.startScheduler(filepath.Join(s.work, "new/backup.pem"), shelf)
	s.awaitBackup(shelf, lost)
}

func TestARehearsalLeavesThePlaceToALiveClusterWithNoScheduler(t *testing.T) {
	s := newSite(t)
	shelf := filepath.Join(s.work, "shelf")
	s.run("backups setup --new-key backup.key --every 1h " + shelf)
	s.schedule(backup.CredentialIn(s.Dir), shelf).Kill()
	before := s.lastBackup(shelf)
	rehearsals := s.startScheduler(s.rehearse(shelf, "", "no credential for a scheduler"), shelf)
	await.Until(t, "its scheduler to end", func() bool { return !rehearsals.Running() || s.lastBackup(shelf) != before })
	if newest := s.lastBackup(shelf); newest != before {
		t.Fatalf("the rehearsal's %s passes for the newest", newest)
	}
	s.run("restore --accept-repeats --rehearsal --backup-key backup.key " + shelf + " clone")
	if _, err := os.Stat(filepath.Join(s.work, "clone/backup.pem")); err == nil {
		t.Error("a rehearsal at the live cluster's addresses has a credential for a scheduler")
	}

	// If the old cluster was lost after all, the operator says so.
	s.run("backups setup --credential new/admin.pem " + shelf)
	s.schedule(filepath.Join(s.work, "new/backup.pem"), shelf)
}

func TestARestoreDoesNotBringBackAKeyThatWasReplaced(t *testing.T) {
	s := newSite(t)
	shelf, credential := filepath.Join(s.work, "shelf"), filepath.Join(s.work, "new/backup.pem")
	s.register(1)
	s.run("backups setup --new-key first.key " + shelf)
	s.schedule(backup.CredentialIn(s.Dir), shelf).Kill()
	s.run("backups setup --new-key second.key " + shelf)
	s.killNodes()
	s.run("restore --accept-repeats --backup-key first.key --backup-key second.key " + shelf + " new")
	s.serveRestored()
	s.scheduleInVain(credential, shelf, "set up with another key")

	const asRestored = " --credential new/admin.pem"
	s.refused("backups setup "+shelf+asRestored, "set up with another key")
	s.run("backups setup --new-key third.key " + shelf + asRestored)
	s.schedule(credential, shelf)
	s.run("restore --accept-repeats --backup-key third.key "+shelf+" again", "1 session")
}

func TestARepeatedErasureSparesWhatTheMeterSentOnceItWasRegisteredAgain(t *testing.T) {
	s := newSite(t)
	shelf := filepath.Join(s.work, "shelf")
	m, station := s.register(1)[0], s.station(s.credential("station:"+gateway), client.StationOptions{})
	s.transmit(station, 0, m)
	s.delivered(1)
	s.run("backups setup --new-key backup.key " + shelf)
	held := m.report(9) // which is still waiting for its verdict in the backup
	clear(held.Frame[10:])
	s.check(errors.Join(station.Offer(held, time.Now()), station.Flush(s.oneStep())))
	s.schedule(backup.CredentialIn(s.Dir), shelf)
	before := time.Now()
	s.transmit(station, 1, m)
	s.run("meters erase " + m.name())
	s.put(m)
	after := time.Now()
	s.transmit(station, 2, m)
	s.killNodes()
	s.run("restore --accept-repeats --backup-key backup.key "+shelf+" new", "later erasure of 1 meter")
	s.serveRestored()
	s.put(m)
	s.check(errors.Join(station.Offer(m.report(1), before), station.Offer(m.report(2), after), station.Flush(s.oneStep())))
	if got := counters(s.delivered(1)); got != "map[2:1]" {
		t.Errorf("the feed has the counters %s", got)
	}
	await.Until(t, "its verdict", func() bool {
		audit := s.lines("tail --audit --no-follow")
		return len(audit) == 1 && audit[0].FCnt == 2
	})
}
