package forward

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

// A takeover costs readings, so a standby displaces a running forwarder only on this evidence, in this order:
//
//  1. The standby reaches the target, and then posts a challenge.
//  2. The other hears the challenge, looks for the target afresh, and fails. One that is cut off from the nodes need not look.
//  3. The standby reaches the target again.
//
// So no outage that both share can pass for the other's own, whenever it ends, and no clocks are compared.
// The standby then relieves the other, which stops while it still holds the name, and gives back what it has not sent.

const (
	// After a break, a running forwarder has acquaintFor to find the nodes again.
	acquaintFor = 2 * time.Second
	// A vacancy must outlast a broken connection's renewal. Each standby then has a turn, which is long enough for the next to hear of its start.
	vacantFor, turnLasts = 2 * client.AttendEvery, 3 * client.AttendEvery
	// A relieved forwarder has so long to give back what it holds. One that is cut off has less, since it most likely cannot.
	relieveWithin, relieveCutOffWithin = stopGrace, time.Second
)

// standBy returns nil once this forwarder is needed.
func (t *turn) standBy(ctx context.Context) error {
	t.Log.Info("standing by", "consumer", t.Name)
	defer t.watchTarget(ctx)()
	var watch vacancyWatch
	trial, complaint, looked := trial{scout: t.scout}, rate.Sometimes{Interval: time.Minute}, false
	for ticks := time.Tick(reviewEvery); ctx.Err() == nil; <-ticks {
		present, c, err := t.review()
		if err != nil {
			return err
		}
		if t.missedFor() > lookEvery {
			complaint.Do(func() {
				t.Log.Warn("a standby takes over only while most of the nodes answer, and run a release that has standbys")
			})
		}
		t.succeeds = t.succeeds || len(c.running()) > 0
		if !looked && !present.Since.IsZero() && !c.hasStarter() { // by now it knows whether it may log in
			looked = true
			t.scout.ask()
		}
		switch due, displaces := watch.look(time.Now(), present.Since, c); {
		case !due:
			trial.withdraw()
		case !displaces:
			return nil
		case trial.won(watch.vacantSince, c) && t.relieve(ctx, c):
			return nil
		}
	}
	return ctx.Err()
}

// watchTarget calls the job's Watch until it is stopped.
func (t *turn) watchTarget(ctx context.Context) (stop func()) {
	const watchEvery = 10 * time.Second
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		for ticks := time.Tick(watchEvery); t.job.Watch != nil && ctx.Err() == nil; {
			t.job.Watch(ctx)
			select {
			case <-ticks:
			case <-ctx.Done():
			}
		}
	})
	return func() { cancel(); watching.Wait() }
}

// relieve asks the running forwarders to stop, and waits for that. It gives up if a later one begins meanwhile.
func (t *turn) relieve(ctx context.Context, c company) (needed bool) {
	holder, patience := c.latestHolder(), relieveWithin
	if len(c.failing()) == 0 {
		patience = relieveCutOffWithin
	}
	t.Post.set(func(f *api.Forwarder) { f.Relieves = holder })
	for began := time.Now(); c.latestHolder() != 0 && time.Since(began) < patience && ctx.Err() == nil; {
		time.Sleep(reviewEvery)
		if _, c, _ = t.review(); c.latestHolder() > holder { // the job meets a refusal too
			t.Post.set(func(f *api.Forwarder) { f.Challenge, f.Relieves = 0, 0 })
			return false
		}
	}
	return true
}

// trial takes a standby through the three steps.
type trial struct {
	scout    *scout
	failedAt time.Time // when it heard that the others had failed its challenge
}

// won is called again and again during one vacancy.
func (t *trial) won(vacantSince time.Time, c company) bool {
	switch {
	case !t.scout.reachedSince(vacantSince):
		t.withdraw()
		t.scout.ask()
	case c.awaitsChallenger():
		t.withdraw()
	case len(c.failing()) == 0:
		return true
	case c.self.Challenge == 0:
		t.scout.Post.set(func(f *api.Forwarder) { f.Challenge = rand.Uint64() | 1 })
	case !c.failedChallenge():
		t.failedAt = time.Time{}
	case t.failedAt.IsZero():
		t.failedAt = time.Now()
		t.scout.hurry()
	default:
		return t.scout.reachedSince(t.failedAt)
	}
	return false
}

func (t *trial) withdraw() {
	if t.failedAt = (time.Time{}); t.scout.Post.get().Challenge != 0 {
		t.scout.Post.set(func(f *api.Forwarder) { f.Challenge = 0 })
	}
}

// vacancyWatch times a standby's decision.
type vacancyWatch struct {
	servedAt, vacantSince time.Time
	displaces             bool
	metAt                 map[uint64]time.Time // each standby that is ahead
}

// meet returns when the latest of the standbys that are ahead appeared.
func (w *vacancyWatch) meet(now time.Time, c company) (latest time.Time) {
	metAt := map[uint64]time.Time{}
	for id := range c.ahead() {
		if metAt[id] = cmp.Or(w.metAt[id], now); metAt[id].After(latest) {
			latest = metAt[id]
		}
	}
	w.metAt = metAt
	return latest
}

// look takes client.Present's Since, and reports whether the standby's turn has come, and whether a vacancy has a forwarder to displace.
func (w *vacancyWatch) look(now, since time.Time, c company) (due, displaces bool) {
	vacant, displaces := c.vacancy()
	if !vacant {
		w.servedAt = now
	}
	// A standby that has just started waits for acquaintFor too. Unless those behind it count from then, two turns can fall together.
	acquainted := now.Sub(since) >= acquaintFor
	if newcomerAt := w.meet(now, c); !displaces && now.Sub(newcomerAt) < acquaintFor {
		acquainted = false
	}
	// Just after a break, a forwarder that is well may still say that it is cut off.
	if informed := !since.IsZero() && (w.servedAt.After(since) && !displaces || acquainted); !vacant || !informed {
		w.vacantSince = time.Time{}
		return false, false
	}
	if w.vacantSince.IsZero() || displaces != w.displaces {
		w.vacantSince, w.displaces = now, displaces
	}
	return now.Sub(w.vacantSince) >= vacantFor+time.Duration(len(c.ahead()))*turnLasts, displaces
}
