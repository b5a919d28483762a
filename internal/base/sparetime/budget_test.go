package sparetime

import (
	"context"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/lab/simulation/virtual"
)

func TestWorkersShareWhatIsSpareAndTakeOneTurnForEachCore(t *testing.T) {
	const cores, workers, piece, lasts = 2, 10, 400 * time.Microsecond, 10 * time.Second
	for _, c := range []struct {
		liveWait    time.Duration
		least, most float64 // cores
	}{{0, 1.9, 2}, {time.Second, 0.09, 0.12}} {
		world := virtual.NewWorld(1)
		process, gauge := world.NewProcess(), new(admit.Gauge)
		budget := New(process, &gauge.Spare, cores)
		ctx, cancel := context.WithCancel(t.Context())
		process.Go(func() {
			loop.Every(ctx, process, timing.Watch, func() { gauge.Update(admit.Signals{Now: process.Now(), CPUWait: c.liveWait, Cores: cores}) })
		})
		var worked [workers]time.Duration
		for i := range worked {
			process.Go(func() {
				turn := budget.Take(ctx, admit.Backup)
				defer turn.End()
				for turn.Yield(ctx) && loop.Sleep(ctx, process, piece) {
					worked[i] += piece
				}
			})
		}
		world.Run(lasts, func() bool { return false })
		for i, own := range worked {
			if got := workers * own.Seconds() / lasts.Seconds(); got < c.least || got > c.most*1.01 {
				t.Errorf("while live work waits %v, worker %d got its part of %.3f cores", c.liveWait, i, got)
			}
		}
		cancel()
	}
}

func TestANilBudgetHoldsUpNothing(t *testing.T) {
	var budget *Budget
	done := false
	if budget.Book(admit.Scrub, time.Hour); !budget.Has(admit.Scrub) || !budget.Do(t.Context(), admit.Scrub, func() { done = true }) || !done {
		t.Error("the work was not done")
	}
}
