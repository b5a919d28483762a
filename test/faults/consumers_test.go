//go:build faults && linux

package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/audit"
)

// underNodeFaults runs a consumer over and over while nodes fail in turn. Each
// life is cut short after up to two seconds.
func (r *rig) underNodeFaults(life func(ctx context.Context) error) {
	faulting, stop := context.WithCancel(r.ctx)
	defer stop()
	done := make(chan struct{})
	r.background("the crashing consumer", func() error {
		defer close(done)
		for lives := rand.New(rand.NewPCG(r.seed, 1)); faulting.Err() == nil; {
			ctx, cancel := context.WithTimeout(faulting, time.Duration(20+lives.IntN(2000))*time.Millisecond)
			err := life(ctx)
			expired := ctx.Err() != nil
			cancel()
			if !expired {
				return fmt.Errorf("ended early: %w", err)
			}
		}
		return nil
	})
	for _, o := range []outage{killed, paused, cutFromPeers, rolledBack} {
		r.strike(o, func() { time.Sleep(3 * time.Second) })
		r.awaitReady(r.nodes...)
	}
	stop()
	<-done
}

var errCaughtUp = errors.New("caught up")

func TestReaderCrashesAndResumes(t *testing.T) {
	run(t, setup{portable: true}, func(r *rig) {
		reader, cursors := r.history.Reader("crashing"), client.Cursors{}
		var end client.Cursors
		life := func(ctx context.Context) error {
			return r.consumer.ReadReadings(ctx, client.ReadOptions{Cursors: maps.Clone(cursors)}, func(b *api.ReadingBatch) error {
				reader.Readings(time.Now(), b)
				cursors[b.Shard] = b.NextOffset
				if maps.Equal(cursors, end) {
					return errCaughtUp
				}
				return nil
			})
		}
		r.underNodeFaults(life)
		r.drain()
		r.checkFeedsComplete()
		end = r.readingCursors()
		ctx, cancel := context.WithTimeout(r.ctx, patience)
		defer cancel()
		if err := life(ctx); !errors.Is(err, errCaughtUp) {
			r.Errorf("the reader stopped at %v of %v: %v", cursors, end, err)
		}
	})
}

// TestSubscriberCrashes loses what it was sent last, and never confirms it.
func TestSubscriberCrashes(t *testing.T) {
	run(t, setup{portable: true}, func(r *rig) {
		const name = "test/crashing"
		record, handled := r.history.Subscription(name), map[[2]uint64]bool{}
		handle := func(b *api.ReadingBatch) {
			for _, reading := range b.Readings {
				handled[[2]uint64{uint64(b.Shard), reading.Offset}] = true
			}
		}
		r.underNodeFaults(func(ctx context.Context) error {
			s := r.consumer.NewSubscription(name, client.SubscribeOptions{ManualConfirm: true})
			crash, _ := ctx.Deadline()
			return s.Run(ctx, func(b *api.ReadingBatch) error {
				record.Readings(time.Now(), b)
				if time.Until(crash) < 200*time.Millisecond {
					return nil
				}
				s.Confirm(b)
				handle(b)
				return nil
			})
		})

		last, stop := context.WithCancel(r.ctx)
		defer stop()
		ended := make(chan error, 1)
		go func() {
			ended <- r.consumer.NewSubscription(name, client.SubscribeOptions{}).Run(last, func(b *api.ReadingBatch) error {
				record.Readings(time.Now(), b)
				handle(b)
				return nil
			})
		}()
		r.drain()
		r.checkFeedsComplete()
		var state *api.Consumer
		r.await("the last holder has confirmed all", patience, func() bool {
			state, _ = r.consumer.GetConsumer(r.ctx, name)
			return state != nil && !slices.ContainsFunc(state.Unconfirmed, func(s *api.Span) bool { return s.From < s.To })
		})
		stop()
		if err := <-ended; !errors.Is(err, context.Canceled) {
			r.Errorf("the last holder ended with %v", err)
		}

		if len(state.InDoubt) == 0 {
			r.Fatal("the crashes left nothing in doubt")
		}
		record.InDoubt(state.InDoubt)
		for _, span := range state.InDoubt {
			var batches []*api.ReadingBatch
			r.must(r.consumer.Replay(r.ctx, span, func(b *api.ReadingBatch) error {
				batches = append(batches, b)
				handle(b)
				return nil
			}))
			r.history.Replayed(time.Now(), span, batches)
		}
		if want := r.history.Progress().Delivered; int64(len(handled)) != want {
			r.Errorf("sends and replays together gave %d readings of %d", len(handled), want)
		}
		r.must(r.consumer.Settle(r.ctx, name, state.InDoubt...))
		if state, err := r.consumer.GetConsumer(r.ctx, name); err != nil || len(state.InDoubt) > 0 {
			r.Errorf("after settling: %v, %v", state.GetInDoubt(), err)
		}
	})
}

