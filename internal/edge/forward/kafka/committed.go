package kafka

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"fernmoor.example/reweave/internal/edge/forward"
)

var beginning = time.UnixMilli(0)

// errEnough is how a visitor says that it needs no more of a record's partition.
var errEnough = errors.New("enough")

// whole fails if any partition's answer is an error.
func whole(listed kadm.ListedOffsets, err error) (kadm.ListedOffsets, error) {
	return listed, cmp.Or(err, listed.Error())
}

// dialReader returns a client for one reading of committed records. It has no fetch session and no
// metrics, since Close waits up to a second for the broker to end each, and a takeover waits for Close.
func (t *Topic) dialReader(options ...kgo.Opt) (*kgo.Client, error) {
	return t.dial(append(options, kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.DisableFetchSessions(), kgo.DisableClientMetrics())...)
}

// readSince is readCommitted from a time on.
func (t *Topic) readSince(ctx context.Context, topic string, since time.Time, visit func(*kgo.Record) error) error {
	admin, err := t.dial()
	if err != nil {
		return err
	}
	defer admin.Close()
	asking, cancel := context.WithTimeout(ctx, forward.StorePatience)
	defer cancel()
	starts, err := whole(kadm.NewClient(admin).ListOffsetsAfterMilli(asking, since.UnixMilli(), topic))
	if err != nil {
		return err
	}
	from := map[int32]int64{}
	for partition, start := range starts[topic] {
		from[partition] = start.Offset
	}
	return t.readCommitted(ctx, topic, from, visit)
}

// readCommitted visits a topic's records from some offsets up to its present end, each partition's in order.
func (t *Topic) readCommitted(ctx context.Context, topic string, from map[int32]int64, visit func(*kgo.Record) error) error {
	// A partition ends with a transaction's marker, which shows that all has been read.
	consumer, err := t.dialReader(kgo.KeepControlRecords())
	if err != nil {
		return err
	}
	defer consumer.Close()
	asking, cancel := context.WithTimeout(ctx, forward.StorePatience)
	defer cancel()
	ends, err := whole(kadm.NewClient(consumer).ListCommittedOffsets(asking, topic))
	if err != nil {
		return err
	}
	unread := map[int32]kgo.Offset{}
	for partition, start := range from {
		if start < ends[topic][partition].Offset {
			unread[partition] = kgo.NewOffset().At(start)
		}
	}
	consumer.AddConsumePartitions(map[string]map[int32]kgo.Offset{topic: unread})
	for len(unread) > 0 {
		fetches := poll(ctx, consumer, forward.StorePatience)
		if err := fetches.Err(); err != nil {
			return err
		}
		for r := range fetches.RecordsAll() {
			if r.Offset+1 >= ends[topic][r.Partition].Offset {
				delete(unread, r.Partition)
			}
			if r.Attrs.IsControl() {
				continue
			}
			if err := visit(r); errors.Is(err, errEnough) {
				delete(unread, r.Partition)
				consumer.PauseFetchPartitions(map[string][]int32{topic: {r.Partition}})
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

// poll asks for less from then on, if nothing comes in time. A fetch that the link
// cannot carry within the client's timeout is begun again, and so never arrives.
func poll(ctx context.Context, consumer *kgo.Client, shrinkAfter time.Duration) kgo.Fetches {
	const smallFetchBytes = 64 << 10
	shrinking := time.AfterFunc(shrinkAfter, func() { consumer.UpdateFetchMaxBytes(smallFetchBytes, smallFetchBytes) })
	defer shrinking.Stop()
	polling, cancel := context.WithTimeout(ctx, shrinkAfter+forward.StorePatience)
	defer cancel()
	return consumer.PollFetches(polling)
}
