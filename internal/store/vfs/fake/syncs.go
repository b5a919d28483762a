package fake

import (
	"sync/atomic"

	"fernmoor.example/reweave/internal/store/vfs"
)

// SyncCounter is a file system that counts the syncs which are made through it.
type SyncCounter struct {
	vfs.FS
	Syncs atomic.Int64
}

// Open implements vfs.FS.
func (c *SyncCounter) Open(path string, flags int) (vfs.File, error) {
	file, err := c.FS.Open(path, flags)
	if err != nil {
		return nil, err
	}
	return countedFile{file, c}, nil
}

type countedFile struct {
	vfs.File
	counter *SyncCounter
}

func (f countedFile) Sync() error {
	f.counter.Syncs.Add(1)
	return f.File.Sync()
}
