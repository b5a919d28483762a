package formats

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

// freezeGap makes gap-cluster.zip, in which node 3's log has a gap. Only that log and node 1's have the last readings.
func freezeGap(t *testing.T, path string) {
	s := startOnSmallDisk(t, 1, 80)
	registered, _ := splitFleet()
	s.put(registered...)
	s.Node(3).Kill()
	s.send(0, sentUnsplit, registered...)
	s.checkpoint(s.Node(1), s.Node(2))
	defer s.relayTo(s.Node(3), nil).Close()
	s.Node(2).Kill()
	s.check(s.Node(3).Start())
	s.send(sentUnsplit, sentInAll, registered...)
	s.check(os.WriteFile(s.path("readings.jsonl"), []byte(strings.Join(s.allReadings(len(registered)*sentInAll), "")), 0o600))
	await.Until(s, "node 3 has a gap", func() bool { return bytes.Contains(must(os.ReadFile(s.Node(3).Log)), []byte("skipped entries")) })
	s.Node(1).Kill()
	s.Node(3).Kill()
	s.archive(path)
}

func TestAStoredLogWithAGapKeepsWhatFollowsIt(t *testing.T) {
	inEachVersion(t, func(t *testing.T, golden string) {
		if !atLevel3(golden) {
			t.Skip("that release's logs had no gaps")
		}
		t.Parallel()
		dir := onFreePorts(t, disksOf(t, golden, "gap-cluster.zip"))
		must(0, wipe(filepath.Join(dir, "node1", "data")))
		s := start(t, localcluster.Config{Dir: dir})
		s.wantStoredReadings()
	})
}
