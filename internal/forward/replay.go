package forward

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
)

// Replay sends its share of the readings in doubt again, labelled as replays, and
// settles them. It does not take the subscription, so a forwarder may be running.
func (s *Subscriber) Replay(ctx context.Context) error {
	consumer, err := s.owed(ctx, s.Client.GetConsumer)
	if err != nil {
		return err
	}
	doubts := consumer.InDoubt // parents before their children
	conn, err := s.Target.Connect(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	var settled int64
	for _, span := range doubts {
		askedAt := time.Now() // a batch may have lain in the stream's buffers since then
		err := s.Client.Replay(ctx, span, func(b *api.ReadingBatch) error {
			items := itemsOf(b, true)
			for _, p := range items {
				p.readAt = askedAt
			}
			var err error
			for unsent := items; len(unsent) > 0 && err == nil; {
				unsent, err = s.sendPortion(ctx, conn, unsent)
			}
			if err == nil {
				err = awaitAnswers(ctx, items)
			}
			spans := deliveredSpans(items)
			settled += count(spans)
			return errors.Join(err, s.settle(ctx, spans))
		})
		if err != nil {
			return fmt.Errorf("replaying shard %d: %w", span.Shard, err)
		}
	}
	s.Log.Info("replayed", "consumer", s.Name, "readings", settled)
	if left := count(doubts) - settled; left > 0 {
		return fmt.Errorf("the target did not take %d readings, which stay in doubt", left)
	}
	return nil
}

// awaitAnswers returns once no item is under way, or with an error if none moves.
func awaitAnswers(ctx context.Context, items []*Item) error {
	for movedAt := time.Now(); ctx.Err() == nil; time.Sleep(time.Millisecond) {
		switch first := slices.IndexFunc(items, func(p *Item) bool { return p.Fate().underWay() }); {
		case first < 0:
			return nil
		case first > 0:
			items, movedAt = items[first:], time.Now()
		case time.Since(movedAt) > stopGrace:
			return errors.New("the target does not answer")
		}
	}
	return ctx.Err()
}
