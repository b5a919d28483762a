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
func Replay(ctx context.Context, from Source, to Target) error {
	consumer, err := from.owed(ctx, from.Client.GetConsumer)
	if err != nil {
		return err
	}
	doubts := consumer.InDoubt // parents before their children
	conn, err := to.Connect(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	var settled int64
	for _, span := range doubts {
		err := from.Client.Replay(ctx, span, func(b *api.ReadingBatch) error {
			items := itemsOf(b, true)
			err := conn.Send(ctx, items)
			if err == nil {
				err = awaitAnswers(ctx, items)
			}
			spans := deliveredSpans(items)
			settled += count(spans)
			return errors.Join(err, from.settle(ctx, spans))
		})
		if err != nil {
			return fmt.Errorf("replaying shard %d: %w", span.Shard, err)
		}
	}
	from.Log.Info("replayed", "consumer", from.Name, "readings", settled)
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
