package shard

import (
	"errors"
	"fmt"
	"io"

	"fernmoor.example/reweave/internal/core/levels"
	"fernmoor.example/reweave/internal/core/shard/draft"
)

// ReadBackup is State.Read for a shard that begins a new log. It also reads the snapshots of the commit that brought backups.
func ReadBackup(s *State, r io.Reader) error {
	upgraded, err := draft.Upgrade(r)
	if err != nil {
		return err
	}
	return s.Read(upgraded)
}

// orDraft explains why an entry or a head, whose checksum held, could not be parsed. The second level's layouts and rules
// changed many times under the same version numbers before release 0.3. Such data is sound, so it must not be taken for damage.
func orDraft(level levels.Level, err error) error {
	if level != levels.Second {
		return err
	}
	return fmt.Errorf("%w: %w at level 2, so it is probably from a build between releases 0.2 and 0.3: "+
		"keep that build's program, stop all nodes, and convert their disks with reweave-migrate, as docs/upgrade.md describes", errors.ErrUnsupported, err)
}
