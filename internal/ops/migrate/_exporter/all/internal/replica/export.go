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

// NewestFileWith returns the last file of a closed Host's log that has an entry of a version, or "".
func NewestFileWith(dir string, version byte) (path string, err error) {
	var newest *uint64
	log, err := wal.Open(filepath.Join(dir, logDir), wal.Options{SegmentSize: 1 << 20, Logger: slog.New(slog.DiscardHandler)}, func(at uint64, payload []byte) error {
		_, r, err := parseGrouped(payload, consensus.ParseRecord)
		for _, e := range r.Entries {
			if e.GetType() == raftpb.EntryNormal && len(e.Data) > 0 && e.Data[0] == version {
				newest = &at
			}
		}
		return err
	})
	if err != nil {
		return "", err
	}
	if newest != nil {
		path = log.FileOf(*newest)
	}
	return path, log.Close()
}
