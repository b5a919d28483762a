package sparetime

import (
	"context"
	"io"
	"time"

	"fernmoor.example/reweave/internal/base/admit"
)

// Writer returns one for a copy that is being sent. The work is what lies between two writes, since a write waits for the receiver.
// Each write is followed by a wait for more time, unless urgent is set and reports true.
func (b *Budget) Writer(ctx context.Context, w admit.Work, to io.Writer, urgent func() bool) io.Writer {
	if b == nil {
		return to
	}
	return &writer{budget: b, ctx: ctx, work: w, to: to, urgent: urgent, resumedAt: b.process.Now()}
}

// longestPause is well within the patience of any receiver.
const longestPause = 2 * time.Second

type writer struct {
	budget    *Budget
	ctx       context.Context
	work      admit.Work
	to        io.Writer
	urgent    func() bool
	resumedAt time.Duration
}

func (w *writer) Write(p []byte) (int, error) {
	w.budget.Book(w.work, w.budget.process.Now()-w.resumedAt)
	n, err := w.to.Write(p)
	if err == nil && (w.urgent == nil || !w.urgent()) && !w.budget.Has(w.work) {
		patient, cancel := w.budget.process.WithTimeout(w.ctx, longestPause)
		w.budget.Await(patient, w.work)
		cancel()
		err = w.ctx.Err()
	}
	w.resumedAt = w.budget.process.Now()
	return n, err
}
