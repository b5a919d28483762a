package feedserver

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/lab/simulation/virtual"
	"fernmoor.example/reweave/internal/shard/cold"
	"fernmoor.example/reweave/internal/shard/erased"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/feed"
)

type batchesCounted struct {
	batchesWithin
	count int
}

func (s *batchesCounted) SendMsg(any) error {
	s.count++
	return nil
}

func TestABatchThatWaitsForLabelsThroughAnErasureIsNotSent(t *testing.T) {
	records := feed.New(t.TempDir(), feed.Options{})
	defer records.Close()
	records.Append(new(record.Finding{EUI: 1}).Append(record.AppendReport(nil, &api.Report{Frame: make([]byte, 55)}, 1, 0)))
	records.Publish()
	for _, c := range []struct {
		wait   time.Duration
		erases bool
		want   codes.Code
	}{{5 * time.Second, false, codes.OK}, {0, true, codes.OK}, {5 * time.Second, true, codes.Unavailable}} {
		world, list := virtual.NewWorld(1), new(erased.List)
		process := world.NewProcess()
		s := New(Config{
			Process: process, Shards: evenShards(1),
			Replica: func(uint32) (*Replica, error) {
				return &Replica{Verdicts: records.Numbered(), InTouch: func() bool { return true }, Replaced: func() bool { return false }, Erased: func() *erased.List { return list }}, nil
			},
			LabelsOf: func(ctx context.Context, _ []uint64) ([]cold.Label, error) {
				if loop.Sleep(ctx, process, c.wait); c.erases {
					list = new(erased.List)
				}
				return nil, nil
			},
		})
		f, err := s.newFollower(0, true)
		if err != nil {
			t.Fatal(err)
		}
		out, done := &batchesCounted{batchesWithin: batchesWithin{ctx: t.Context()}}, false
		f.withLabels, f.followsSplits = true, true
		process.Go(func() {
			_, err = f.sendBatch(s.share(out), records.End(), false)
			done = true
		})
		if !world.Run(time.Minute, func() bool { return done }) || status.Code(err) != c.want || out.count == 1 != (c.want == codes.OK) {
			t.Errorf("%+v: it sent %d batches, and gave %v", c, out.count, err)
		}
	}
}
