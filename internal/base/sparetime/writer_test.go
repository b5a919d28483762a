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

type receiver func()

func (r receiver) Write(p []byte) (int, error) {
	r()
	return len(p), nil
}

func TestACopyYieldsToLiveWorkUnlessItIsUrgentAndPaysNothingForItsReceiver(t *testing.T) {
	const cores, piece, lasts = 2, time.Millisecond, 10 * time.Second
	for _, c := range []struct {
		liveWait    time.Duration
		urgent      bool
		least, most float64 // cores
	}{{0, false, 0.49, 0.51}, {time.Second, false, 0.09, 0.13}, {time.Second, true, 0.49, 0.51}} {
		world := virtual.NewWorld(1)
		process, gauge := world.NewProcess(), new(admit.Gauge)
		budget := New(process, &gauge.Spare, cores)
		ctx, cancel := context.WithCancel(t.Context())
		process.Go(func() {
			loop.Every(ctx, process, timing.Watch, func() { gauge.Update(admit.Signals{Now: process.Now(), CPUWait: c.liveWait, Cores: cores}) })
		})
		process.Go(func() {
			w := budget.Writer(ctx, admit.Rebuild, receiver(func() { loop.Sleep(ctx, process, piece) }), func() bool { return c.urgent })
			for loop.Sleep(ctx, process, piece) {
				_, _ = w.Write(nil) // it fails only once ctx has ended
			}
		})
		world.Run(lasts, func() bool { return false })
		if got := budget.Spent(admit.Rebuild).Seconds() / lasts.Seconds(); got < c.least || got > c.most {
			t.Errorf("%+v: the copy got %.3f cores", c, got)
		}
		cancel()
	}
}
