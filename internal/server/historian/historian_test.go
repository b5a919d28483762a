package historian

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
	"fernmoor.example/reweave/internal/core/admit"
	"fernmoor.example/reweave/internal/core/history"
	"fernmoor.example/reweave/internal/core/shard"
)

var kind = history.Kind{Type: "counter", Len: 40, Port: 1}

// lesson is a meter's second reading, in which only a count has changed.
func lesson(meter uint64) *shard.Lesson {
	reading, trace := make([]byte, kind.Len), make(history.Trace, history.TraceSize(kind.Len))
	binary.BigEndian.PutUint64(reading, meter*1000)
	trace.Push(1, reading)
	before := slices.Clone(trace)
	reading[7]++
	trace.Push(2, reading)
	return &shard.Lesson{Kind: kind, Meter: meter, FCnt: 2, Before: before, After: trace}
}

func noPeer(context.Context) ([]byte, error) { return nil, errors.New("no peer") }

// live runs a historian for a few simulated seconds, and reports whether it can then predict.
func live(t *testing.T, cfg Config, lessons int) (h *Historian, predicts bool) {
	cfg.Busy, cfg.Logger = func() bool { return false }, slog.New(slog.DiscardHandler)
	synctest.Test(t, func(t *testing.T) {
		h = New(cfg)
		q := NewQueue(func(func(*shard.State)) bool { return false })
		h.Attach(q)
		for meter := range lessons {
			q.Learn(lesson(uint64(meter)))
		}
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

func TestAFullQueueNeverWaitsAndAsksForARefill(t *testing.T) {
	for sessions, room := range map[int64]int{0: leastRoom, 6_000_000: 20_000} {
		q := NewQueue(nil)
		q.sessions.Store(sessions)
		for meter := range uint64(room + 1) {
			if q.refilling.Load() {
				t.Fatalf("%d sessions: a refill after %d lessons", sessions, meter)
			}
			q.Learn(lesson(meter))
		}
		if len(q.waiting.items) != room || !q.refilling.Load() {
			t.Errorf("%d sessions: %d lessons wait, and refilling is %v", sessions, len(q.waiting.items), q.refilling.Load())
		}
	}
}

func TestAFewLostLessonsLeaveAReplicaIndexed(t *testing.T) {
	state := shard.New(frame.Default(), nil, nil)
	h, q := New(Config{}), NewQueue(func(visit func(*shard.State)) bool {
		visit(state)
		return true
	})
	h.predicts.Store(true)
	h.Attach(q)
	q.traces.Store(800)
	learn := func(lessons uint64) func() {
		return func() {
			q.models.Store(nil) // so that none is skipped
			for meter := range lessons {
				q.Learn(lesson(meter))
			}
		}
	}
	for i, step := range []struct {
		do       func()
		indexed  int
		indexing bool
	}{{func() {}, 0, true}, {q.recallSome, 1, false}, {learn(leastRoom + 100), 1, true}, {learn(1), 0, true}, {q.recallSome, 1, false}} {
		step.do()
		if h.Indexed() != step.indexed || h.Indexing() != step.indexing {
			t.Errorf("after step %d, %d replicas are indexed, and indexing is %t", i, h.Indexed(), h.Indexing())
		}
	}
}

func TestAFirstReadingOfAKindWithNoModelIsNotQueued(t *testing.T) {
	q, first := NewQueue(nil), lesson(1)
	New(Config{}).Attach(q)
	clear(first.Before)
	q.Learn(first)
	if len(q.waiting.items) > 0 {
		t.Error("it waits")
	}
}

func TestTracesAreRecalledOnlyOnceSomeCanBePredicted(t *testing.T) {
	t.Parallel()
	for _, predicts := range []bool{false, true} {
		h, recalled := New(Config{Busy: func() bool { return false }}), false
		h.predicts.Store(predicts)
		ctx, stop := context.WithCancel(t.Context())
		h.Attach(NewQueue(func(func(*shard.State)) bool {
			recalled = true
			return false
		}))
		marker := NewQueue(func(func(*shard.State)) bool { return false })
		marker.Learn(lesson(1))
		h.Attach(marker)
		go func() {
			defer stop()
			for h.learned.Load() == 0 { // until a whole round is over
				time.Sleep(time.Millisecond)
			}
		}()
		h.study(ctx, 0, 1)
		if recalled != predicts {
			t.Errorf("predicts is %v, and recalled %v", predicts, recalled)
		}
	}
}

func TestFewLargeReplicasRefillAsFastAsManySmall(t *testing.T) {
	for _, replicas := range []int{12, 18, 48} {
		h := New(Config{})
		h.predicts.Store(true)
		for range replicas {
			h.Attach(NewQueue(nil))
		}
		if rate := float64(replicas*recallAtOnce) / h.rest().Seconds(); rate < 0.9e6 || rate > 1.1e6 {
			t.Errorf("%d replicas give %.0f traces a second", replicas, rate)
		}
	}
}

func TestAFleetThatCannotBePredictedGetsNoIndex(t *testing.T) {
	t.Parallel()
	h := New(Config{Logger: slog.New(slog.DiscardHandler)})
	q := NewQueue(func(func(*shard.State)) bool { return false })
	q.sessions.Store(1 << 20)
	q.traces.Store(1 << 20)
	h.Attach(q)
	small := h.Index.Bytes()
	ctx, stop := context.WithTimeout(t.Context(), 2*fitEvery)
	defer stop()
	h.fit(ctx)
	if h.Index.Bytes() != small {
		t.Errorf("the index grew to %d bytes", h.Index.Bytes())
	}
}

func TestAFitIsRepaidInSpareTimeWithoutHoldingUpOtherWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gauge admit.Gauge
		h, repaid := New(Config{Spare: &gauge.Spare}), false
		go func() { repaid = h.repay(t.Context(), 500*time.Millisecond) }()
		var other admit.Ticket
		for now := studyEvery; now < 15*time.Second; now += studyEvery {
			gauge.Update(admit.Signals{Now: now, CPUWait: time.Second}) // which leaves a twentieth of a core
			time.Sleep(studyEvery)
			synctest.Wait()
			switch {
			case now == 3*time.Second:
				other = gauge.Spare.Book(time.Millisecond)
			case now == 5*time.Second && (repaid || !gauge.Spare.Due(other)):
				t.Errorf("after %v, that the fit is repaid is %v, and that other work may go on is %v", now, repaid, gauge.Spare.Due(other))
			}
		}
		if !repaid {
			t.Error("it is never repaid")
		}
	})
}
