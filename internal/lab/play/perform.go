package play

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/hugepage"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/ops/provision"
)

// play connects the consumer and the stations, performs, and fills in the result.
func (r *run) play(ctx context.Context) error {
	if r.Auditor == nil {
		r.Auditor = audit.New(audit.Config{Audited: r.audited(), Earlier: r.cast.earlier(), FrameBytes: r.Tape / 16})
	}
	if r.Sink == nil { // any other tells the auditor itself, as things happen
		r.tape = newTape(r.Tape)
	}
	defer r.tape.end()
	consumer, leave, err := r.joinAsConsumer(ctx)
	if err != nil {
		return err
	}
	defer leave()
	feeds := r.newFeeds(consumer, r.consumerName())
	// Never touched, so it takes no memory itself. It keeps the collector from
	// running many times a second while the heap is small.
	ballast := make([]byte, r.Traffic.garbage)
	defer runtime.KeepAlive(ballast)
	hugepage.Prefer(max(6*r.Traffic.garbage, r.Tape))
	stations := &stations{Auditor: r.Auditor, tape: r.tape, traffic: r.Traffic, firstID: firstID(r.cast.roster.runs, r.Traffic.share.Index), remember: r.Remember}
	stations.period, r.Station.Linger = r.Traffic.lingering(r.Station.Linger)
	tally := newTally(r.Traffic.fleet, r.Traffic.repeatsWithin)

	group, ctx := errgroup.WithContext(ctx)
	reading, stopReading := context.WithCancel(ctx)
	group.Go(func() error { return feeds.run(reading) })
	group.Go(func() error {
		defer stopReading()
		defer stations.close()
		if r.Sink == nil {
			if err := stations.connect(ctx, r.Authority, r.servers, r.Station); err != nil {
				return err
			}
		}
		select {
		case <-feeds.opened:
		case <-time.After(client.DefaultPatience):
			return errors.New("some shard's feeds could not be opened")
		case <-ctx.Done():
			return ctx.Err()
		}
		r.Logf("Connected %d stations and a consumer.", len(r.Traffic.Stations))
		if r.Before != nil {
			if err := r.Before(ctx, &r.cast.speaking); err != nil {
				return err
			}
		}
		live := liveFeeds{readings: !feeds.split(), verdicts: !feeds.split() && !r.VerdictsAfter}
		if err := r.perform(ctx, stations, tally, live); err != nil || live == bothFeeds {
			return err
		}
		close(feeds.release)
		select {
		case <-feeds.caughtUp:
		case <-time.After(2*r.Traffic.Length + 10*time.Minute):
			return errors.New("the feeds that were put off could not be read to their ends")
		case <-ctx.Done():
			return ctx.Err()
		}
		_, err := r.drain(ctx, stations, bothFeeds)
		return err
	})
	err = group.Wait()
	r.tape.end()
	if err = cmp.Or(err, feeds.err()); err != nil {
		if r.Auditor.Progress().Err() != nil { // a broken promise may be why the run ended, and needs its evidence
			return errors.Join(err, r.Auditor.Finish().Err())
		}
		return err
	}

	res, fleet := &r.result, r.Traffic.fleet
	res.Result = r.Auditor.Finish()
	tally.finish()
	res.ByType = r.byType()
	addUnclean(res.Timeline, r.Auditor.NoCleanCopy())
	res.PlayerMicrosPerReport = ratio(float64(r.loadCPU.Microseconds()), float64(res.Reports))
	res.IdealSplice, res.RecoveredShare = tally.idealSplice, ratio(res.Recovered, res.NoCleanCopy)
	today := ratio(tally.airtime(frame.Plain), float64(res.Readings-res.NoCleanCopy))
	res.AirtimePerReading = ratio(ratio(tally.airtime(fleet.Profile), float64(res.Delivered)), today)
	res.RefusalsByReason, res.Reconnects = stations.refusals, stations.reconnects.Load()
	for _, n := range res.Nodes {
		res.ServerCPUSeconds += n.CPUSeconds
		res.FailedTagTrials += n.FailedTagTrials
		res.FailedMICTrials += n.FailedMICTrials
		res.NodeRSSMaxMB = max(res.NodeRSSMaxMB, n.RSSMaxMB)
	}
	if r.Traffic.share.Of <= 1 {
		res.CPUMicrosPerReport = ratio(1e6*res.ServerCPUSeconds, float64(res.Acked))
	}
	if r.Local != nil {
		res.Crashed = r.Local.Crashes()
	}
	return nil
}

