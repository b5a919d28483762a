package commands_test

import (
	"os"
	"path/filepath"
	"testing"

	"fernmoor.example/reweave/client"
)

func TestAReaderThatBeganInARestoredClusterGoesOnAfterASecondRestore(t *testing.T) {
	s := newSite(t)
	fleet, credential := s.register(30), s.credential("station:"+gateway)
	station := s.station(credential, client.StationOptions{})
	s.transmit(station, 0, fleet...)
	s.delivered(30)
	station.Close()
	s.run("backup site.backup" + withPassphrase)
	for _, n := range s.Nodes() {
		n.Kill()
	}
	s.run("restore site.backup new --accept-repeats" + withPassphrase)
	first := s.serveRestored()
	const audit = "tail --no-follow --audit --cursors place.json" // a backup has no verdicts
	if got := s.lines(audit); len(got) > 0 {
		t.Fatalf("the reader had %d records of the first restore", len(got))
	}
	for _, n := range first {
		n.Kill()
	}
	s.check(os.Remove(filepath.Join(s.work, "site.backup-restored.json"))) // for the harder case, in which both begin the same era
	s.run("restore site.backup again --accept-repeats" + withPassphrase)
	s.startRestored("again")
	s.admitAdmin("again")
	s.awaitHealthy()
	s.open()
	s.transmit(s.station(credential, client.StationOptions{}), 1, fleet...)
	s.delivered(60)
	if got := len(s.lines(audit)); got < len(fleet) {
		t.Errorf("the reader got %d verdicts of %d reports", got, len(fleet))
	}
}
