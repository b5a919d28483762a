package tablefile

import (
	"errors"
	"fmt"
	"io"
	"os"

	"fernmoor.example/reweave/internal/store/vfs"
)

const scrubBytes = 1 << 20

// Scrub checks the next megabyte of the newest file, and begins again after the last. One goroutine may call it, beside any other
// method. Once it has found the file damaged or missing, it fails until a whole copy has replaced it, which Limit calls for.
func (l *File) Scrub() error {
	extent := l.published.Load()
	if extent == nil {
		return nil
	}
	if l.damaged.Load() != extent.Generation {
		err := l.scrubTowards(*extent)
		if !vfs.Damaged(err) || l.published.Load() != extent { // it may have been replaced meanwhile
			return nil
		}
		l.damaged.Store(extent.Generation)
		l.damage = fmt.Errorf("%s: %w", l.path(extent.Generation), err)
	}
	return l.damage
}

func (l *File) scrubTowards(end Extent) error {
	if l.scrubbed.Generation != end.Generation {
		l.scrubbed = Extent{Generation: end.Generation}
	}
	file, err := l.fs.Open(l.path(end.Generation), vfs.Direct|os.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	found := l.scrubbed
	if _, err := (summed{file, &found}).Read(vfs.Buffer(int(min(scrubBytes, end.Bytes-found.Bytes)))); errors.Is(err, io.EOF) {
		return ErrCorrupt // it is shorter than its extent
	} else if err != nil {
		return err
	}
	if l.scrubbed = found; found.Bytes < end.Bytes {
		return nil
	}
	if l.scrubbed = (Extent{}); found != end {
		return ErrCorrupt
	}
	return nil
}
