package mqtt

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/forward"
)

// Every few seconds Mosquitto publishes its uptime, and then its count of dropped messages if that has changed.
const droppedTopic, uptimeTopic = "$SYS/broker/publish/messages/dropped", "$SYS/broker/uptime"

// dropWatch finds a limit on queues that is too high for the probe. The count does not say whose
// messages were dropped, so it can only name all that was published since the count last stood still.
type dropWatch struct {
	mu    sync.Mutex
	count uint64
	ticks bool // the broker has told its uptime
	// These are what the present connection has heard.
	uptime  uint64
	counted bool
	// recent has what was published in the present interval and the two before, by shard. A new
	// count is of the last whole interval, and of messages that were on their way when that began.
	recent  [3]spansByShard
	dropped error // or nil

	families map[uint32]uint32 // by shard
	moved    bool              // since uncounted, an interval has ended or a span begun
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
	for _, p := range items {
		w.cover(p.Family, p.Shard, p.Reading.Offset, p.Reading.Offset+1)
	}
}

func (w *dropWatch) cover(family, shard uint32, from, to uint64) {
	if w.recent[0] == nil {
		w.recent[0] = spansByShard{}
	}
	if w.families == nil {
		w.families = map[uint32]uint32{}
	}
	if span := w.recent[0][shard]; span == nil || from < span.From {
		w.families[shard], w.moved = family, true
	}
	w.recent[0].cover(shard, from, to)
}

// listenAnew comes before a connection subscribes.
func (w *dropWatch) listenAnew() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.uptime, w.counted, w.moved = 0, false, true
}

// hear takes a message of the broker's.
func (w *dropWatch) hear(p *packets.Publish) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if p.Topic == uptimeTopic {
		w.ticks = true
		_, _ = fmt.Sscan(string(p.Payload), &w.uptime) // "12 seconds"; at 0, a broker seems to have restarted
		if !p.Retain {
			w.recent, w.moved = [3]spansByShard{nil, w.recent[0], w.recent[1]}, true
		}
	}
	count, err := strconv.ParseUint(string(p.Payload), 10, 64)
	if p.Topic == droppedTopic && err == nil {
		was := w.count
		w.count, w.counted = count, true
		w.compare(was)
	}
}

// compare sees whether there has been a drop since an earlier count. A restart lowers the count.
func (w *dropWatch) compare(earlier uint64) {
	if suspects := w.suspects(); w.count != earlier && w.count > 0 && len(suspects) > 0 && w.dropped == nil {
		w.dropped = &forward.DroppedError{Spans: suspects}
	}
}

func (w *dropWatch) suspects() (spans forward.Suspects) {
	all := spansByShard{}
	for _, interval := range w.recent {
		for shard, span := range interval {
			all.cover(shard, span.From, span.To)
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(all)) {
		spans = append(spans, all[shard])
	}
	return spans
}

// uncounted returns each family's note, unless none has changed. After a drop they must stay as they are.
func (w *dropWatch) uncounted(openEnded bool) (notes map[uint32]note, changed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.dropped != nil || openEnded && !w.moved {
		return nil, false
	}
	notes, w.moved = map[uint32]note{}, false
	for _, span := range w.suspects() {
		if openEnded {
			span.To = forward.OpenEnd
		}
		family := w.families[span.Shard]
		notes[family] = note{w.count, w.uptime, append(notes[family].Spans, span)}
	}
	return notes, true
}

// Mosquitto 2.0.11 retains its count for only 60 s after a change, and its uptime may be an interval old.
const countKeptSeconds = 45

// inherit takes up the watch where some notes leave it, and returns the readings for which that is too late.
func (w *dropWatch) inherit(notes map[uint32]note) (unknown forward.Suspects) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.moved = true
	for family, n := range notes {
		for _, span := range n.Spans {
			w.cover(family, span.Shard, span.From, span.To)
		}
	}
	for _, family := range slices.Sorted(maps.Keys(notes)) {
		n := notes[family]
		if w.counted {
			w.compare(n.Dropped)
		}
		if w.uptime < n.Uptime || !w.counted && w.uptime > n.Uptime+countKeptSeconds {
			unknown = append(unknown, n.Spans...)
		}
	}
	return unknown
}

// acquit follows a count that has covered all that was published.
func (w *dropWatch) acquit() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.recent, w.moved = [3]spansByShard{}, true
}

// counts reports whether the broker has been heard to keep count.
func (w *dropWatch) counts() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.ticks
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
	c, open := last.(*conn)
	if open && b.drops.awaitsCount() {
		b.config.Log.Info("waiting for the broker's next count of dropped messages")
		for began := time.Now(); b.drops.awaitsCount() && c.alive.Err() == nil && time.Since(began) < countPatience; {
			time.Sleep(20 * time.Millisecond)
		}
	}
	if b.drops.awaitsCount() {
		b.config.Log.Warn("the broker has not said whether it dropped any of the last readings; the next run asks it")
	} else if open && b.drops.counts() && c.sessions[0].ping() == nil { // whose answer follows the count
		b.drops.acquit()
		c.postNotes()
	}
	return b.drops.err()
}
