package feed

import (
	"os"
	"time"
)

// Retention says which old records may go.
type Retention struct {
	Needed   uint64    // records from this offset on stay, whatever the rest says
	Since    time.Time // older segments go
	MaxBytes uint64    // the oldest segments go while the feed is larger
}

// Bytes returns the feed's size on disk.
func (f *Feed) Bytes() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return (f.written - f.first) * blockBytes
}

// Trim deletes old segments. It spares those from the end of the last
// checkpoint on, since a restart goes on from there.
func (f *Feed) Trim(keep Retention) error {
	reader := f.NewReader()
	for {
		f.mu.Lock()
		first, written, checkpointed := f.first, f.written, f.checkpointed
		f.mu.Unlock()
		after, path := first+segmentBlocks, f.files.path(first/segmentBlocks)
		if after >= checkpointed {
			return nil
		}
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		if (written-first)*blockBytes <= keep.MaxBytes && info.ModTime().After(keep.Since) {
			return nil
		}
		last, err := reader.block(after - 1)
		if err != nil || last.end() > keep.Needed {
			return err
		}
		f.mu.Lock()
		unmoved := f.first == first && f.checkpointed >= checkpointed && f.sending == 0
		if unmoved {
			f.first = after
		}
		f.mu.Unlock()
		if !unmoved {
			return nil
		}
		if err := os.Remove(path); err != nil {
			return err
		}
	}
}
