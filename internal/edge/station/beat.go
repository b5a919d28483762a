package station

import "time"

// beat is a ticker that slows down while its outbox has nothing to do, as most of a shared agent's have. The outbox's mu guards it.
type beat struct {
	*time.Ticker
	resting bool
}

func (b *beat) rest(idle bool) {
	if b.Ticker == nil || b.resting == idle {
		return
	}
	if b.resting = idle; idle {
		b.Reset(measureEvery)
	} else {
		b.Reset(tick)
	}
}

// keep calls work at every beat, until stop is closed.
func (o *outbox) keep(b *beat, stop <-chan struct{}, work func()) {
	ticker := time.NewTicker(tick)
	o.mu.Lock()
	b.Ticker = ticker
	o.mu.Unlock()
	each(ticker.C, stop, func() {
		work()
		o.mu.Lock()
		defer o.mu.Unlock()
		spoolIsEmpty := o.counts.spoolLimit.Load() > 0 && o.counts.spoolBytes.Load() == 0 // it has a limit once it has been measured
		b.rest(spoolIsEmpty && len(o.live)+len(o.backlog)+len(o.loaded)+len(o.unwritten)+len(o.finished) == 0)
	})
}
