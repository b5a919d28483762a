package station

import (
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

const (
	// heardQueue datagrams wait for an outbox that is busy.
	heardQueue = 1024
	// An outbox waits so many naps for its disk, and its inlet longer than that for the outbox.
	nap, diskNaps, outboxNaps = time.Millisecond, 500, 1000
)

// heard is what one datagram holds for an outbox.
type heard struct {
	reports  []*api.Report
	position *api.Position
	at       time.Time
	late     []frame.DevAddr // whose downlinks the gateway has refused as too late
}

// inlet is the way to an outbox.
type inlet struct {
	queue  chan heard
	counts *outboxCounters
}

// put waits while the outbox is only behind, as after a pause, so that what follows stays in the sockets and their queue.
func (in inlet) put(h heard) {
	taken := in.counts.stuck.await(outboxNaps, func() bool {
		select {
		case in.queue <- h:
			return true
		default:
			return false
		}
	})
	if !taken {
		in.counts.turnedAway.Add(uint64(len(h.reports)))
	}
}

// holdup tells work that is behind from work that is stuck. It is safe for concurrent use.
type holdup struct{ givenUp atomic.Bool }

// await reports whether ready came true within so many naps. After a wait in vain it waits no more, until ready has been true again.
// It counts naps and not the time, since a pause of the whole process says nothing of that work.
func (h *holdup) await(naps int, ready func() bool) bool {
	for ; !ready(); naps-- {
		if naps == 0 || h.givenUp.Load() {
			h.givenUp.Store(true)
			return false
		}
		time.Sleep(nap)
	}
	h.givenUp.Store(false)
	return true
}
