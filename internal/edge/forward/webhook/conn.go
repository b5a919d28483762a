package webhook

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/internal/edge/forward"
)

// Batches grow only while they take less than growWithin, so that they stay under the time that proxies allow.
const growWithin = 10 * time.Second

// conn implements forward.Conn and forward.Batcher. A family has one request in flight, which keeps each meter's order.
type conn struct {
	*Receiver
	// size is the most readings in a batch. It is 0 until one has been taken, and only a single reading is in flight
	// meanwhile. So a receiver that fails on every reading puts one in doubt for each attempt.
	size     int
	tookSome bool        // since it was opened, or last refused
	refused  atomic.Bool // by a bare 503, which may be a failure too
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
	batches := map[uint32][]*forward.Item{}
	for _, p := range items {
		if p.Reading.Erased {
			p.SetFate(forward.Delivered)
		} else {
			batches[p.Family] = append(batches[p.Family], p)
		}
	}
	began := time.Now()
	var all errgroup.Group // no failure cuts another request short, which would put it in doubt
	var failed atomic.Bool // otherwise than by a refusal for now
	for i, batch := range slices.SortedFunc(maps.Values(batches), func(a, b []*forward.Item) int { return len(b) - len(a) }) {
		alone := i == 0 && c.sizes.isUntried(size{readings: len(batch)}) // or a size that is too large could put every batch in doubt
		all.Go(func() error {
			err := c.deliver(ctx, batch)
			if err != nil && !errors.As(err, new(*forward.BusyError)) {
				failed.Store(true)
			}
			return err
		})
		if alone && all.Wait() != nil {
			break
		}
	}
	err, largest := all.Wait(), 0
	for _, batch := range batches {
		if batch[len(batch)-1].Fate() == forward.Delivered {
			largest = max(largest, len(batch))
		}
	}
	if time.Since(began) < growWithin {
		c.size = max(c.size, 2*largest)
	}
	c.size = min(max(c.size, min(largest, 1)), c.sizes.limit())
	c.tookSome = c.tookSome || largest > 0
	if c.resumed.Store(nil); err == nil {
		return nil
	}
	if !c.tookSome { // the limit may be on readings, and not on requests
		c.size /= 2
	}
	if c.tookSome = false; !failed.Load() {
		c.resumed.Store(new(c.size))
	} else if c.refused.Load() {
		c.resumed.Store(new(0))
	}
	return fmt.Errorf("the receiver at %s: %w", c.host, err)
}

// offer posts a batch once. nginx's limit_req refuses with a bare 503, which is taken for that if it is safe to repeat, and other readings have just been taken.
func (c *conn) offer(ctx context.Context, batch []*forward.Item) answer {
	a := c.post(ctx, batch)
	switch {
	case a.fate == forward.Delivered:
		c.tookAt.Store(time.Now().UnixNano())
		c.sizes.noteTaken(a.size)
	case a.busyFor > 0:
		c.keepQuiet(a.busyFor)
		a.err = &forward.BusyError{Refusal: a.err, For: a.busyFor}
	case a.status == http.StatusServiceUnavailable && c.config.DiscardsRepeats && time.Since(time.Unix(0, c.tookAt.Load())) < turnLasts:
		a.busyFor, a.err = shortestRest, &forward.BusyError{Refusal: a.err, For: shortestRest}
	case a.status == http.StatusServiceUnavailable && c.config.DiscardsRepeats:
		c.refused.Store(true)
	}
	if a.fate == forward.Unsure && c.config.DiscardsRepeats {
		a.fate = forward.Unsent
	}
	return a
}

// deliver sets the fates of a batch, which it cuts as small as the receiver needs.
func (c *conn) deliver(ctx context.Context, batch []*forward.Item) error {
	for len(batch) > 0 {
		a := c.deliverStart(ctx, batch[:min(len(batch), c.sizes.limit())])
		for _, p := range batch[:a.size.readings] {
			p.SetFate(a.fate)
		}
		if a.fate == forward.Unsure {
			return fmt.Errorf("%w, so %d readings are in doubt", a.err, a.size.readings)
		} else if a.err != nil {
			return a.err
		}
		batch = batch[a.size.readings:]
	}
	return nil
}

// deliverStart returns the answer to a batch, or to its start. It gives up rather than wait long for a busy receiver.
// A batch was too large if its first half is taken just after it was turned down. One that is in doubt cannot be put to that test,
// and nor can one that has timed out, since its half would wait as long if the connection is dead.
func (c *conn) deliverStart(ctx context.Context, batch []*forward.Item) answer {
	giveBackAt := time.Now().Add(forward.TrustedFor)
	waited := time.Now().UnixNano() >= c.quietTill.Load() && c.tookAt.Load() <= c.busyAt.Load() // as long as it asked, and nothing has been taken since
	a := c.offer(ctx, batch)
	for a.busyFor > 0 && a.busyFor < time.Until(giveBackAt) && sleep(ctx, a.busyFor) == nil {
		a, waited = c.offer(ctx, batch), true
	}
	for ctx.Err() == nil && (a.busyFor == 0 || waited) && c.mayBeTooLarge(a) {
		readings := a.size.readings
		if a.fate == forward.Unsure || a.timedOut {
			c.sizes.noteTooLarge(readings)
			break
		}
		if a = c.offer(ctx, batch[:readings/2]); a.fate == forward.Delivered {
			c.sizes.noteTooLarge(readings)
		}
	}
	return a
}

func (c *conn) mayBeTooLarge(a answer) bool {
	return a.fate != forward.Delivered && !a.heldBack && (c.sizes.isUntried(a.size) || a.status == http.StatusRequestEntityTooLarge && a.size.readings > 1)
}

// Alive never ends, since only a request can tell.
func (*conn) Alive() context.Context { return context.Background() }

func (c *conn) Close() { c.hangUp() }
