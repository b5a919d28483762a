package client

import (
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

// pace counts a link's answers, each of which fades over paceSpan.
type pace struct {
	count float64
	at    time.Time
}

func (p *pace) add(answers int, now time.Time) {
	p.count, p.at = p.count*math.Exp(-float64(now.Sub(p.at))/float64(paceSpan))+float64(answers), now
}

// batch is the most reports for one message.
func (p *pace) batch(now time.Time) int {
	p.add(0, now)
	return min(max(int(p.count)/int(paceSpan/batchSpan), leastBatch), maxBatch)
}

// window is the most reports to have in flight.
func (p *pace) window() int { return min(max(int(p.count), firstWindow), backlogWindow) }
