package station

import (
	"log/slog"
	"time"

	"fernmoor.example/reweave/api"
)

// Bare is an agent's outbox and spool with no packet forwarder, for a load generator that runs thousands.
type Bare struct {
	out   *outbox
	stop  chan heard
	ended chan error
}

// StartBare starts one, which the caller closes.
func StartBare(dir string, spoolBytes int64, connect Connect, log *slog.Logger) (*Bare, error) {
	out, err := connectOutbox(dir, allowance{most: spoolBytes}, connect, new(outboxCounters), log)
	if err != nil {
		return nil, err
	}
	b := &Bare{out, make(chan heard), make(chan error, 1)}
	go func() { b.ended <- out.run(b.stop) }()
	return b, nil
}

// Hear keeps a report, and gives it its id. Unlike a radio it waits for the disk, so that a day can be heard in a minute.
func (b *Bare) Hear(report *api.Report, at time.Time) {
	b.out.add(heard{reports: []*api.Report{report}, at: at})
	b.out.mu.Lock()
	behind := len(b.out.unwritten) > maxUnwritten/2
	b.out.mu.Unlock()
	if behind {
		b.out.write(time.Now())
	}
}

// Spooled writes all that has been heard. It returns the spool's size, and how many reports have been given up.
func (b *Bare) Spooled() (bytes int64, givenUp uint64) {
	b.out.tidy(time.Now())
	b.out.step(time.Now())
	return b.out.counts.spoolBytes.Load(), b.out.counts.turnedAway.Load()
}

// HasBacklog is true from when the outbox first offers backlog until all of it is answered.
func (b *Bare) HasBacklog() bool { return b.out.counts.stalled.Load() }

// Close leaves in the spool what is unacknowledged.
func (b *Bare) Close() error {
	close(b.stop)
	return <-b.ended
}
