package releases

import (
	"flag"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"fernmoor.example/reweave/internal/lab/await"
)

var keepBackup = flag.String("keep-backup", "", "a `file` for the backup that 6699bf9 takes")

// The backup has used counters, gaps below the window, readings that PostgreSQL lacks, and the kept frames of 20 meters.
func TestTheFirstBackupsRestore(t *testing.T) {
	const known = meters - 20
	s, f := newSite(t, "6699bf9"), profiles[:4]
	s.registerFirst(known, s.earlier, f)
	s.forwardToPostgres()
	s.followWithTail()
	kept := map[string]bool{}
	send := func(counters ...uint32) {
		s.send(f, counters...)
		maps.Copy(kept, s.forget(known, counters...))
		s.wantEachOnce("before the backup")
	}
	used := []uint32{1, 2, 50, 51, 100, 101, 150, 151}
	for pair := range slices.Chunk(used, 2) { // a plain meter's jump takes two frames
		send(pair...)
	}
	table := s.targets["PostgreSQL"]
	delete(s.targets, "PostgreSQL")
	must(0, s.forwarders[0].Stop(t.Context()))
	send(152)
	s.repeat(s.earlier, "backup", "backup")
	if *keepBackup != "" {
		must(0, os.WriteFile(*keepBackup, must(os.ReadFile(s.path("backup"))), 0o644))
	}

	s.replaceFromBackup(f)
	s.targets["PostgreSQL"] = table
	maps.Copy(s.sent, kept)
	s.wantEachOnce("from the backup alone")
	s.send(f, append(used, 152, 3, 149, 153)...)
	s.wantEachOnce("once restored")
	s.do(s.this, "cluster", "finalize", "--yes")
	s.killNodes()
	s.restart(s.this, s.nodes...)
	s.repeat(s.this, "status", "--nodes-only")
	s.send(f, append(used, 152, 3, 149, 153, 4, 154)...)
	s.wantEachOnce("once final and restarted")
}

// This is why only a draft's own code may replay its log. Nodes that were stopped in order have only their logs, which two builds
// both accept. One takes a late frame that the other had turned away, so offsets move, and a cursor gives readings again.
func TestTwoDraftsMakeOtherReadingsOfOneLog(t *testing.T) {
	s, f := newSite(t, "8d0579b"), profiles[1:3]
	s.register(s.earlier, f)
	s.followWithTail()
	s.sendBelowWindow(f)
	s.forget(0, belowWindow)
	s.wantEachOnce("before the stop")
	s.stopNodes()
	for _, dir := range []string{"feeds", "replicas/checkpoints"} {
		if files := must(filepath.Glob(s.path("prod/node*/data", dir, "*"))); len(files) > 0 {
			t.Errorf("a replay could be checked against %v", files)
		}
	}

	s.restart(filepath.Join(*programs, "abef19f", "reweave"), s.nodes...)
	s.repeat(s.earlier, "consumers", "list")
	var got []string
	await.Until(t, "more readings", func() bool { got = s.targets["tail"](); return len(got) > len(s.sent) })
	repeats := len(got) - len(slices.Compact(slices.Sorted(slices.Values(got))))
	if t.Logf("%d readings became %d, of which %d are repeats", len(s.sent), len(got), repeats); repeats == 0 {
		t.Error("the cursors held")
	}

	// The cursors now follow the second build's offsets, so a migration must take its view of the whole log.
	s.send(f, belowWindow, 182)
	before := s.awaitFeed()
	s.killNodes()
	s.wantOtherBuildsRefused("abef19f")
	s.do(migrator(), s.migration(s.nodes[0].Argv[0], 1, 2, 3)...)
	s.startMigrated(before)
}
