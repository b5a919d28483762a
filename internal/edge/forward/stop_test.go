//go:build integration

package forward_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/lab/await"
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

// shortQueue ends within the grace of a stop, even on a busy machine.
const shortQueue = 4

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
	// With Repeats it lists nothing within the round, which must therefore end.
	check((&forward.Subscriber{Source: source, Target: target, Repeats: true, DropsOvertaken: true, Hurry: stop, Queued: func() int {
		once()
		return target.advance()
	}}).Run(ctx))
	return target
}

func TestAStopThatComesBetweenTwoRoundsWaitsForAShortQueue(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	target := c.stopWithQueue(shortQueue, func() {})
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

func TestAReadingThatArrivesAfterItsRoundIsCountedOnce(t *testing.T) {
	t.Parallel()
	const readings = shortQueue
	if target := startCluster(t).stopWithQueue(readings, func() {}); !strings.Contains(target.log.String(), fmt.Sprintf("forwarded=%d\n", readings)) {
		t.Error(target.log.String())
	}
}
