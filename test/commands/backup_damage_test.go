package commands_test

import (
	"errors"
	"io"
	"path/filepath"
	"regexp"
	"testing"

	"filippo.io/age"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/ops/backup"
	"fernmoor.example/reweave/internal/ops/tail"
)

func TestABackupOfLostReadingsRestoresTheRestAndKeepsTheEarlierFile(t *testing.T) {
	s := newSite(t)
	const readings = 12000 // enough for the first blocks to leave memory
	m := s.register(1)[0]
	s.run("consumers register billing")
	number, paths := s.fillFeed(m, readings)
	s.run("backup site.backup" + withPassphrase)
	s.loseForGood(paths)
	s.run("backup site.backup"+withPassphrase, "damaged on every replica", "kept as")
	if kept := must(filepath.Glob(filepath.Join(s.work, "site.backup.2*"))); len(kept) != 1 {
		t.Errorf("the earlier backup is kept as %v", kept)
	}
	for _, n := range s.Nodes() {
		n.Kill()
	}
	s.run("restore site.backup new --accept-repeats"+withPassphrase, "1 session")
	s.startRestored("new")
	s.admitAdmin("new")
	s.open()
	var named []string
	await.Until(s, "an alert to name the lost readings", func() bool {
		named = regexp.MustCompile(`readings (\S+), .*consumers skip`).FindStringSubmatch(s.alerts())
		return named != nil
	})
	next := must(tail.ParseSpan(named[1])).To
	s.check(s.admin.Replay(s.ctx, &api.Span{Shard: number, From: next, To: readings}, func(b *api.ReadingBatch) error {
		next += uint64(len(b.Readings))
		return nil
	}))
	if next != readings {
		t.Errorf("the readings after the hole end at %d", next)
	}
}

func TestABackupThatAFinalizeOvertakesIsNotKept(t *testing.T) {
	s := newSite(t)
	before := proto.CloneOf(must(s.admin.Topology(s.ctx)))
	before.Level--
	if err := backup.Take(s.ctx, io.Discard, must(age.GenerateHybridIdentity()).Recipient(), s.Authority, before, nil); !errors.Is(err, backup.ErrRaised) {
		t.Errorf("a backup with the topology of the level before ended with %v", err)
	}
}
