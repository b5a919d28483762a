package metersync

import (
	"context"
	"math/rand/v2"
	"sync"

	"fernmoor.example/reweave/internal/ops/meterlist"
)

// A server may be unavailable for some devices alone, as when their requests time out. To wait for those would stop
// every join and the round. So a device is given up once it has failed after each of aloneAfter answers about others.
const aloneAfter = 6

// witnesses are some devices whose sessions the server has given lately. Asking about one of those shows whether
// it is up. A list would not, since in The Things Stack that comes from another server.
type witnesses struct {
	mu      sync.Mutex
	devices [8]Device
	noted   int
}

func (w *witnesses) note(device Device, found meterlist.Device) {
	if found.Current != (meterlist.Session{}) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.devices[w.noted%len(w.devices)] = device
		w.noted++
	}
}

// answer reports whether the server gives the session of one of them now.
func (w *witnesses) answer(ctx context.Context, server Server) bool {
	w.mu.Lock()
	devices, count := w.devices, min(w.noted, len(w.devices))
	w.mu.Unlock()
	if count == 0 {
		return false
	}
	found, err := server.Get(ctx, devices[rand.N(count)])
	return err == nil && found.Current != (meterlist.Session{})
}
