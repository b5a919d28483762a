package tablefile

import (
	"fmt"
	"os"

	"fernmoor.example/reweave/internal/store/vfs"
)

const scrubBytes = 1 << 20

// Scrub checks the next megabyte of the newest file, and begins again after the last. One goroutine may call it, beside any other
// method. Once it has found the file damaged or missing, it fails until a whole copy has replaced it, which Limit calls for.
func (l *File) Scrub() error {
	mark := l.published.Load()
	if mark == nil {
		return nil
	}
	if l.damaged.Load() != mark.Generation {
		if err := l.scrubTowards(*mark); !vfs.Damaged(err) || l.published.Load() != mark { // it may have been replaced meanwhile
			return nil
		}
		l.damaged.Store(mark.Generation)
	}
	return fmt.Errorf("%s: %w", l.path(mark.Generation), ErrCorrupt)
}

func (l *File) scrubTowards(end Mark) error {
	if l.scrubbed.Generation != end.Generation {
		l.scrubbed = Mark{Generation: end.Generation}
	}
	file, err := l.fs.Open(l.path(end.Generation), vfs.Direct|os.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	found := l.scrubbed
	if _, err := (summed{file, &found}).Read(vfs.Buffer(int(min(scrubBytes, end.Bytes-found.Bytes)))); err != nil {
		return err
	}
	if l.scrubbed = found; found.Bytes < end.Bytes {
		return nil
	}
	if l.scrubbed = (Mark{}); found != end {
		return ErrCorrupt
	}
	return nil
}
