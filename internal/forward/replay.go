package forward

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

// Replay sends its share of the readings in doubt again, labelled as replays, and
// settles them. It does not take the subscription, so a forwarder may be running.
func (s *Subscriber) Replay(ctx context.Context) error {
	doubts, err := s.Client.Doubts(ctx, s.Name, s.Share) // parents before their children
	if err != nil && !errors.Is(err, client.ErrUnlisted) {
		return err
	}
	return errors.Join(s.ReplaySpans(ctx, doubts), err)
}

// ReplaySpans is Replay of any readings that the cluster still has.
func (s *Subscriber) ReplaySpans(ctx context.Context, doubts []*api.Span) error {
	conn, err := s.Target.Connect(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	var read, settled int64
	for _, span := range doubts {
		askedAt := time.Now() // a batch may have lain in the stream's buffers since then
		err := s.Client.Replay(ctx, span, func(b *api.ReadingBatch) error {
			items := itemsOf(b, true)
			for _, p := range items {
				p.readAt = askedAt
			}
			var err error
			for unsent := items; len(unsent) > 0 && err == nil; {
				if unsent, err = s.sendPortion(ctx, conn, unsent); errors.Is(err, errUnchecked) {
					err = ctx.Err()
				}
			}
			if err == nil {
				err = awaitAnswers(ctx, conn, items)
			}
			spans := deliveredSpans(items)
			read, settled = read+int64(len(items)), settled+count(spans)
			return errors.Join(err, s.settle(ctx, spans))
		})
		if err != nil {
			return fmt.Errorf("replaying shard %d: %w", span.Shard, err)
		}
	}
	if err := s.audit(conn); err != nil {
		return err
	}
	s.Log.Info("replayed", "consumer", s.Name, "readings", settled)
	if left := read - settled; left > 0 {
		return fmt.Errorf("the target did not take %d readings, which stay in doubt", left)
	}
	return nil
}

// busyConn is a Conn that knows when it is getting on, though no item's fate shows that.
type busyConn interface{ Busy() bool }

// awaitAnswers returns once no item is under way, or with an error if none moves.
func awaitAnswers(ctx context.Context, conn Conn, items []*Item) error {
	slow, knows := conn.(busyConn)
	for movedAt := time.Now(); ctx.Err() == nil; time.Sleep(time.Millisecond) {
		switch first := slices.IndexFunc(items, func(p *Item) bool { return p.Fate().underWay() }); {
		case first < 0:
			return nil
		case first > 0, knows && slow.Busy():
			items, movedAt = items[first:], time.Now()
		case time.Since(movedAt) > stopGrace:
			return errors.New("the target does not answer")
		}
	}
	return ctx.Err()
}
