package mqtt

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/eclipse/paho.golang/packets"
	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/internal/edge/forward"
)

// conn implements forward.Conn. A shard keeps to one of its sessions, so that its readings
// stay in order, and those unsent at a failure are its last.
type conn struct {
	*Broker
	sessions []*session
	places   map[uint32]int // of the families
	notes    *notes
	alive    context.Context
	lose     context.CancelCauseFunc
}

// Connect implements forward.Target. It disturbs no other forwarder.
func (b *Broker) Connect(ctx context.Context) (forward.Conn, error) {
	return b.connect(ctx, nil, func(c *conn) ([]*session, error) { return c.openAll(ctx, []string{randomClientID()}) })
}

// Fence implements forward.Fencer.
func (b *Broker) Fence(ctx context.Context, h forward.Holding) (forward.Conn, error) {
	places := map[uint32]int{}
	for i, family := range h.Families {
		places[family] = i
	}
	return b.connect(ctx, places, func(c *conn) ([]*session, error) { return c.logInFor(ctx, h) })
}

func (b *Broker) connect(ctx context.Context, places map[uint32]int, logIn func(*conn) ([]*session, error)) (forward.Conn, error) {
	c := &conn{Broker: b, places: places, notes: newNotes()}
	c.alive, c.lose = context.WithCancelCause(context.Background())
	err := b.drops.err()
	if err == nil {
		err = b.prove(ctx)
	}
	if err == nil {
		c.sessions, err = logIn(c)
	}
	if err == nil && b.countsDrops {
		b.drops.listenAnew()
		err = cmp.Or(c.sessions[0].subscribe(ctx, 0, droppedTopic, uptimeTopic), c.sessions[0].ping()) // whose answer follows the present count
	}
	if err != nil {
		c.Close()
		b.proved.Store(false)
		return nil, fmt.Errorf("the broker at %s: %w", b.address, err)
	}
	b.logins.roomy.Store(!b.limited && len(c.sessions) > 1)
	for _, s := range c.sessions {
		context.AfterFunc(s.alive, func() { c.lose(context.Cause(s.alive)) })
	}
	return c, nil
}

func (c *conn) sessionOf(family uint32) *session { return c.sessions[c.places[family]%len(c.sessions)] }

func (c *conn) hear(p *packets.Publish) {
	if c.drops.hear(p); c.drops.err() != nil {
		c.lose(c.drops.err())
	} else if p.Retain {
		c.notes.find(p)
	} else if p.Topic == uptimeTopic {
		go c.postNotes()
	}
}

func (c *conn) Alive() context.Context { return c.alive }

func (c *conn) Close() {
	if slices.ContainsFunc(c.sessions, func(s *session) bool { return s.alive.Err() != nil }) {
		c.proved.Store(false) // it may restart with other settings
	}
	c.logins.roomy.Store(false)
	closeAll(c.sessions)
}

func (c *conn) Send(ctx context.Context, items []*forward.Item) error {
	if err := context.Cause(c.alive); err != nil {
		return err
	}
	c.drops.note(items)
	defer c.drops.note(items)
	c.postNotes()
	lanes := map[*session][]*forward.Item{}
	for _, p := range items {
		if s := c.sessionOf(p.Family); p.Reading.Erased {
			p.SetFate(forward.Delivered)
		} else {
			lanes[s] = append(lanes[s], p)
		}
	}
	var all errgroup.Group
	for s, items := range lanes {
		all.Go(func() error { return c.publish(ctx, s, items) })
	}
	return cmp.Or(all.Wait(), context.Cause(c.alive))
}
