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
	mark := l.published.Load()
	if mark == nil {
		return nil
	}
	if l.damaged.Load() != mark.Generation {
		err := l.scrubTowards(*mark)
		if !vfs.Damaged(err) || l.published.Load() != mark { // it may have been replaced meanwhile
			return nil
		}
		l.damaged.Store(mark.Generation)
		l.damage = fmt.Errorf("%s: %w", l.path(mark.Generation), err)
	}
	return l.damage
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
	if _, err := (summed{file, &found}).Read(vfs.Buffer(int(min(scrubBytes, end.Bytes-found.Bytes)))); errors.Is(err, io.EOF) {
		return ErrCorrupt // it is shorter than its mark
	} else if err != nil {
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
