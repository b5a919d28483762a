// Package sparetime lets work that can wait run in the time that a node's live reports leave. admit.Spare decides how much that is.
//
// Such work has no rests or rates of its own. It takes a Turn, and calls Yield often:
//
//	turn := budget.Take(ctx, admit.Backup)
//	defer turn.End()
//	for ... && turn.Yield(ctx) { ... }
//
// A turn is timed by the clock, so waits for the disk count, and so they should. It must not span a wait for a client,
// for a peer that takes a turn itself, or for anything else that may last: End it before, and take another.
package sparetime

import (
	"context"
	"time"

	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/loop"
)

// Go has no priorities. So a kind has at most one turn for each core, and each gives way after a slice.
// Live work then never waits for more than a few slices. A kind in debt looks again at least every lookEvery.
const slice, lookEvery = time.Millisecond, 20 * time.Millisecond

// Budget is one node's. A nil one holds up nothing. It is safe for concurrent use.
type Budget struct {
	process loop.Process
	spare   *admit.Spare
	places  [admit.Works]loop.Lock
}

// New returns one that draws on spare.
func New(process loop.Process, spare *admit.Spare, cores int) *Budget {
	b := &Budget{process: process, spare: spare}
	for w := range b.places {
		b.places[w] = loop.NewLock(max(1, cores))
	}
	return b
}

// Has reports whether a kind may work now. It and Book are for work that cannot block, such as that on a shard's goroutine.
func (b *Budget) Has(w admit.Work) bool { return b == nil || b.spare.Wait(b.process.Now(), w) == 0 }

// Book pays for work that was done without a turn.
func (b *Budget) Book(w admit.Work, worked time.Duration) {
	if b != nil {
		b.spare.Book(b.process.Now(), w, worked)
	}
}

// Await waits until Has, and reports whether ctx lives.
func (b *Budget) Await(ctx context.Context, w admit.Work) bool {
	return b.awaitFor(ctx, w, loop.Forever) && ctx.Err() == nil
}

func (b *Budget) awaitFor(ctx context.Context, w admit.Work, patience time.Duration) bool {
	if b == nil {
		return true
	}
	for began := b.process.Now(); ; {
		now := b.process.Now()
		wait, left := b.spare.Wait(now, w), patience-(now-began)
		if wait == 0 || left <= 0 || !loop.Sleep(ctx, b.process, min(max(wait, slice), lookEvery, left)) {
			return wait == 0
		}
	}
}

// Do runs one piece of work in a turn. It reports false, and does nothing, if ctx ends first.
func (b *Budget) Do(ctx context.Context, w admit.Work, piece func()) bool {
	turn := b.Take(ctx, w)
	defer turn.End()
	if ctx.Err() != nil {
		return false
	}
	piece()
	return true
}

// Turn is leave to work, for one goroutine.
type Turn struct {
	budget *Budget // nil unless it is held
	work   admit.Work
	began  time.Duration
}

// Take waits for a turn, or for ctx to end. Those of one kind are served in their order.
func (b *Budget) Take(ctx context.Context, w admit.Work) Turn {
	turn, _ := b.TakeWithin(ctx, w, loop.Forever)
	return turn
}

// TakeWithin is Take for those who have something else to do after a time, and reports whether they got one.
func (b *Budget) TakeWithin(ctx context.Context, w admit.Work, patience time.Duration) (Turn, bool) {
	if b == nil {
		return Turn{}, true
	}
	now := b.process.Now()
	if !loop.Try(b.places[w]) && (patience <= 0 || !b.process.Wait(ctx, b.places[w], patience)) {
		return Turn{}, false
	}
	// The debt is paid before the work, or a crowd's first pieces would take seconds of every core.
	if !b.awaitFor(ctx, w, patience-(b.process.Now()-now)) {
		b.places[w].Release()
		return Turn{}, false
	}
	return Turn{b, w, b.process.Now()}, true
}

// Yield costs a look at the clock. Once in a slice it pays, lets others run, and waits for more time. It reports whether ctx lives.
func (t *Turn) Yield(ctx context.Context) bool {
	if b := t.budget; b != nil && b.process.Now()-t.began >= slice {
		t.End()
		loop.Sleep(ctx, b.process, 0)
		*t = b.Take(ctx, t.work)
	}
	return ctx.Err() == nil
}

// End pays for the rest. A second call does nothing.
func (t *Turn) End() {
	if b := t.budget; b != nil {
		b.Book(t.work, b.process.Now()-t.began)
		b.places[t.work].Release()
		t.budget = nil
	}
}

// Spent returns all the time that a kind has had.
func (b *Budget) Spent(w admit.Work) time.Duration { return b.spare.Spent(w) }
