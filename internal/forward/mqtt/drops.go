package mqtt

import (
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/forward"
)

// Every few seconds Mosquitto publishes its uptime, and then its count of dropped messages if that has changed.
const droppedTopic, uptimeTopic = "$SYS/broker/publish/messages/dropped", "$SYS/broker/uptime"

// dropWatch finds a limit on queues that is too high for the probe. The count does not say whose
// messages were dropped, so it can only name all that was published since the count last stood still.
type dropWatch struct {
	mu    sync.Mutex
	count uint64
	ticks bool // the broker has told its uptime
	// recent has what was published in the present interval and the two before, by shard. A new
	// count is of the last whole interval, and of messages that were on their way when that began.
	recent  [3]spansByShard
	dropped error // or nil
}

type spansByShard map[uint32]*api.Span

func (s spansByShard) cover(shard uint32, from, to uint64) {
	if span := s[shard]; span == nil {
		s[shard] = &api.Span{Shard: shard, From: from, To: to}
	} else {
		span.From, span.To = min(span.From, from), max(span.To, to)
	}
}

// note is called before items are published and again afterwards, since intervals may end in between.
func (w *dropWatch) note(items []*forward.Item) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.recent[0] == nil {
		w.recent[0] = spansByShard{}
	}
	for _, p := range items {
		w.recent[0].cover(p.Shard, p.Reading.Offset, p.Reading.Offset+1)
	}
}

// hear takes a message of the broker's.
func (w *dropWatch) hear(p *packets.Publish) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ticks = w.ticks || p.Topic == uptimeTopic
	if p.Topic == uptimeTopic && !p.Retain {
		w.recent = [3]spansByShard{nil, w.recent[0], w.recent[1]}
	}
	count, err := strconv.ParseUint(string(p.Payload), 10, 64)
	if p.Topic != droppedTopic || err != nil || count == w.count {
		return
	}
	w.count = count // which a restart lowers
	suspect := spansByShard{}
	for _, interval := range w.recent {
		for shard, span := range interval {
			suspect.cover(shard, span.From, span.To)
		}
	}
	if count > 0 && len(suspect) > 0 && w.dropped == nil {
		dropped := new(forward.DroppedError)
		for _, shard := range slices.Sorted(maps.Keys(suspect)) {
			dropped.Spans = append(dropped.Spans, suspect[shard])
		}
		w.dropped = dropped
	}
}

// err is a *forward.DroppedError from the first drop on.
func (w *dropWatch) err() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.dropped
}

// awaitsCount reports whether something has been published in the present interval.
func (w *dropWatch) awaitsCount() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.ticks && w.dropped == nil && len(w.recent[0]) > 0
}

// countPatience outlasts Mosquitto's usual interval of 10 s.
const countPatience = 15 * time.Second

// Audit implements forward.Auditor.
func (b *Broker) Audit(last forward.Conn) error {
	if c, open := last.(*conn); open && b.drops.awaitsCount() {
		b.config.Log.Info("waiting for the broker's next count of dropped messages")
		for began := time.Now(); b.drops.awaitsCount() && c.alive.Err() == nil && time.Since(began) < countPatience; {
			time.Sleep(20 * time.Millisecond)
		}
		if !b.drops.awaitsCount() {
			_ = c.sessions[0].ping() // its answer follows the count, and a failure leaves nothing to wait for
		}
	}
	if b.drops.awaitsCount() {
		b.config.Log.Warn("the broker has not said whether it dropped any of the last readings; its log does")
	}
	return b.drops.err()
}
