package shard

import (
	"errors"
	"fmt"

	"fernmoor.example/reweave/internal/core/levels"
)

// orDraft explains why an entry or a head, whose checksum held, could not be parsed. The second level's layouts and rules
// changed many times under the same version numbers before release 0.3. Such data is sound, so it must not be taken for damage.
func orDraft(level levels.Level, err error) error {
	if level != levels.Second {
		return err
	}
	return fmt.Errorf("%w: %w at level 2, so it is probably from a build between releases 0.2 and 0.3, which alone can read it", errors.ErrUnsupported, err)
}
