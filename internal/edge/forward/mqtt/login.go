package mqtt

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/edge/forward"
)

// A broker ends a connection when another logs in with its client id, and that is the fence. So a family's readings
// go only under an id that every later holder of that family logs in with, however the work is then shared:
//
//   - the family's own, which no other family's readings go under; or
//   - one of the subscription's common ids, if the broker allows too few connections. Each new holder logs in with all of
//     those. It does so only once, since that also cuts off any other share that is using them.

const loginsAtOnce = 16

// Every broker takes a client id of 23 letters and digits.
func randomClientID() string { return "reweave" + rand.Text()[:16] }

func ownIDs(subscription string, families []uint32) (ids []string) {
	for _, family := range families {
		ids = append(ids, fmt.Sprintf("reweave%.8x", sha256.Sum256(fmt.Append(nil, family, " ", subscription))))
	}
	return ids
}

func commonIDs(subscription string, families []uint32) []string {
	return ownIDs("common "+subscription, families)
}

// logInFor keeps as many connections as the broker allows. The caller closes them, even after an error.
func (c *conn) logInFor(ctx context.Context, h forward.Holding) ([]*session, error) {
	own, common := ownIDs(h.Subscription, h.Families), commonIDs(h.Subscription, h.Families)
	if h.Fenced && c.ignoresIDs { // each further login would cut off whoever shares the user name
		return c.openAll(ctx, common[:1])
	}
	var earlier []string
	if !h.Fenced {
		earlier = commonIDs(h.Subscription, client.Share{}.Of(h.AllFamilies))
	} else if c.limited {
		earlier = common
	}
	sessions, limit := c.openSideBySide(ctx, own)
	if len(sessions) == 0 {
		return nil, limit
	} else if limit == nil {
		limit = c.evict(ctx, earlier)
	}
	c.ignoresIDs = errors.Is(limit, errIgnoresIDs)
	if c.warnOf(limit); limit == nil || c.ignoresIDs {
		return sessions, nil
	}
	closeAll(sessions)
	if err := c.evict(ctx, append(own, earlier...)); err != nil {
		return nil, err
	}
	return c.openAll(ctx, common[:len(sessions)])
}

// openSideBySide is openAll, but sees if the broker takes the user's name for the client id, so that each login ends the one before.
func (c *conn) openSideBySide(ctx context.Context, ids []string) ([]*session, error) {
	first, err := c.openAll(ctx, ids[:1])
	if err != nil || len(ids) == 1 {
		return first, err
	}
	second, err := c.openAll(ctx, ids[1:2])
	if err != nil {
		return first, err
	} else if ended := first[0].ping(); ended != nil {
		return c.makeDoWithOne(ctx, second[0], ended)
	}
	rest, err := c.openAll(ctx, ids[2:])
	return slices.Concat(first, second, rest), err
}

var errIgnoresIDs = errors.New("each login ends the one before")

// makeDoWithOne follows a login that seems to have ended another. It has a random id end
// that one too, which shows that ids do not count. After a chance loss it returns no session.
func (c *conn) makeDoWithOne(ctx context.Context, earlier *session, ended error) ([]*session, error) {
	defer earlier.close()
	only, err := c.openAll(ctx, []string{randomClientID()})
	if err != nil || earlier.ping() == nil {
		closeAll(only)
		return nil, cmp.Or(err, ended)
	}
	return only, errIgnoresIDs
}

// openAll returns the sessions that it could open, and the first failure.
func (c *conn) openAll(ctx context.Context, ids []string) ([]*session, error) {
	sessions := make([]*session, len(ids))
	errs := forEach(ids, func(i int) (err error) {
		sessions[i], err = c.open(ctx, ids[i], c.hear)
		return err
	})
	return slices.DeleteFunc(sessions, func(s *session) bool { return s == nil }), cmp.Or(errs...)
}

// evict ends any connection that has one of some ids. Those that the broker has no room for take turns.
func (c *conn) evict(ctx context.Context, ids []string) error {
	visit := func(i int) error {
		s, err := c.open(ctx, ids[i], c.hear)
		if err == nil {
			s.close()
		}
		return err
	}
	for i, refused := range forEach(ids, visit) {
		if refused == nil {
			continue
		}
		if err := visit(i); err != nil {
			return err
		}
	}
	return nil
}

func forEach(ids []string, logIn func(i int) error) []error {
	errs := make([]error, len(ids))
	var all errgroup.Group
	all.SetLimit(loginsAtOnce)
	for i := range ids {
		all.Go(func() error { errs[i] = logIn(i); return nil })
	}
	_ = all.Wait() // errs has them
	return errs
}

func closeAll(sessions []*session) {
	var closing sync.WaitGroup
	for _, s := range sessions {
		closing.Go(s.close)
	}
	closing.Wait()
}

func (b *Broker) warnOf(limit error) {
	if limit != nil && !b.limited {
		b.config.Log.Warn("the broker limits connections, or takes the user name for the client id; using fewer, which is slower", "cause", limit)
	}
	b.limited = limit != nil
}
