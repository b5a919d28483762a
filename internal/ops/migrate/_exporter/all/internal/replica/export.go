package replica

import (
	"log/slog"
	"path/filepath"

	"go.etcd.io/raft/v3/raftpb"

	"fernmoor.example/reweave/internal/replica/consensus"
	"fernmoor.example/reweave/internal/replica/wal"
)

// Halt stops the group, and leaves its machine to the caller.
func (g *Group) Halt() {
	g.stop()
	<-g.done
}

// NewestFiles returns the last file of a closed Host's log that has an entry of a version, or "". It also returns
// the last in which such an entry's group has any entry, be it only that with which a leader begins.
func NewestFiles(dir string, version byte) (stored, led string, err error) {
	var storedAt, ledAt uint64
	groups := map[GroupID]bool{}
	log, err := wal.Open(filepath.Join(dir, logDir), wal.Options{SegmentSize: 1 << 20, Logger: slog.New(slog.DiscardHandler)}, func(at uint64, payload []byte) error {
		group, r, err := parseGrouped(payload, consensus.ParseRecord)
		for _, e := range r.Entries {
			if e.GetType() == raftpb.EntryNormal && len(e.Data) > 0 && e.Data[0] == version {
				storedAt, groups[group] = at, true
			}
			if groups[group] {
				ledAt = at
			}
		}
		return err
	})
	if err != nil {
		return "", "", err
	}
	if len(groups) > 0 {
		stored, led = log.FileOf(storedAt), log.FileOf(ledAt)
	}
	return stored, led, log.Close()
}
