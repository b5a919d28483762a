package predictor

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/sparetime"
	"fernmoor.example/reweave/internal/derived"
	"fernmoor.example/reweave/internal/lab/simulation/virtual"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/record"
)

var kind = record.ReadingKind{Type: "counter", Len: 40, Port: 1}

// lesson is a meter's second reading, in which only a count has changed.
func lesson(meter uint64) *derived.Lesson {
	reading, trace := make([]byte, kind.Len), make(record.Trace, record.TraceSize(kind.Len))
	binary.BigEndian.PutUint64(reading, meter*1000)
	trace.Push(1, reading)
	before := slices.Clone(trace)
	reading[7]++
	trace.Push(2, reading)
	return &derived.Lesson{Kind: kind, Meter: meter, Addr: frame.DevAddr(meter), Keys: (&frame.Session{Addr: frame.DevAddr(meter)}).KeyStream(kind.Port), FCnt: 2, Before: before, After: trace}
}

func noPeer(context.Context) ([]byte, error) { return nil, errors.New("no peer") }

// live runs a predictor for a few simulated seconds, and reports whether it can then predict.
func live(t *testing.T, cfg Config, lessons int) (h *Predictor, predicts bool) {
	cfg.Logger = slog.New(slog.DiscardHandler)
	synctest.Test(t, func(t *testing.T) {
		h = New(cfg)
		link := NewLink(func(func(*shard.State)) bool { return false })
		h.Attach(link)
		learner := link.NewLearner()
		for meter := range lessons {
			learner.Learn(lesson(uint64(meter)))
		}
		learner.Flush()
		ctx, stop := context.WithTimeout(t.Context(), 5*time.Second)
		defer stop()
		h.Run(ctx)
	})
	return h, h.Models.For(kind, lesson(1).After) != nil
}

func TestModelsOutlastARestartAndAnEmptyDisk(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "models")
	if _, predicts := live(t, Config{Path: path, Borrow: noPeer}, 0); predicts {
		t.Fatal("a new node predicts")
	}
	taught, predicts := live(t, Config{Path: path, Borrow: noPeer}, 300)
	if !predicts {
		t.Fatal("300 readings gave no model")
	}
	if _, predicts := live(t, Config{Path: path, Borrow: noPeer}, 0); !predicts {
		t.Error("a restart lost the models")
	}
	peer := func(context.Context) ([]byte, error) { return taught.Models.MarshalBinary() }
	if _, predicts := live(t, Config{Path: path + "-of-a-new-disk", Borrow: peer}, 0); !predicts {
		t.Error("a peer's models were not taken")
	}
}

func TestARushLeavesEverySenderInTheIndex(t *testing.T) {
	t.Parallel()
	const meters = 20_000
	h, _ := live(t, Config{Path: filepath.Join(t.TempDir(), "models"), Borrow: noPeer}, 300)
	link := NewLink(nil)
	h.Attach(link)
	learner, found := link.NewLearner(), 0
	for meter := range uint64(meters) {
		learner.Learn(lesson(meter))
	}
	learner.Flush()
	for meter := range uint64(meters) {
		l := lesson(meter)
		next := slices.Clone(l.After.Last())
		next[7]++
		l.Keys.XOR(next, l.FCnt+1)
		if slices.Contains(h.Index.Senders(nil, h.Index.Queries(nil, next, meters)), l.Addr.NwkAddr()) {
			found++
		}
	}
	if found < meters*99/100 {
		t.Errorf("%d of %d senders were found", found, meters)
	}
}

func TestAReplicaIsIndexedOnceItsRefillHasEnded(t *testing.T) {
	state := shard.New(frame.Default(), nil, nil)
	h, link := New(Config{}), NewLink(func(visit func(*shard.State)) bool {
		visit(state)
		return true
	})
	h.predicts.Store(true)
	h.Attach(link)
	recall := func() { link.recallSome(nil) }
	for i, step := range []struct {
		do      func()
		indexed int
	}{{func() {}, 0}, {recall, 1}, {link.refill, 0}, {recall, 1}} {
		step.do()
		if h.Indexed() != step.indexed || h.Indexing() != (step.indexed == 0) {
			t.Errorf("after step %d, %d replicas are indexed, and indexing is %t", i, h.Indexed(), h.Indexing())
		}
	}
}

func TestTracesAreRecalledOnlyOnceSomeCanBePredictedAndTheNodeHasTime(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ predicts, busy bool }{{false, false}, {true, false}, {true, true}} {
		synctest.Test(t, func(t *testing.T) {
			var gauge admit.Gauge
			spare := sparetime.New(loop.System, &gauge.Spare, 1)
			if c.busy {
				gauge.Update(admit.Signals{Now: loop.System.Now(), CPUWait: time.Second})
				spare.Book(admit.Index, time.Second)
			}
			h, recalled := New(Config{Spare: spare}), false
			h.predicts.Store(c.predicts)
			h.Attach(NewLink(func(func(*shard.State)) bool {
				recalled = true
				return false
			}))
			ctx, stop := context.WithTimeout(t.Context(), time.Second)
			defer stop()
			if h.recall(ctx); recalled != (c.predicts && !c.busy) {
				t.Errorf("%+v: recalled is %v", c, recalled)
			}
		})
	}
}

func TestARefillUsesEveryCoreAndNeverRests(t *testing.T) {
	const cores, piece = 4, time.Millisecond
	for _, replicas := range []int{4, 12, 48} {
		world, pieces := virtual.NewWorld(1), 0
		process, state := world.NewProcess(), shard.New(frame.Default(), nil, nil)
		h := New(Config{Process: process, Cores: cores})
		h.predicts.Store(true)
		for range replicas {
			var link *Link
			link = NewLink(func(visit func(*shard.State)) bool {
				process.Go(func() {
					loop.Sleep(t.Context(), process, piece)
					visit(state)
					link.refill()
					pieces++
				})
				return true
			})
			h.Attach(link)
		}
		process.Go(func() { h.recall(t.Context()) })
		if world.Run(time.Second, func() bool { return false }); pieces < 900*cores || pieces > 1000*cores {
			t.Errorf("%d replicas gave %d pieces in a second", replicas, pieces)
		}
	}
}

func TestAFleetThatCannotBePredictedGetsNoIndex(t *testing.T) {
	t.Parallel()
	h := New(Config{Logger: slog.New(slog.DiscardHandler)})
	link := NewLink(func(func(*shard.State)) bool { return false })
	link.sessions.Store(1 << 20)
	link.traces.Store(1 << 20)
	h.Attach(link)
	small := h.Index.Bytes()
	ctx, stop := context.WithTimeout(t.Context(), 2*fitEvery)
	defer stop()
	h.fit(ctx)
	if h.Index.Bytes() != small {
		t.Errorf("the index grew to %d bytes", h.Index.Bytes())
	}
}
