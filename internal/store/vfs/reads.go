package vfs

import (
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/internal/loop"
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
