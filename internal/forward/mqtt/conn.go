package mqtt

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"github.com/eclipse/paho.golang/packets"
	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/internal/forward"
)

// Every broker takes a client id of 23 letters and digits.
func randomClientID() string { return "reweave" + rand.Text()[:16] }

func clientID(subscription string, family uint32) string {
	return fmt.Sprintf("reweave%.8x", sha256.Sum256(fmt.Append(nil, family, " ", subscription)))
}

// conn implements forward.Conn. A shard keeps to one of its sessions, so that its readings
// stay in order, and those unsent at a failure are its last.
type conn struct {
	*Broker
	sessions []*session
	places   map[uint32]int // of the families
	alive    context.Context
	lose     context.CancelCauseFunc
}

// Connect implements forward.Target. It disturbs no other forwarder.
func (b *Broker) Connect(ctx context.Context) (forward.Conn, error) {
	return b.connect(ctx, []string{randomClientID()}, nil)
}

// Fence implements forward.Fencer. A broker ends a connection when another logs in with its client id. So each
// family has an id of its own, which is the same for every holder, however the work is shared.
func (b *Broker) Fence(ctx context.Context, subscription string, families []uint32) (forward.Conn, error) {
	ids, places := make([]string, len(families)), map[uint32]int{}
	for i, family := range families {
		ids[i], places[family] = clientID(subscription, family), i
	}
	return b.connect(ctx, ids, places)
}

func (b *Broker) connect(ctx context.Context, ids []string, places map[uint32]int) (forward.Conn, error) {
	c := &conn{Broker: b, places: places}
	c.alive, c.lose = context.WithCancelCause(context.Background())
	err := b.drops.err()
	if err == nil {
		err = b.prove(ctx)
	}
	if err == nil {
		err = c.logInAs(ctx, ids)
	}
	if err == nil && b.countsDrops {
		err = cmp.Or(c.sessions[0].subscribe(ctx, 0, droppedTopic, uptimeTopic), c.sessions[0].ping()) // whose answer follows the present count
	}
	if err != nil {
		c.Close()
		b.proved.Store(false)
		return nil, fmt.Errorf("the broker at %s: %w", b.address, err)
	}
	for _, s := range c.sessions {
		context.AfterFunc(s.alive, func() { c.lose(context.Cause(s.alive)) })
	}
	return c, nil
}

// logInAs uses every id, and keeps as many connections as the broker allows. One may limit them,
// or take the user's name for the client id, so that each new connection ends the one before.
func (c *conn) logInAs(ctx context.Context, ids []string) error {
	const loginsAtOnce = 16
	sessions, errs := make([]*session, len(ids)), make([]error, len(ids))
	defer func() { c.sessions = slices.DeleteFunc(sessions, func(s *session) bool { return s == nil }) }()
	open := func(i int) error {
		sessions[i], errs[i] = c.open(ctx, ids[i], c.hear)
		return errs[i]
	}
	if err := open(0); err != nil || len(ids) == 1 {
		return err
	}
	if open(1) == nil {
		if ended := sessions[0].ping(); ended != nil {
			sessions[0] = nil
			return c.makeDoWithOne(ctx, sessions[1:], ended)
		}
	}
	var rest errgroup.Group
	rest.SetLimit(loginsAtOnce)
	for i := 2; i < len(ids); i++ {
		rest.Go(func() error { return open(i) })
	}
	limit := cmp.Or(errs[1], rest.Wait())
	for i, spare := 1, 0; i < len(ids); i++ { // the refused ids take turns in one place
		if errs[i] != nil {
			sessions[spare].close()
			if sessions[spare], spare = nil, i; open(i) != nil {
				return errs[i]
			}
		}
	}
	c.warnOf(limit)
	return nil
}

// makeDoWithOne follows a login that seems to have ended another. It has a random id end that one too, which
// shows that ids do not count, and that any earlier forwarder's connection has ended. A chance loss would show neither.
func (c *conn) makeDoWithOne(ctx context.Context, sessions []*session, ended error) (err error) {
	earlier := sessions[0]
	defer earlier.close()
	if sessions[0], err = c.open(ctx, randomClientID(), c.hear); err != nil || earlier.ping() == nil {
		return cmp.Or(err, ended)
	}
	c.warnOf(ended)
	return nil
}

func (b *Broker) warnOf(limit error) {
	if limit != nil && !b.limited {
		b.config.Log.Warn("the broker limits connections, or takes the user name for the client id; using fewer, which is slower", "cause", limit)
	}
	b.limited = limit != nil
}

func (c *conn) hear(p *packets.Publish) {
	if c.drops.hear(p); c.drops.err() != nil {
		c.lose(c.drops.err())
	}
}

func (c *conn) Alive() context.Context { return c.alive }

func (c *conn) Close() {
	var closing sync.WaitGroup
	for _, s := range c.sessions {
		if s.alive.Err() != nil {
			c.proved.Store(false) // it may restart with other settings
		}
		closing.Go(s.close)
	}
	closing.Wait()
}

func (c *conn) Send(ctx context.Context, items []*forward.Item) error {
	if err := context.Cause(c.alive); err != nil {
		return err
	}
	c.drops.note(items)
	defer c.drops.note(items)
	lanes := map[*session][]*forward.Item{}
	for _, p := range items {
		if s := c.sessions[c.places[p.Family]%len(c.sessions)]; p.Reading.Erased {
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
