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
	return s.reportDrops(ctx, s.replay(ctx, doubts))
}

func (s *Subscriber) replay(ctx context.Context, doubts []*api.Span) error {
	s.patience = NewRetrier(s.Source)
	conn, err := s.Target.Connect(ctx)
	if err == nil {
		conn, err = s.resumeAudit(ctx, conn, Holding{Subscription: fmt.Sprint("replay ", s.Share, " ", s.Cluster, " ", s.Name), Families: []uint32{0}})
	}
	if err != nil {
		return err
	}
	defer conn.Close()
	outcome, err := s.sendAgain(ctx, conn, doubts)
	if err != nil {
		return err
	}
	if err := s.audit(conn); err != nil {
		return err
	}
	s.Log.Info("replayed", "consumer", s.Name, "readings", outcome.settled+outcome.handedOver)
	if outcome.handedOver > 0 {
		s.Log.Warn("the target acknowledged these readings, but may have dropped them as old, so they stay in doubt. To save and settle them, run `reweave consumers replay "+s.Name+" --settle >FILE`",
			"readings", outcome.handedOver)
	}
	if outcome.untaken > 0 {
		return fmt.Errorf("the target did not take %d readings, which stay in doubt", outcome.untaken)
	}
	return nil
}

// replayed counts readings by what became of them.
type replayed struct{ settled, handedOver, untaken int64 }

func (r *replayed) add(p *Item) {
	switch {
	case p.Fate() == Delivered:
		r.settled++
	case p.handed.Load():
		r.handedOver++
	default:
		r.untaken++
	}
}

func (s *Subscriber) sendAgain(ctx context.Context, conn Conn, doubts []*api.Span) (outcome replayed, _ error) {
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
				} else if busy, is := errors.AsType[*BusyError](err); is && s.patience != nil {
					s.patience.Await(ctx, busy)
					err = ctx.Err()
				}
			}
			if err == nil {
				err = awaitAnswers(ctx, conn, items)
			}
			spans := deliveredSpans(items)
			for _, done := range spans {
				done.Sparse = span.Sparse
			}
			for _, p := range items {
				if !span.Sparse || p.Reading.InDoubt { // or else it only holds a place
					outcome.add(p)
				}
			}
			return errors.Join(err, s.settle(ctx, spans))
		})
		if err != nil {
			return outcome, fmt.Errorf("replaying shard %d: %w", span.Shard, err)
		}
	}
	return outcome, nil
}

// repeatDoubts comes before a group's own readings, which are later, so that each meter's order holds.
func (s *Subscriber) repeatDoubts(ctx context.Context, group []*api.ReadingBatch) error {
	if !s.Repeats {
		return nil
	}
	if s.withheld.histories == nil {
		s.withheld.histories = map[uint32]uint64{}
	}
	for _, b := range group {
		last, begun := s.withheld.histories[b.Shard]
		s.withheld.histories[b.Shard] = b.History
		if begun && last != b.History || slices.ContainsFunc(b.Readings, (*api.Reading).GetInDoubt) {
			s.withheld.upTo[b.Shard] = b.NextOffset
		}
		if err := s.repeat(ctx, b.InDoubt); err != nil {
			return err
		}
	}
	return nil
}

func (s *Subscriber) repeat(ctx context.Context, doubts []*api.Span) error {
	doubts, err := s.Client.Separate(ctx, s.Name, doubts)
	if err == nil {
		_, err = s.sendAgain(ctx, s.conn, doubts)
	}
	return err
}

// withheld says before which offsets a target that takes repeats is owed readings that a restore has left in doubt.
type withheld struct {
	upTo      client.Cursors
	histories map[uint32]uint64 // of each shard's last batch. A restore changes them
	dueAt     time.Time
}

// repeatWithheld sends those. The cluster lists them only as their places are confirmed, so they follow the live ones around them.
// It also sends what the backup had unconfirmed, of which a forwarder that has run through the restore gets no other word.
func (s *Subscriber) repeatWithheld(ctx context.Context, now time.Time) error {
	if len(s.withheld.upTo) == 0 || now.Before(s.withheld.dueAt) {
		return nil
	}
	s.withheld.dueAt = now.Add(time.Second)
	asking, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	consumer, err := s.owed(asking, s.Client.GetConsumerPartly)
	if err != nil {
		return nil //nolint:nilerr // the live readings need not wait, and it asks again
	}
	if err := s.repeat(ctx, consumer.InDoubt); err != nil {
		return err
	}
	for shard, confirmed := range cursorsOf(consumer) {
		if confirmed >= s.withheld.upTo[shard] {
			delete(s.withheld.upTo, shard)
		}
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
