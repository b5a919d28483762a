package main

import (
	"context"
	"fmt"
	"iter"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/play"
	"fernmoor.example/reweave/internal/lab/sim"
)

// day is the course of one run, and its play.Sink. It divides one log into the outage and the live traffic after it.
type day struct {
	*cli
	gateways
	cluster    *localcluster.Cluster
	admin      *client.Client
	population sim.Population
	registered uint64 // the seed of the fleet as it was before any rejoin

	next    func() (sim.Transmission, bool)
	head    sim.Transmission // the log's next
	meters  []meter
	over    atomic.Bool // the live traffic is
	figures figures
}

// meter has the counters of a meter's first reading in the log, and of its first live one, each plus one.
type meter struct{ first, firstLive uint32 }

const (
	backlog audit.Cohort = iota
	firstLive
	laterLive
)

const poll = 100 * time.Millisecond

// follow takes over the log until stop is called. It reads nothing yet, since the run has still to choose its fleet.
func (d *day) follow(log iter.Seq[sim.Transmission]) (stop func()) {
	d.meters = make([]meter, d.Meters)
	d.next, stop = iter.Pull(log)
	return stop
}

func (d *day) advance() (more bool) {
	if d.head, more = d.next(); more && d.Rejoin > 0 {
		m := &d.meters[d.head.Meter]
		if m.first == 0 {
			m.first = d.head.FCnt + 1
		}
		d.head.FCnt -= m.first - 1
	}
	return more
}

// outage yields what the stations spool. An agent notes when it hears a frame, so its uplink's lag plays no part.
func (d *day) outage(yield func(sim.Transmission) bool) {
	for more := true; more && d.head.At < d.Outage; more = yield(d.head) && d.advance() {
		for i := range d.head.Copies {
			d.head.Copies[i].Lag = 0
		}
	}
}

// live yields the rest, from the stations' return on. It keeps only a little ahead of the clock, so that it can end on time.
func (d *day) live(yield func(sim.Transmission) bool) {
	const ahead = time.Second
	began := time.Now()
	for more := true; more && !d.over.Load(); more = yield(d.head) && d.advance() {
		d.head.At = time.Duration(float64(d.head.At-d.Outage) / d.Speedup)
		if d.head.At-time.Since(began) > ahead {
			time.Sleep(d.head.At - time.Since(began) - ahead + poll)
		}
		if m := &d.meters[d.head.Meter]; m.firstLive == 0 {
			m.firstLive = d.head.FCnt + 1
		}
	}
}

// Sent is part of play.Sink.
func (d *day) Sent(tx audit.Transmission) audit.Origin {
	m, _ := sim.Fleet{}.Meter(frame.EUI64(tx.DevEUI))
	switch tx.Kept, tx.Spooled = d.Rejoin > 0, d.cut.Load(); {
	case tx.Spooled:
		tx.Cohort = backlog
	case d.meters[m].firstLive == tx.FCnt+1:
		tx.Cohort = firstLive
	default:
		tx.Cohort = laterLive
	}
	return d.auditor.Sent(tx)
}

// fillSpools has the stations hear the outage, back-dated so that it ended as this began.
func (d *day) fillSpools(ctx context.Context, fleet *sim.Fleet) error {
	if d.registered = fleet.Seed; d.Rejoin > 0 {
		fleet.Seed++
	}
	scale := float64(d.Meters) / float64(d.Stations) / metersPerStation
	if err := d.connect(ctx, d.cluster, sim.Sites(d.Seed, d.Stations), d.Spools, int64(d.SpoolMB*1e6*scale)); err != nil {
		return err
	}
	d.cut.Store(true)
	d.advance()
	err := play.Rush(ctx, d.outage, *fleet, time.Now().Add(-d.Outage), d)
	kept, givenUp, bytes := d.spooled()
	d.figures.Spooled, d.figures.GivenUp, d.figures.SpoolBytesPerReport = kept, givenUp, share(bytes, kept)
	d.logf("Spooled %d reports, and gave up %d.", kept, givenUp)
	runtime.GC() // so that the drain has memory to reuse, and no collection is about to begin
	d.cut.Store(false)
	return err
}

// comeBack lasts from the stations' return until the cluster has done all that it will.
func (d *day) comeBack(ctx context.Context, start time.Time, fleet sim.Fleet) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var steps errgroup.Group
	steps.Go(func() error { return d.awaitSpools(ctx, start) })
	if d.Rejoin > 0 {
		steps.Go(func() error { return d.importKeys(ctx, start, fleet) })
	}
	loop.Sleep(ctx, loop.System, d.Live)
	defer d.over.Store(true)
	return steps.Wait()
}

func (d *day) awaitSpools(ctx context.Context, start time.Time) error {
	for left := d.draining(); left > 0; left = d.draining() {
		if !loop.Sleep(ctx, loop.System, poll) {
			return fmt.Errorf("%d stations still have backlog: %w", left, ctx.Err())
		}
		if d.figures.ClearedSeconds = time.Since(start).Seconds(); left > d.Stations/2 {
			d.figures.ClearedMedianSeconds = d.figures.ClearedSeconds
		}
		if drained := share(d.drained.Load(), d.figures.Spooled); d.Kill && d.figures.KilledSeconds == 0 && 3*drained >= 1 {
			d.figures.KilledSeconds, d.figures.DrainedAtKill = d.figures.ClearedSeconds, drained
			d.cluster.Nodes()[0].Kill()
			if err := d.cluster.StandAside(); err != nil {
				return err
			}
		}
	}
	return nil
}

// importKeys spreads the import evenly over its time, as if the fleet were a large one.
func (d *day) importKeys(ctx context.Context, start time.Time, fleet sim.Fleet) error {
	steps := int(max(d.Rejoin/time.Second, 1))
	for step := range steps {
		loop.Sleep(ctx, loop.System, time.Until(start.Add(time.Duration(step+1)*time.Second)))
		_, err := d.admin.LoadMeters(ctx, func(yield func(*api.Meter) bool) {
			var row api.Meter
			for m := uint32(step * d.Meters / steps); m < uint32((step+1)*d.Meters/steps); m++ {
				if !yield(fleet.Register(&row, m, d.population.Sender(d.registered, m), 0)) {
					return
				}
			}
		}, func(int) {})
		if err != nil {
			return fmt.Errorf("import the new keys: %w", err)
		}
	}
	return nil
}
