package vfs

import (
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
)

// Reads times those that wait for the disk. It is safe for concurrent use.
type Reads struct {
	mu    sync.Mutex
	began []time.Duration // in awake time, and in order
}

// Begin returns what End must be given.
func (r *Reads) Begin(p loop.Process) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.began = append(r.began, p.Awake())
	return r.began[len(r.began)-1]
}

// End says that the disk has answered.
func (r *Reads) End(began time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.Index(r.began, began)
	r.began = slices.Delete(r.began, i, i+1)
}

// Longest returns how long the oldest has waited, or 0.
func (r *Reads) Longest(p loop.Process) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.began) == 0 {
		return 0
	}
	return p.Awake() - r.began[0]
}

// Timed is a file system whose files' reads count in Reads.
type Timed struct {
	FS
	Process loop.Process
	Reads   *Reads
}

// Open implements FS.
func (t Timed) Open(path string, flag int) (File, error) {
	file, err := t.FS.Open(path, flag)
	if err != nil {
		return nil, err
	}
	return timedFile{file, t}, nil
}

type timedFile struct {
	File
	on Timed
}

func (f timedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer f.on.Reads.End(f.on.Reads.Begin(f.on.Process))
	return f.File.ReadAt(p, offset)
}
