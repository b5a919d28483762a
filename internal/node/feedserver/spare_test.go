package feedserver

import (
	"context"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/sparetime"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/lab/simulation/virtual"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/feed"
)

type batchesWithin struct {
	batchesSent
	ctx context.Context
}

func (s *batchesWithin) Context() context.Context { return s.ctx }

func TestAReaderThatIsFarBehindWaitsForSpareTimeAndKeepsItsBeat(t *testing.T) {
	records := feed.New(t.TempDir(), feed.Options{})
	defer records.Close()
	for range 8 * farBehind {
		records.Append(record.ErasedReading)
	}
	records.Publish()
	world := virtual.NewWorld(1)
	process := world.NewProcess()
	var gauge admit.Gauge
	s := New(Config{Process: process, Spare: sparetime.New(process, &gauge.Spare, 1), Shards: evenShards(1), Replica: func(uint32) (*Replica, error) {
		return &Replica{Readings: records.Numbered(), InTouch: func() bool { return true }, Replaced: func() bool { return false }}, nil
	}})
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	process.Go(func() { s.Run(ctx) })
	gauge.Update(admit.Signals{Now: process.Now(), CPUWait: time.Second}) // which leaves a twentieth of a core
	gauge.Spare.Book(process.Now(), admit.Reader, time.Second)
	read := func(offset uint64) (*follower, *batchesWithin) {
		f, err := s.newFollower(0, false)
		if err != nil {
			t.Fatal(err)
		}
		f.offset = offset
		sent := &batchesWithin{ctx: ctx}
		process.Go(func() { _ = f.pump(ctx, noLimit, s.share(sent)) }) // it ends with ctx
		return f, sent
	}
	far, beats := read(0)
	near, _ := read(records.End() - farBehind)
	world.Run(2*time.Second, func() bool { return false })
	if far.offset > 0 || len(beats.ends) < int(2*time.Second/timing.FeedHeartbeat)-1 || near.offset < records.End() {
		t.Errorf("with no spare time, one reader is at %d after %d batches, and the other at %d", far.offset, len(beats.ends), near.offset)
	}
	for range 2 * farBehind {
		records.Append(record.ErasedReading)
	}
	records.Publish()
	if !world.Run(4*time.Second, func() bool { return near.offset == records.End() }) {
		t.Errorf("after a burst, the live reader has stopped at %d of %d", near.offset, records.End())
	}
	process.Go(func() {
		loop.Every(ctx, process, timing.Watch, func() { gauge.Update(admit.Signals{Now: process.Now()}) })
	})
	if !world.Run(time.Minute, func() bool { return far.offset == records.End() }) {
		t.Errorf("with spare time it has come to %d", far.offset)
	}
}

func TestAStreamThatStaysShortOfTheEndIsBehindThoughItIsNotFar(t *testing.T) {
	records := feed.New(t.TempDir(), feed.Options{})
	defer records.Close()
	for range 2 * nearEnd {
		records.Append(record.ErasedReading)
	}
	records.Publish()
	world := virtual.NewWorld(1)
	f := &follower{server: New(Config{Process: world.NewProcess()}), feed: records.Numbered()}
	world.Run(time.Second, func() bool { return false })
	for i, step := range []struct {
		after  time.Duration
		offset uint64
		behind bool
	}{{0, 0, false}, {timing.Deadline, 0, true}, {0, nearEnd, false}, {timing.Deadline / 2, 0, false}, {timing.Deadline, 0, true}} {
		world.Run(step.after, func() bool { return false })
		if f.offset = step.offset; f.isBehind() != step.behind {
			t.Errorf("at step %d, that it is behind is %v", i, !step.behind)
		}
		f.noteProgress()
	}
}

func TestReadersThatComeBackFarBehindCatchUpInTurnWithNoSpareTime(t *testing.T) {
	const eachStep, step, readers = 1000, 100 * time.Millisecond, 3
	records := feed.New(t.TempDir(), feed.Options{})
	defer records.Close()
	grow := func(count int) {
		for range count {
			records.Append(record.ErasedReading)
		}
		records.Publish()
	}
	grow(2 * farBehind)
	world := virtual.NewWorld(1)
	process := world.NewProcess()
	var gauge admit.Gauge
	s := New(Config{Process: process, Spare: sparetime.New(process, &gauge.Spare, 1), Shards: evenShards(1), Replica: func(uint32) (*Replica, error) {
		return &Replica{Readings: records.Numbered(), InTouch: func() bool { return true }, Replaced: func() bool { return false }}, nil
	}})
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	process.Go(func() { s.Run(ctx) })
	gauge.Update(admit.Signals{Now: process.Now(), CPUWait: time.Second})
	for range 100 {
		gauge.Spare.Book(process.Now(), admit.Reader, time.Second)
	}
	var all []*follower
	for i := range readers {
		f, err := s.newFollower(0, false)
		if err != nil {
			t.Fatal(err)
		}
		f.offset, all = uint64(i), append(all, f)
		process.Go(func() { _ = f.pump(ctx, noLimit, s.share(&batchesWithin{ctx: ctx})) }) // it ends with ctx
	}
	for steps, caughtUp := 0, 0; caughtUp < readers; steps++ {
		grow(eachStep)
		world.Run(step, func() bool { return false })
		var read uint64
		caughtUp = 0
		for _, f := range all {
			if read += f.offset; f.offset+2*eachStep >= records.End() {
				caughtUp++
			}
		}
		if steps == 30 && read > chaseFactor*uint64(steps)*eachStep+farBehind/2 || steps > 1000 {
			t.Fatalf("after %d steps they have read %d, and %d are at the end", steps, read, caughtUp)
		}
	}
}
