package mesh

import (
	"slices"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
)

const (
	// The room for a backlog is as much as has lately got through in a windowSpan, or leastWindow.
	windowSpan  = 700 * time.Millisecond
	leastWindow = 256 << 10
)

// window keeps a backlog from filling a slow connection, where heartbeats and fresh
// reports would wait behind it. A probe's echo shows that all before it has arrived.
type window struct {
	// These count the connection's bytes.
	queued, arrived, backlogEnd int64
	// On a connection that has ever answered within timing.LongTrip, waits are the nodes' own, and sending twice would add to them.
	quick bool

	probes  []position // not yet echoed, by when they were sent
	earlier []position // the values of arrived, back to one that is windowSpan old
}

type position struct {
	at    time.Duration
	bytes int64
}

func (w *window) probed(now time.Duration) { w.probes = append(w.probes, position{now, w.queued}) }

func (w *window) echoed(sent, now time.Duration) {
	i := slices.IndexFunc(w.probes, func(p position) bool { return p.at == sent })
	if i < 0 {
		return
	}
	w.arrived, w.quick = w.probes[i].bytes, w.quick || now-sent <= timing.LongTrip
	w.probes = slices.Delete(w.probes, 0, i+1)
	w.earlier = append(w.earlier, position{now, w.arrived})
	for len(w.earlier) > 1 && now-w.earlier[1].at >= windowSpan {
		w.earlier = w.earlier[1:]
	}
}

// admit says whether so much more backlog may go now. One piece always may, once the last has arrived.
func (w *window) admit(size int, now, trip time.Duration) bool {
	room := int64(leastWindow)
	if len(w.earlier) > 0 {
		since := w.earlier[0]
		room = max(room, (w.arrived-since.bytes)*windowSpan.Milliseconds()/max(now-since.at, windowSpan).Milliseconds())
	}
	if !w.quick && trip > timing.LongTrip && w.backlogEnd > w.arrived && w.queued-w.arrived > room {
		return false
	}
	w.backlogEnd = w.queued + int64(size)
	return true
}
