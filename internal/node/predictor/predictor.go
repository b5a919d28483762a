// Package predictor keeps a node's models of readings, and its index of senders,
// up to date with the shards that it holds.
//
// Each replica samples its readings and changes the index as it applies them. The predictor
// fits the models, sizes the index, and has the traces read again when that must be filled afresh.
package predictor

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/sparetime"
	"fernmoor.example/reweave/internal/repair/predict"
	"fernmoor.example/reweave/internal/store/vfs"
)

const (
	lookEvery = 50 * time.Millisecond // for a refill to do
	fitEvery  = time.Second
)

// Config connects a Predictor to its node.
type Config struct {
	// FS and Process default to the real ones.
	FS      vfs.FS
	Process loop.Process
	// Path is the file in which the models outlast a restart.
	Path string
	// Borrow returns a peer's saved models, for a node that has none.
	Borrow func(context.Context) ([]byte, error)
	// Erased, if set, returns the meters of which the models must have no sample.
	Erased func() []uint64
	// Cores is how many replicas may refill the index at once.
	Cores int
	// Starting, if set, reports whether it needs its CPU to start its shards. The first fit, which takes seconds, then waits.
	Starting func() bool
	// Spare, if set, paces the refills, and the fits once there are models. A backlog makes them stale, just when it needs the CPU itself.
	Spare  *sparetime.Budget
	Logger *slog.Logger
}

// Predictor is safe for concurrent use.
type Predictor struct {
	Models *predict.Models
	Index  *predict.Index

	cfg      Config
	learned  atomic.Bool // since the models were saved
	predicts atomic.Bool

	mu    sync.Mutex
	links []*Link // never changed in place
}

// New returns a predictor that knows nothing until it runs.
func New(cfg Config) *Predictor {
	cfg.FS, cfg.Process = cmp.Or(cfg.FS, vfs.System), cmp.Or(cfg.Process, loop.System)
	return &Predictor{Models: predict.NewModels(), Index: predict.NewIndex(), cfg: cfg}
}

// Attach starts to learn from one replica, beginning with all its traces.
func (h *Predictor) Attach(l *Link) {
	l.predictor.Store(h)
	l.refill()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.links = append(slices.Clip(h.links), l)
}

// Detach forgets a replica that has gone. Its entries in the index age out.
func (h *Predictor) Detach(l *Link) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.links = slices.DeleteFunc(slices.Clone(h.links), func(other *Link) bool { return other == l })
}

func (h *Predictor) attached() []*Link {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.links
}

// Predicts reports whether any readings have proved predictable.
func (h *Predictor) Predicts() bool { return h.predicts.Load() }

// Replicas returns how many the node has of shards that are not sealed.
func (h *Predictor) Replicas() int { return h.countLive(func(*Link) bool { return true }) }

// Indexed returns how many of those have all their senders in the index.
func (h *Predictor) Indexed() int {
	return h.countLive(func(l *Link) bool { return !l.refilling.Load() })
}

func (h *Predictor) countLive(counts func(*Link) bool) (replicas int) {
	for _, l := range h.attached() {
		if !l.sealed.Load() && counts(l) {
			replicas++
		}
	}
	return replicas
}

// Indexing reports whether some senders have yet to be entered in the index.
func (h *Predictor) Indexing() bool {
	return h.Predicts() && slices.ContainsFunc(h.attached(), func(l *Link) bool { return l.refilling.Load() })
}

// Run works until ctx ends.
func (h *Predictor) Run(ctx context.Context) {
	tasks := loop.NewGroup(h.cfg.Process)
	tasks.Go(func() { h.recall(ctx) })
	tasks.Go(func() { h.fit(ctx) })
	tasks.Go(func() { h.keepModels(ctx) })
	_ = tasks.Wait() // none of them fails
}

// recall carries out the refills, in spare time on all cores.
func (h *Predictor) recall(ctx context.Context) {
	var turn atomic.Uint32
	loop.Every(ctx, h.cfg.Process, lookEvery, func() {
		if !h.Indexing() {
			return
		}
		workers := loop.NewGroup(h.cfg.Process)
		for range max(1, h.cfg.Cores) {
			workers.Go(func() {
				for more := true; more && h.cfg.Spare.Await(ctx, admit.Index); {
					more = h.recallSome(ctx, &turn)
				}
			})
		}
		_ = workers.Wait() // none of them fails
	})
}

// recallSome has the next replica that can enter a few traces, and reports whether there was one. It does not wait long for one that is held up.
func (h *Predictor) recallSome(ctx context.Context, turn *atomic.Uint32) bool {
	links, done := h.attached(), loop.NewBell()
	for range links {
		if links[int(turn.Add(1))%len(links)].recallSome(done) {
			h.cfg.Process.Wait(ctx, done, lookEvery)
			return loop.Sleep(ctx, h.cfg.Process, 0)
		}
	}
	return false
}

// fit renews the models, and sizes the index.
func (h *Predictor) fit(ctx context.Context) {
	for loop.Sleep(ctx, h.cfg.Process, fitEvery) && h.cfg.Spare.Await(ctx, admit.Fit) {
		for _, l := range h.attached() {
			l.count() // before the fit, or the first refill would go into an index that is sized for nobody
		}
		if h.cfg.Starting != nil && h.cfg.Starting() {
			continue
		}
		began := h.cfg.Process.Now()
		refill := h.Models.Fit()
		if h.Predicts() {
			h.cfg.Spare.Book(admit.Fit, h.cfg.Process.Now()-began)
		}
		if refill {
			h.predicts.Store(true)
		}
		var sessions, traces, extra int
		for _, l := range h.attached() {
			sessions, traces, extra = sessions+int(l.sessions.Load()), traces+int(l.traces.Load()), extra+int(l.bookmarks.Load())
		}
		if !h.Predicts() { // so there is nothing to enter
			continue
		}
		resized := h.Index.Reserve(indexSize(sessions, traces))
		if h.Index.Lodge(extra, h.Models.Leaping()) || resized || refill {
			h.cfg.Logger.Info("filling the index of senders afresh", "new_fingerprints", refill, "traces", traces)
			for _, l := range h.attached() {
				l.refill()
			}
		}
	}
}

// indexSize returns how many traces to make room for. Each new size means a
// refill, so while a fleet sends its first readings the size grows in leaps, and
// reaches the whole fleet's while there is still little to enter again. Each leap is eightfold.
func indexSize(sessions, traces int) int {
	size := sessions
	for size/8/4 > traces {
		size /= 8
	}
	return max(size, traces)
}
