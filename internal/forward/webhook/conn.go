package webhook

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/internal/forward"
)

// Batches grow only while they take less than growWithin, so that they stay under the time that proxies allow.
const growWithin = 10 * time.Second

// conn implements forward.Conn and forward.Batcher. A family has one request in flight, which keeps each meter's order.
type conn struct {
	*Receiver
	// size is the most readings in a batch. It is 0 until one has been taken, and only a single reading is in flight
	// meanwhile. So a receiver that fails on every reading puts one in doubt for each attempt.
	size int
}

func (c *conn) Portion(items []*forward.Item) (due, rest []*forward.Item) {
	if c.size == 0 {
		return items[:1], items[1:]
	}
	taken := map[uint32]int{}
	for _, p := range items {
		if taken[p.Family]++; taken[p.Family] <= c.size {
			due = append(due, p)
		} else {
			rest = append(rest, p)
		}
	}
	return due, rest
}

func (c *conn) Send(ctx context.Context, items []*forward.Item) error {
	batches, largest := map[uint32][]*forward.Item{}, 0
	for _, p := range items {
		if p.Reading.Erased {
			p.SetFate(forward.Delivered)
		} else {
			batches[p.Family] = append(batches[p.Family], p)
			largest = max(largest, len(batches[p.Family]))
		}
	}
	began := time.Now()
	var all errgroup.Group // no failure cuts another request short, which would put it in doubt
	for _, batch := range batches {
		all.Go(func() error { return c.deliver(ctx, batch) })
	}
	if err := all.Wait(); err != nil {
		return fmt.Errorf("the receiver at %s: %w", c.host, err)
	}
	if time.Since(began) < growWithin {
		c.size = max(c.size, 2*largest)
	}
	c.size = min(max(c.size, min(largest, 1)), int(c.limit.Load()))
	return nil
}

// deliver sets the fates of a batch. It gives them back rather than wait long for a busy receiver.
func (c *conn) deliver(ctx context.Context, batch []*forward.Item) error {
	giveBackAt := time.Now().Add(forward.TrustedFor)
	a := c.post(ctx, batch)
	for a.busyFor > 0 && a.busyFor < time.Until(giveBackAt) && sleep(ctx, a.busyFor) == nil {
		a = c.post(ctx, batch)
	}
	if a.fate == forward.Unsure && c.config.DiscardsRepeats {
		a.fate = forward.Unsent
	}
	for _, p := range batch {
		p.SetFate(a.fate)
	}
	if a.busyFor > 0 {
		c.quietTill.Store(time.Now().Add(a.busyFor).UnixNano())
	}
	if a.status == http.StatusRequestEntityTooLarge && len(batch) > 1 {
		half := len(batch) / 2
		c.limit.Store(min(c.limit.Load(), int32(half))) // a race leaves it higher, and the next refusal mends that
		if err := c.deliver(ctx, batch[:half]); err != nil {
			return err
		}
		return c.deliver(ctx, batch[half:])
	}
	if a.fate == forward.Unsure {
		return fmt.Errorf("%w, so %d readings are in doubt", a.err, len(batch))
	}
	return a.err
}

// Alive never ends, since only a request can tell.
func (*conn) Alive() context.Context { return context.Background() }

func (c *conn) Close() { c.hangUp() }
