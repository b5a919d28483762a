//go:build integration

package forward_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/forward"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

// queue is a target that sets each reading aside, and takes one whenever it is asked how many wait.
type queue struct {
	mu      sync.Mutex
	waiting []*forward.Item
	log     strings.Builder // its forwarder's
}

func (q *queue) Connect(context.Context) (forward.Conn, error) { return q, nil }
func (q *queue) Alive() context.Context                        { return context.Background() }
func (q *queue) Close()                                        {}

func (q *queue) Send(_ context.Context, items []*forward.Item) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, p := range items {
		p.SetFate(forward.SetAside)
	}
	q.waiting = append(q.waiting, items...)
	return nil
}

func (q *queue) advance() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) > 0 {
		q.waiting[0].SetFate(forward.Delivered)
		q.waiting = q.waiting[1:]
	}
	return len(q.waiting)
}

// stopWithQueue stops a forwarder just as a round's end has found no reading under way. It calls meanwhile before the queue first moves.
func (c *cluster) stopWithQueue(readings uint32, meanwhile func()) *queue {
	c.register(readings)
	hear := c.hearer(1)
	for meter := range readings {
		hear(meter, time.Now())
	}
	c.readings(int(readings))
	ctx, stop := context.WithCancel(c.t.Context())
	defer stop()
	target, once := new(queue), sync.OnceFunc(func() {
		await.Until(c.t, "the queue to be listed", func() bool { return len(c.inDoubt("queue")) > 0 })
		meanwhile()
	})
	source := forward.Source{Client: c.admin, Name: consumerName + "/queue", Log: slog.New(slog.NewTextHandler(&target.log, nil)), Counts: new(forward.Counts)}
	check((&forward.Subscriber{Source: source, Target: target, DropsOvertaken: true, Hurry: stop, Queued: func() map[uint32]int {
		if ctx.Err() == nil { // it moves only during the stop
			return map[uint32]int{0: len(target.waiting)}
		}
		once()
		return map[uint32]int{0: target.advance()}
	}}).Run(ctx))
	return target
}

func TestAStopThatComesBetweenTwoRoundsWaitsForTheQueue(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	target := c.stopWithQueue(20, func() {})
	if unsent, doubted := len(target.waiting), len(c.inDoubt("queue")); unsent+doubted > 0 {
		t.Errorf("the stop left %d readings unsent, and %d in doubt", unsent, doubted)
	}
}

func TestAStoppingForwarderLeavesItsQueueInDoubtOnceItHasASuccessor(t *testing.T) {
	t.Parallel()
	const readings = 20
	c := startCluster(t)
	c.stopWithQueue(readings, func() {
		check(c.admin.NewSubscription(consumerName+"/queue", client.SubscribeOptions{}).Take(t.Context()))
	})
	if doubted := len(c.inDoubt("queue")); doubted < readings/2 {
		t.Errorf("only %d readings are in doubt", doubted)
	}
}

// fullQueue is a target that has set aside all that it may, and answers for no further reading.
type fullQueue struct {
	queue
	given atomic.Int64
}

func (q *fullQueue) Connect(context.Context) (forward.Conn, error) { return q, nil }

func (q *fullQueue) Send(_ context.Context, items []*forward.Item) error {
	for _, p := range items {
		if p.SetFate(forward.Sent); q.given.Add(1) <= forward.MostQueued {
			p.SetFate(forward.SetAside)
		}
	}
	return nil
}

func TestAQueueCountsAgainstWhatAShardMaySendAhead(t *testing.T) {
	t.Parallel()
	const meters = 7000
	c, target := startClusterOf(t, localcluster.Config{Shards: 1}), new(fullQueue)
	c.register(meters)
	hear := c.hearer(1)
	for meter := range uint32(forward.MostQueued) {
		hear(meter, time.Now())
	}
	c.readings(forward.MostQueued)
	c.reweave("consumers", "register", consumerName+"/queue")
	ctx, stop := context.WithCancelCause(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop(client.ErrFenced) // so that it awaits no answers
	source := forward.Source{Client: c.admin, Name: consumerName + "/queue", Log: slog.New(slog.DiscardHandler), Counts: new(forward.Counts)}
	running.Go(func() {
		_ = (&forward.Subscriber{Source: source, Target: target, Queued: func() map[uint32]int {
			return map[uint32]int{0: int(min(target.given.Load(), forward.MostQueued))}
		}}).Run(ctx)
	})
	await.Until(t, "the queue to be listed", func() bool { return len(c.inDoubt("queue")) == forward.MostQueued })
	for meter := uint32(forward.MostQueued); meter < meters; meter++ {
		hear(meter, time.Now())
	}
	c.readings(meters)
	await.Until(t, "the shard to wait", func() bool { return target.given.Load() >= api.SubscriptionAhead })
	if sent := c.consumer("queue").Outstanding[0].To; sent > api.SubscriptionAhead {
		t.Errorf("a kill would leave %d readings unsent and in doubt", sent)
	}
}

func TestAReadingThatArrivesAfterItsRoundIsCountedOnce(t *testing.T) {
	t.Parallel()
	const readings = 20
	if target := startCluster(t).stopWithQueue(readings, func() {}); !strings.Contains(target.log.String(), fmt.Sprintf("forwarded=%d\n", readings)) {
		t.Error(target.log.String())
	}
}
