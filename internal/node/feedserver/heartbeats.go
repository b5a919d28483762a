package feedserver

import (
	"context"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc/peer"

	"fernmoor.example/reweave/internal/base/timing"
)

// A heartbeat costs about 30 µs, so those of hundreds of waiting consumers would take the time that they wait for.
// Once over manyWaiting connections wait, only one stream of each keeps the usual beat, by which the Go client
// judges a node. The others keep sparseBeat, which is half of the silence that the API allows a stream.
const manyWaiting, sparseBeat = 16, 5 * timing.FeedHeartbeat

// heartbeats times those of the streams that wait for spare time. They fall at round times, so that a connection's share one write.
type heartbeats struct {
	mu    sync.Mutex
	round time.Duration
	// kept has the connections of which a stream will beat as the round ends. The last round had before.
	kept   map[net.Addr]bool
	before int
}

// next returns when a stream's is due, given when it last sent.
func (h *heartbeats) next(stream context.Context, now, sentAt time.Duration) time.Duration {
	usual := sentAt.Truncate(timing.FeedHeartbeat) + timing.FeedHeartbeat
	from, known := peer.FromContext(stream)
	if !known || usual <= now {
		return usual
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if usual > h.round {
		h.round, h.before, h.kept = usual, len(h.kept), make(map[net.Addr]bool, len(h.kept))
	}
	if h.kept[from.Addr] && max(h.before, len(h.kept)) > manyWaiting {
		return usual - timing.FeedHeartbeat + sparseBeat
	}
	h.kept[from.Addr] = true
	return usual
}
