package feed

import "time"

// A file that the system withholds, as for want of descriptors, is no damage. But while
// that lasts, the feed can give neither its older records nor an image to another replica.

const (
	// refusedFor is how long refusals must go on to count.
	refusedFor = time.Second
	// calmFor without one ends them. A shortage of descriptors lets some opens through.
	calmFor = 2 * time.Second
)

// refusals is the last spell of them.
type refusals struct {
	since, calmAt time.Duration // in awake time
	block         uint64        // the last that could not be read
}

func (r *refusals) note(now time.Duration) {
	if now >= r.calmAt {
		r.since = now
	}
	r.calmAt = now + calmFor
}

// Withheld reports whether the system goes on refusing the feed its files.
func (f *Feed) Withheld() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	r := &f.refusals
	return r.calmAt-calmFor-r.since >= refusedFor && f.Process.Awake() < r.calmAt
}

// Probe repeats a read that has lately been refused, since its reader may not. It should be called several times a second.
func (f *Feed) Probe() {
	f.mu.Lock()
	r := f.refusals
	due := f.Process.Awake() < r.calmAt && f.first <= r.block && r.block < f.written
	f.mu.Unlock()
	if due {
		_, _ = f.impatientReader().block(r.block) // which notes what it meets
	}
}
