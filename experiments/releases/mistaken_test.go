package releases

import (
	"fmt"
	"path/filepath"
	"testing"

	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

// The second build stores nothing, but a consumer's cursors follow the offsets that it has made of the first one's log.
func TestADraftThatOnlyServedMigrates(t *testing.T) {
	s, f := newSite(t, "8d0579b"), profiles[1:3]
	s.register(s.earlier, f)
	s.sendBelowWindow(f)
	s.forget(0, belowWindow)
	s.awaitFeed()
	s.switchTo("abef19f")
	s.expect(belowWindow)
	s.followWithTail()
	s.wantEachOnce("from the second build")
	s.migrateAndGoOn(f)
}

func TestADraftThatFilledSpareFilesMigrates(t *testing.T) {
	for _, commit := range drafts[2:] {
		t.Run(commit, func(t *testing.T) {
			s, f := inSpareFiles(t, commit)
			s.followWithTail()
			s.wantEachOnce("at first")
			s.migrateAndGoOn(f)
		})
	}
}

func TestAnotherDraftsProgramIsRefusedOnSpareFiles(t *testing.T) {
	s, _ := inSpareFiles(t, "abef19f")
	before := s.awaitFeed()
	s.killNodes()
	knownbug.Expect(t, "migrated-as-another-build", func() error {
		if _, err := s.try(migrator(), s.migration(filepath.Join(*programs, "8d0579b", "reweave"), 1, 2, 3)...); err == nil {
			s.startMigrated(nil)
			if after := must(s.feed(s.this)); len(after) != len(before) {
				return fmt.Errorf("%d readings have become %d", len(before), len(after))
			}
		}
		return nil
	})
}

// inSpareFiles has a draft write only to files that release 0.2 made ready during an import.
func inSpareFiles(t *testing.T, commit string) (*site, fleet) {
	s, f := newSite(t, "62d01fb"), profiles[1:3]
	s.register(s.earlier, f)
	logFiles := func() int { return len(must(filepath.Glob(s.path("prod/node*/data/replicas/log/*.log")))) }
	inUse := logFiles()
	s.importOthers(100_000, 1)
	await.Until(t, "two spare files on each node", func() bool { return logFiles() >= inUse+2*len(s.nodes) })
	s.switchTo(commit)
	s.sendBelowWindow(f)
	return s, f
}

// belowWindow is a counter that only the later drafts deliver.
const belowWindow = 20

func (s *site) sendBelowWindow(f fleet) {
	for _, fcnt := range []uint32{1, 60, 120, 180} {
		s.send(f, fcnt)
		s.awaitFeed()
	}
	s.send(f, belowWindow, 181)
}

// expect undoes forget.
func (s *site) expect(fcnt uint32) {
	for meter := range meters {
		s.sent[payload(meter, fcnt)] = true
	}
}

func (s *site) stopNodes() {
	for _, n := range s.nodes {
		must(0, n.Stop(s.Context()))
	}
}

func (s *site) switchTo(commit string) {
	s.stopNodes()
	s.earlier = filepath.Join(*programs, commit, "reweave")
	s.restart(s.earlier, s.nodes...)
	s.repeat(s.earlier, "status")
}

func (s *site) migrateAndGoOn(f fleet) {
	before := s.awaitFeed()
	s.stopNodes()
	s.do(migrator(), s.migration(s.earlier, 1, 2, 3)...)
	s.startMigrated(before)
	s.send(f, belowWindow, 181, 182)
	s.wantEachOnce("once migrated")
}