// TestFencing has each holder ousted while it runs, some on a node that is out.
func TestFencing(t *testing.T) {
	run(t, setup{portable: true}, func(r *rig) {
		const name = "test/fenced"
		record := r.history.Subscription(name)
		hold := func() chan error {
			ended, c := make(chan error, 1), r.connect(consumerIdentity)
			r.followers.Go(func() {
				ended <- c.NewSubscription(name, client.SubscribeOptions{}).Run(r.following, func(b *api.ReadingBatch) error {
					record.Readings(time.Now(), b)
					return nil
				})
			})
			return ended
		}
		old := hold()
		for _, o := range []outage{paused, cutFromPeers, killed, mute} {
			time.Sleep(2 * time.Second)
			var current chan error
			r.strike(o, func() {
				current = hold()
				time.Sleep(3 * time.Second)
			})
			select {
			case err := <-old:
				if !errors.Is(err, client.ErrFenced) {
					r.Errorf("the old holder ended with %v", err)
				}
			case <-time.After(audit.Deadline):
				r.Fatal("the old holder was not fenced")
			}
			r.awaitReady(r.nodes...)
			old = current
			if len(old) > 0 {
				r.Fatalf("the new holder ended with %v", <-old)
			}
		}
	})
}

// TestSubscriptionWindow uses the bare API, takes the one shard from node to
// node, and never confirms.
func TestSubscriptionWindow(t *testing.T) {
	run(t, setup{shards: 1, rate: 2000}, func(r *rig) {
		const name = "test/window"
		record := r.history.Subscription(name)
		for holder := range uint64(3) {
			leader := r.nodes[slices.IndexFunc(r.nodes, func(n *node) bool { return n.leads() > 0 })]
			registered, err := r.consumer.Register(r.ctx, name)
			r.must(err)
			ctx, cancel := context.WithTimeout(r.ctx, 5*time.Second)
			stream, err := api.NewFeedClient(leader.dial(consumerIdentity)).Subscribe(ctx, &api.SubscribeRequest{Name: name, Holder: registered.Holder, Take: []uint32{0}})
			sent, doubted := 0, uint64(0)
			for err == nil {
				var b *api.ReadingBatch
				b, err = stream.Recv()
				if err == nil {
					record.Readings(time.Now(), b)
					sent += len(b.Readings)
					for _, span := range b.InDoubt {
						doubted += span.To - span.From
					}
				}
			}
			cancel()
			if status.Code(err) != codes.DeadlineExceeded || sent == 0 || sent > api.SubscriptionAhead || doubted > holder*api.SubscriptionAhead {
				r.Errorf("holder %d was sent %d readings, with %d in doubt, and then %v", holder+1, sent, doubted, err)
			}
			r.kill(leader)
			leader.start()
			r.awaitReady(r.nodes...)
			r.awaitService(audit.Deadline)
		}
	})
}