// byType divides the main figure among the kinds of meter, if there are several.
func (r *run) byType() map[string]TypeResult {
	t, all := &r.Traffic, map[string]TypeResult{}
	for u := range r.Auditor.NoCleanCopy() {
		meter, _ := t.fleet.Meter(frame.EUI64(u.DevEUI))
		name := t.senders[meter].Type
		if source := t.population.Source(r.cast.base.Seed, meter); source != nil {
			name = source.Name // even if the service is not told
		} else if name == "" {
			name = fmt.Sprintf("unnamed, %d bytes", t.fleet.FormatFor(t.senders[meter].ReadingBytes).ReadingLen())
		}
		of := all[name]
		of.NoCleanCopy++
		if u.Recovered {
			of.Recovered++
		}
		of.RecoveredShare = ratio(of.Recovered, of.NoCleanCopy)
		all[name] = of
	}
	if len(all) < 2 {
		return nil
	}
	return all
}

// audited picks the meters whose history the run knows. Nobody else uses a
// local cluster, so there any other reading or verdict is a fault.
func (r *run) audited() func(uint64) bool {
	t := r.Traffic
	if r.Local != nil {
		return nil
	}
	from, to := t.share.Meters(t.meters)
	return func(eui uint64) bool {
		meter, ok := t.fleet.Meter(frame.EUI64(eui))
		return ok && (t.share.Of <= 1 || meter >= from && meter < to)
	}
}

// perform plays the log, and measures until the cluster owes nothing.
func (r *run) perform(ctx context.Context, stations *stations, tally *tally, live liveFeeds) error {
	schedule := r.schedule(ctx, stations, tally)
	defer schedule.close()
	start, err := r.awaitStart(ctx)
	if err != nil {
		return err
	}
	if r.nodes, err = watchNodes(ctx, r.admin, r.Local); err != nil {
		return err
	}
	cpuBefore := ownCPU()

	var timeline timeline
	var watchers errgroup.Group
	watching, stopWatching := context.WithCancel(ctx)
	watchers.Go(func() error {
		every(watching, time.Second, func() { _ = r.nodes.sample(watching) }) // a fault may hide the nodes for a time
		return nil
	})
	watchers.Go(func() error {
		_ = sleepUntil(watching, start)
		every(watching, r.Interval, func() {
			now := r.now()
			r.tape.look(func() {
				if p := timeline.add(start, now.at, r.Auditor.Progress(), r.Auditor.Interval(), now.nodes); r.OnPoint != nil {
					r.OnPoint(p)
				}
			})
		})
		return nil
	})
	var end moment
	if err = r.offer(ctx, start, schedule, cpuBefore); err == nil {
		end, err = r.drain(ctx, stations, live)
	}
	stopWatching()
	if err := errors.Join(err, watchers.Wait()); err != nil {
		return err
	}
	if r.tape == nil { // or else the end is long past
		_ = r.nodes.sample(ctx) // as above
		end = r.now()
	}
	r.tape.catchUp()

	res := &r.result
	res.PlaySeconds, res.PlayerCPUSeconds = end.at.Sub(start).Seconds(), (end.ownCPU - cpuBefore).Seconds()
	res.Nodes, res.Timeline = end.nodes, slices.DeleteFunc(timeline.points, func(p Point) bool { return p.end.After(end.at) })
	res.Shards = len(r.shards.Live())
	if t, err := r.admin.Topology(ctx); err == nil { // as above
		res.Shards = len(topology.LiveShards(t))
	}
	if res.SplitSeconds > 0 {
		began := start.Add(*r.SplitAt)
		res.SplitWaitMs = float64(r.Auditor.WorstAck(began, began.Add(time.Duration(res.SplitSeconds*float64(time.Second))))) / float64(time.Millisecond)
	}
	if r.KillAt != nil {
		killed := start.Add(*r.KillAt)
		res.FailoverMs = float64(r.Auditor.WorstAck(killed.Add(-time.Second), killed.Add(5*time.Second))) / float64(time.Millisecond)
	}
	if r.Passes == 0 {
		return nil
	}
	return r.auditPasses(ctx, stations, live)
}

