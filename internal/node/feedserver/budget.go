package feedserver

import (
	"container/list"
	"sync"
)

// All of a node's streams together hold at most these, however many there are and whether or not their consumers read.
const (
	// sendingBytes is for the batches that wait for their consumers.
	sendingBytes = 128 << 20
	// windowBytes is for old records that have been unpacked, and are yet to be sent.
	windowBytes = 128 << 20
)

// budget bounds the memory that its holders have. When it is overdrawn, those who have had theirs longest lose it.
type budget struct {
	limit int

	mu      sync.Mutex
	used    int
	holders list.List // of *holding, oldest first
}

// holding is one holder's part. It must not be copied while it is held.
type holding struct {
	// evict frees the memory. It runs under the budget's lock, so never during or after the holder's own release.
	evict func()
	bytes int
	place *list.Element // nil unless it is held
}

func (b *budget) hold(h *holding, bytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.set(h, bytes)
}

// holdMore is hold, and holds more besides if half of the budget is then still free. It reports whether it did.
func (b *budget) holdMore(h *holding, bytes, more int) (ample bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if ample = b.used+bytes+more <= b.limit/2; ample {
		bytes += more
	}
	b.set(h, bytes)
	return ample
}

func (b *budget) set(h *holding, bytes int) {
	if h.place != nil {
		b.remove(h)
	}
	h.bytes, h.place = bytes, b.holders.PushBack(h)
	for b.used += bytes; b.used > b.limit; {
		oldest := b.holders.Front().Value.(*holding)
		b.remove(oldest)
		oldest.evict()
	}
}

// release does nothing for a holding that has been evicted.
func (b *budget) release(h *holding) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if h.place != nil {
		b.remove(h)
	}
}

func (b *budget) remove(h *holding) {
	b.holders.Remove(h.place)
	b.used, h.place = b.used-h.bytes, nil
}
