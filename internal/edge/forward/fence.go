package forward

import (
	"context"
	"errors"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

// Fencer is a Target that can cut off a replaced forwarder, which may be frozen with readings in hand.
//
// A forwarder takes the name before it fences, or one that has been replaced would cut off its successor. And it has the
// cluster confirm the name again before it sends, since it may have been replaced in between. So all that it sends
// reaches the target before any successor's connection, or not at all.
type Fencer interface {
	// Fence is Connect, and ends every connection that Fence has given to any process for one of a holding's families.
	Fence(ctx context.Context, h Holding) (Conn, error)
}

// Holding is a forwarder's part of a subscription.
type Holding struct {
	Subscription string
	Families     []uint32 // those of the cluster's first shards that are in its share
	AllFamilies  int
	Fenced       bool // it has been, since this forwarder took it
}

// connect leaves s.conn nil if ctx ends first. take must make sure that this forwarder holds the name.
func (s *Subscriber) connect(ctx context.Context, take func(context.Context) error) (err error) {
	for s.conn == nil {
		s.conn, err = s.dial(ctx, take)
		if errors.Is(err, client.ErrFenced) || errors.As(err, new(*DroppedError)) || errors.As(err, new(refusedName)) {
			return err
		} else if err != nil && !s.retrier.Pause(ctx, err) {
			break
		}
	}
	return nil
}

// refusedName marks an error of the cluster's that waiting cannot mend.
type refusedName struct{ error }

func (r refusedName) Unwrap() error { return r.error }

// takeName comes between two rounds.
func (s *Subscriber) takeName(ctx context.Context) error {
	if err := s.subscription.Take(ctx); err != nil && ctx.Err() == nil {
		return refusedName{err}
	}
	return ctx.Err()
}

// dial first connects plainly, so that a forwarder which cannot use its target ends none that can.
func (s *Subscriber) dial(ctx context.Context, take func(context.Context) error) (Conn, error) {
	conn, err := s.Target.Connect(ctx)
	fencer, fences := s.Target.(Fencer)
	if err != nil || !fences {
		return conn, err
	}
	conn.Close()
	if err := take(ctx); err != nil {
		return nil, err
	}
	if conn, err = fencer.Fence(ctx, s.holding); err != nil {
		return nil, err
	}
	s.holding.Fenced = true
	return s.resumeAudit(ctx, conn, s.holding)
}

// families has the first shard from which each child descends. A round always reads a parent's last batch before its children.
type families map[uint32]uint32

// of returns a batch's family, and notes that of its children.
func (f families) of(b *api.ReadingBatch) uint32 {
	family, isChild := f[b.Shard]
	if !isChild {
		family = b.Shard
	}
	for _, child := range b.Children {
		f[child] = family
	}
	return family
}
