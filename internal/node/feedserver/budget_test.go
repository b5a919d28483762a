package feedserver

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/derived/pack"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/feed"
)

const oldVerdicts, testShards = 200_000, 48

// slowConsumer reads so many batches slowly, and then nothing.
type slowConsumer struct {
	grpc.ServerStream
	ctx     context.Context
	batches int
	stopped func()
	next    atomic.Uint64
	ended   atomic.Pointer[error]
}

func (s *slowConsumer) Context() context.Context { return s.ctx }

func (s *slowConsumer) Send(*api.VerdictBatch) error { return nil }

func (s *slowConsumer) SendMsg(m any) error {
	if s.batches--; s.batches >= 0 {
		s.next.Store(m.(*batch).rest.(*api.VerdictBatch).NextOffset)
		time.Sleep(2 * heldUp)
		return s.ctx.Err()
	}
	s.stopped()
	<-s.ctx.Done()
	return s.ctx.Err()
}

type hangUpKey struct{}

// serverOfOldVerdicts has them compressed, as on a node, so a reader unpacks a megabyte at a time.
func serverOfOldVerdicts(t *testing.T) *Server {
	return serverOfVerdicts(t, feed.Options{Packing: pack.VerdictPacking})
}

func serverOfVerdicts(t *testing.T, options feed.Options) *Server {
	records := feed.New(t.TempDir(), options)
	t.Cleanup(records.Close)
	verdict := new(record.Finding{Reason: api.Reason_REASON_NOISE}).Append(record.AppendReport(nil, &api.Report{Frame: make([]byte, 55)}, 1, 0))
	for range oldVerdicts {
		records.Append(verdict)
	}
	records.Publish()
	return New(Config{
		Cores: 4, Shards: evenShards(testShards),
		HangUp: func(call context.Context) { call.Value(hangUpKey{}).(context.CancelFunc)() },
		Replica: func(uint32) (*Replica, error) {
			return &Replica{Verdicts: records.Numbered(), InTouch: func() bool { return true }, Replaced: func() bool { return false }}, nil
		},
	})
}

// consume starts a consumer of so many shards. stopped is done once it has stopped reading, or has been cut off.
func consume(t *testing.T, s *Server, shards uint32, batches int, stopped *sync.WaitGroup) *slowConsumer {
	request := new(api.ReadRequest)
	for number := range shards {
		request.ShardsFromOldest = append(request.ShardsFromOldest, number)
	}
	ctx, cancel := context.WithCancel(t.Context())
	stopped.Add(1)
	c := &slowConsumer{ctx: context.WithValue(ctx, hangUpKey{}, cancel), batches: batches, stopped: sync.OnceFunc(stopped.Done)}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		defer c.stopped()
		c.ended.Store(new(s.ReadVerdicts(request, c)))
	})
	return c
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestConsumersThatStopReadingHoldLittleMemory(t *testing.T) {
	const consumers, limit = 16, sendingBytes + windowBytes
	s := serverOfOldVerdicts(t)
	before := liveHeap()
	var stopped sync.WaitGroup
	var all []*slowConsumer
	for range consumers {
		all = append(all, consume(t, s, testShards, 60, &stopped))
	}
	stopped.Wait()
	for _, c := range all {
		if err := c.ended.Load(); err != nil && c.ctx.Err() == nil {
			t.Errorf("a stream ended by itself: %v", *err)
		}
	}
	time.Sleep(time.Second) // in which the other shards of each stream must not fill batches
	if held := liveHeap() - before; held > limit {
		t.Errorf("%d consumers that stopped reading hold %d MB, and the limit is %d MB", consumers, held>>20, limit>>20)
	}
}

func TestThoseWhoStoppedFirstMakeRoomForThoseWhoRead(t *testing.T) {
	s := serverOfOldVerdicts(t)
	s.sending.limit, s.windows.limit = 8<<20, 4<<20
	var stalled []*slowConsumer
	var stopped sync.WaitGroup
	for range 8 {
		stalled = append(stalled, consume(t, s, 1, 2, &stopped))
		stopped.Wait()
	}
	for range 80 {
		consume(t, s, 1, 1, &stopped)
	}
	stopped.Wait()
	await.Until(t, "the first consumer is cut off", func() bool { return stalled[0].ctx.Err() != nil })
	reading := consume(t, s, 1, oldVerdicts, &stopped)
	await.Until(t, "a consumer that reads is served", func() bool { return reading.next.Load() > oldVerdicts/10 })
	for _, b := range []*budget{&s.sending, &s.windows} {
		b.mu.Lock()
		if b.used > b.limit || b.used == 0 {
			t.Errorf("%d bytes are used of %d", b.used, b.limit)
		}
		b.mu.Unlock()
	}
}

// They all wait for the node's cores, so each chooses the size of its batch before any has filled one.
func TestHundredsOfStreamsThatCatchUpTogetherAreNotCutOff(t *testing.T) {
	const streams = 220
	s := serverOfVerdicts(t, feed.Options{})
	var cutOff atomic.Int64
	s.cfg.HangUp = func(context.Context) { cutOff.Add(1) }
	var stopped sync.WaitGroup
	for range streams {
		consume(t, s, 1, 1, &stopped)
	}
	if stopped.Wait(); cutOff.Load() > 0 {
		t.Errorf("%d were cut off", cutOff.Load())
	}
}