// schedule begins to read the log, and encodes as much of it as a third of the tape's memory holds.
func (r *run) schedule(ctx context.Context, stations *stations, tally *tally) *schedule {
	var to outlet = stations
	if r.Sink != nil {
		to = oneByOne{r.Sink}
	}
	s := newSchedule(ctx, func(yield func(sim.Transmission) bool) {
		for t := range r.Traffic.Log {
			if tally.add(t); !yield(t) {
				return
			}
		}
	}, r.cast.speaking, to, stations.period)
	if r.tape == nil {
		return s
	}
	if !r.StartAt.IsZero() {
		const collecting = 2 * time.Second
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, r.StartAt.Add(-collecting))
		defer cancel()
	}
	r.Logf("Encoded the first %.1f s of the log.", s.encodeAhead(ctx, r.Tape/3).Seconds())
	runtime.GC() // so that the load reuses the memory which that has touched
	return s
}

// awaitStart returns shortly before the log begins, with the time when it does.
func (r *run) awaitStart(ctx context.Context) (time.Time, error) {
	const warmUp = 3 * lead
	wait := warmUp
	if !r.StartAt.IsZero() {
		wait = time.Until(r.StartAt)
		if wait < 0 {
			return time.Time{}, fmt.Errorf("ready only %v after the start time", -wait.Round(time.Millisecond))
		}
	}
	start := time.Now().Add(wait) // on the monotonic clock
	return start, sleepUntil(ctx, start.Add(-warmUp))
}

const noticeablyLateMs = 25

// offer returns once the last report has been offered and the faults are over.
func (r *run) offer(ctx context.Context, start time.Time, schedule *schedule, cpuBefore time.Duration) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		late := schedule.play(ctx, start)
		r.loadCPU = ownCPU() - cpuBefore
		r.result.PlayerLateP99Ms, r.result.PlayerLateMaxMs = float64(late.ValueAtQuantile(99))/1000, float64(late.Max())/1000
		if ms := r.result.PlayerLateP99Ms; ms > noticeablyLateMs && ctx.Err() == nil {
			r.Logf("This machine was short of CPU: the player itself was %.0f ms late at p99, which is part of every wait.", ms)
		}
		return ctx.Err()
	})
	after := func(d time.Duration, do func() error) {
		group.Go(func() error {
			if err := sleepUntil(ctx, start.Add(d)); err != nil {
				return err
			}
			return do()
		})
	}
	// Not before the start, by when every share has read the old roster. All would store the same, and void each other's tickets.
	if share := r.Traffic.share; share.Of > 1 && share.Index == 0 {
		after(0, func() error { return r.cast.roster.after(r.Traffic).store(ctx, r.admin) })
	}
	if r.KillAt != nil {
		after(*r.KillAt, func() error { return r.loseNode(ctx) })
	}
	if r.SplitAt != nil && r.Traffic.share.Index == 0 { // a share that came late would split them again
		after(*r.SplitAt, func() error { return r.splitAll(ctx, start) })
	}
	if r.During != nil {
		after(0, func() error { return r.During(ctx, start, r.cast.speaking) })
	}
	return group.Wait()
}

// splitAll returns once every shard has been split. A split needs all three replicas, and a
// killed node never returns, so beside a kill the run waits only a little past its own end.
func (r *run) splitAll(ctx context.Context, start time.Time) error {
	if r.KillAt != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, start.Add(max(r.Traffic.Length, *r.KillAt, *r.SplitAt)+audit.Deadline))
		defer cancel()
	}
	began, operator := time.Now(), provision.Operator{Admin: r.admin}
	parents, err := operator.Split(ctx, nil)
	if err == nil {
		r.Logf("Splitting %d shards.", len(parents))
		err = operator.AwaitSplits(ctx, parents, nil)
		if deadline, _ := ctx.Deadline(); err != nil && r.KillAt != nil && time.Now().After(deadline) {
			r.Logf("Some splits wait for the killed node, so the run ends without them.")
			return nil
		}
	}
	if err != nil {
		return fmt.Errorf("split the shards: %w", err)
	}
	r.result.SplitSeconds = time.Since(began).Seconds()
	r.Logf("Split them in %.1f s.", r.result.SplitSeconds)
	return nil
}

func sleepUntil(ctx context.Context, t time.Time) error {
	select {
	case <-time.After(time.Until(t)):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func ownCPU() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // it fails only on bad arguments
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}
