package client

import (
	"cmp"
	"math"
	"time"
)

// A node answers only whole messages, and says nothing while one is on its way. So on a thin uplink
// a long message looks like a silent node, and a wide window keeps live reports waiting in the socket.
// Backlog is therefore sized by what the link has lately been seen to carry.

const (
	// paceSpan is about how much time's worth of backlog may be in flight. It is longer
	// than a node takes to refuse the reports of a shard that is waiting.
	paceSpan = 3 * time.Second
	// batchSpan is about how long a message of backlog may take, well under silenceLimit.
	batchSpan  = 200 * time.Millisecond
	leastBatch = 4
)

// pace counts reports or their answers, each of which fades over paceSpan.
type pace struct {
	count float64
	at    time.Time
}

func (p *pace) add(n int, now time.Time) {
	p.count, p.at = p.count*math.Exp(-float64(now.Sub(p.at))/float64(paceSpan))+float64(n), now
}

// batch is the most reports for one message.
func (p *pace) batch(now time.Time) int {
	p.add(0, now)
	return min(max(int(p.count)/int(paceSpan/batchSpan), leastBatch), maxBatch)
}

// window is the most reports to have in flight.
func (p *pace) window() int { return min(max(int(p.count), firstWindow), backlogWindow) }

// headroom keeps backlog from filling a thin uplink, where live reports, joins and the gateway's other traffic would
// queue behind it. It narrows the window whenever round trips grow. Turns give those without the node's own work.
// The zero value has heard none, and sets no limit.
type headroom struct {
	size     float64
	least    time.Duration // the round trip with no queue
	narrowed bool          // so it no longer doubles

	// A round lasts until a change has had its effect. Only its quickest trip counts, since a node reads once a pulse.
	roundEnds time.Time
	quickest  time.Duration
	most      int  // reports in flight
	wanted    bool // more
}

const (
	// The window grows while the queue is under shortQueue, and shrinks while it is over longQueue.
	shortQueue, longQueue = 75 * time.Millisecond, 125 * time.Millisecond
	leastRound            = 200 * time.Millisecond
)

func (h *headroom) hear(trip time.Duration, inFlight int, wantsMore bool, now time.Time) {
	if h.size == 0 {
		*h = headroom{size: firstWindow / 4, least: trip, quickest: trip}
	}
	h.least, h.quickest, h.most, h.wanted = min(h.least, trip), min(h.quickest, trip), max(h.most, inFlight), h.wanted || wantsMore
	if now.Before(h.roundEnds) {
		return
	}
	switch queue := h.quickest - h.least; {
	case queue > longQueue && h.size == leastWindow: // so the queue is not ours, or the route has changed
		h.least += queue / 16
	case queue > longQueue:
		h.size, h.narrowed = max(min(h.size, float64(h.most))*3/4, leastWindow), true
	case queue > shortQueue || !h.wanted:
	case h.narrowed || trip-h.least > longQueue:
		h.size += 1 + h.size/8
	default:
		h.size *= 2
	}
	h.size = min(h.size, backlogWindow)
	h.roundEnds, h.quickest, h.most, h.wanted = now.Add(max(trip, leastRound)), math.MaxInt64, 0, false
}

// window is the most reports to have in flight.
func (h *headroom) window() int { return cmp.Or(int(h.size), backlogWindow) }

// batch is the most reports for one message. With the whole window in one, the link would idle while the node stores it.
func (h *headroom) batch() int { return max(h.window()/4, leastBatch) }
