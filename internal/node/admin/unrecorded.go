package admin

import (
	"context"
	"sync"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
)

const (
	// An erasure waits so long for the scheduler to fetch it, and then to store it. Both end before a client gives up a call.
	fetchPatience, storePatience = 5 * time.Second, 40 * time.Second
	// pollPatience is how long the scheduler's call waits for an erasure.
	pollPatience = 20 * time.Second
)

// unrecordedErasures are those whose calls wait on this node for the scheduler to record them. The nodes have no way to the
// backups themselves. Nothing here need outlast its call, since an erasure whose call fails is not complete, and is repeated.
type unrecordedErasures struct {
	mu      sync.Mutex
	waiting map[uint64]unrecordedErasure
	added   chan struct{} // closed at the next
}

type unrecordedErasure struct {
	record            []byte
	fetched, recorded chan struct{} // bells
}

// await reports whether the scheduler has stored a record in time.
func (u *unrecordedErasures) await(ctx context.Context, p loop.Process, record []byte) bool {
	id, e := p.Uint64(), unrecordedErasure{record, loop.NewBell(), loop.NewBell()}
	u.mu.Lock()
	if u.waiting == nil {
		u.waiting = map[uint64]unrecordedErasure{}
	}
	u.waiting[id] = e
	if u.added != nil {
		close(u.added)
		u.added = nil
	}
	u.mu.Unlock()
	defer func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		delete(u.waiting, id)
	}()
	return p.Wait(ctx, e.fetched, fetchPatience) && p.Wait(ctx, e.recorded, storePatience)
}

// exchange ends the wait of some, and returns the others once there are any.
func (u *unrecordedErasures) exchange(ctx context.Context, p loop.Process, recorded []uint64) map[uint64][]byte {
	const mostBytes = 8 << 20
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, id := range recorded {
		if e, ok := u.waiting[id]; ok {
			loop.Signal(e.recorded)
			delete(u.waiting, id)
		}
	}
	if len(u.waiting) == 0 {
		if u.added == nil {
			u.added = make(chan struct{})
		}
		added := u.added
		u.mu.Unlock()
		p.Wait(ctx, added, pollPatience)
		u.mu.Lock()
	}
	records, size := map[uint64][]byte{}, 0
	for id, e := range u.waiting {
		if size < mostBytes {
			records[id], size = e.record, size+len(e.record)
			loop.Signal(e.fetched)
		}
	}
	return records
}
