package mqtt

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/eclipse/paho.golang/packets"

	"fernmoor.example/reweave/internal/edge/forward"
)

const noteTopics = probeTopics + "uncounted/"

// note is a retained message that names a family's readings which no count of drops has covered yet. It goes on their
// connection, and before them, so the broker has none of them without it. A family that has no such readings has no note.
type note struct {
	Dropped uint64           `json:"dropped"` // the broker's count before them
	Uptime  uint64           `json:"uptime"`  // its last, in seconds
	Spans   forward.Suspects `json:"spans"`
}

// notes has what the broker retains for one connection.
type notes struct {
	mu    sync.Mutex
	found map[string][]byte // by topic

	posting sync.Mutex // keeps a family's notes in order, and guards the rest
	topics  map[uint32]string
	posted  map[uint32]string
}

func newNotes() *notes { return &notes{found: map[string][]byte{}, posted: map[uint32]string{}} }

func (n *notes) find(p *packets.Publish) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.found[p.Topic] = p.Payload
}

// adopt returns the notes that were found at some families' topics, and has later ones posted there. The caller holds posting.
func (n *notes) adopt(topics map[uint32]string) map[uint32]note {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.topics = topics
	left := map[uint32]note{}
	for family, topic := range topics {
		var one note
		if n.posted[family] = string(n.found[topic]); json.Unmarshal(n.found[topic], &one) == nil && !slices.Contains(one.Spans, nil) {
			left[family] = one
		}
	}
	return left
}

// Resume implements forward.Auditor.
func (b *Broker) Resume(ctx context.Context, through forward.Conn, h forward.Holding) (unknown forward.Suspects, _ error) {
	c, ours := through.(*conn)
	if !ours || !b.drops.counts() || !c.sessions[0].retains {
		return nil, nil
	}
	b.noteTopics = map[uint32]string{}
	for i, id := range ownIDs(h.Subscription, h.Families) {
		b.noteTopics[h.Families[i]] = noteTopics + id
	}
	if err := cmp.Or(c.sessions[0].subscribe(ctx, 0, slices.Collect(maps.Values(b.noteTopics))...), c.sessions[0].ping()); err != nil {
		return nil, fmt.Errorf("the broker at %s: %w", b.address, err)
	}
	c.notes.posting.Lock()
	defer c.notes.posting.Unlock()
	return b.drops.inherit(c.notes.adopt(b.noteTopics)), b.drops.err()
}

// postNotes publishes those that have changed. A subscription's spans have open ends, so that happens only once in each interval.
func (c *conn) postNotes() {
	c.notes.posting.Lock()
	defer c.notes.posting.Unlock()
	due, changed := c.drops.uncounted(c.places != nil)
	if !changed {
		return
	}
	for family, topic := range c.notes.topics {
		var text []byte
		if one, has := due[family]; has {
			text, _ = json.Marshal(one) // only numbers
		}
		if string(text) != c.notes.posted[family] {
			c.notes.posted[family] = string(text)
			_ = c.sessionOf(family).send(&packets.Publish{Topic: topic, Payload: text, Retain: true}) // listen meets the failure too
		}
	}
}

// Reported implements forward.Auditor.
func (b *Broker) Reported(ctx context.Context) error {
	s, err := b.open(ctx, randomClientID(), func(*packets.Publish) {})
	if err != nil {
		return err
	}
	defer s.close()
	for _, topic := range b.noteTopics {
		_ = s.send(&packets.Publish{Topic: topic, Retain: true}) // the ping meets the failure too
	}
	return s.ping()
}
