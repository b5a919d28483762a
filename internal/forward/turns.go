package forward

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/core/shardmap"
)

const (
	reviewEvery = 50 * time.Millisecond
	// After a break, a running forwarder has acquaintFor to find the nodes again.
	acquaintFor = 2 * time.Second
	// A vacancy must outlast a broken connection's renewal. Each standby then has a turn, which is long enough for the next to hear of its start.
	vacantFor, turnLasts = 2 * client.AttendEvery, 3 * client.AttendEvery
)

// Job is one turn's work for one target.
type Job struct {
	// Run forwards until ctx ends, or fails with client.ErrFenced if another forwarder takes over.
	Run func(context.Context, Source) error
	// Reach sees whether the target answers. It may be called before and beside Run.
	Reach func(context.Context) error
	// Close, if set, follows both.
	Close func()
}

// TakeTurns runs a forwarder beside the others of its name, at the source's Post. A standby begins
// a job only when it is needed, and stands by again when it is replaced. Any other runs one job, at once.
func TakeTurns(ctx context.Context, from Source, newJob func() (Job, error)) error {
	attending, leave := context.WithCancel(context.WithoutCancel(ctx)) // or a standby would cut an orderly stop short
	defer leave()
	attendance := from.Client.Attend(attending, from.Post.get)
	topology, err := from.Client.Topology(ctx)
	if err != nil {
		return err
	}
	for standby := from.Post.get().Standby; ; {
		job, err := newJob()
		if err != nil {
			return err
		}
		t := &turn{Source: from, attendance: attendance, families: shardmap.Of(topology).First(), scout: newScout(from, job.Reach)}
		if err := t.run(ctx, job); !standby || !errors.Is(err, client.ErrFenced) {
			return err
		}
		from.Log.Info("another forwarder has taken over")
		from.Post.set(func(f *api.Forwarder) { f.Holder, f.Waiting, f.Standby = 0, true, true })
	}
}

// TakesOver reports whether the forwarder is a standby, and so has begun only because no other was doing its work.
func (s Source) TakesOver() bool { return s.Post.get().GetStandby() }

// turn is one wait, and the job that follows it.
type turn struct {
	Source
	attendance *client.Attendance
	families   int
	scout      *scout
}

func (t *turn) run(ctx context.Context, job Job) error {
	if job.Close != nil {
		defer job.Close()
	}
	var background sync.WaitGroup
	defer background.Wait()
	running, end := context.WithCancelCause(ctx)
	defer end(nil)
	background.Go(func() { t.scout.run(running) })
	if t.TakesOver() {
		if err := t.standBy(ctx); ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		t.Log.Info("taking over", "consumer", t.Name)
		t.Post.set(func(f *api.Forwarder) { f.Waiting = false })
	}
	background.Go(func() { end(t.awaitReplacement(running)) })
	err := job.Run(running, t.Source)
	if errors.Is(context.Cause(running), client.ErrFenced) && !errors.As(err, new(*DroppedError)) {
		return client.ErrFenced
	}
	return err
}

func (t *turn) company(present client.Present) company {
	return company{t.Post.get(), present.Others, t.families}
}

// standBy returns nil once this forwarder is needed.
func (t *turn) standBy(ctx context.Context) error {
	if len(t.Share.Of(t.families)) == 0 {
		return fmt.Errorf("the %d shards that the cluster began with have no share %d/%d", t.families, t.Share.Index+1, t.Share.Count)
	} else if _, err := t.Client.IsRegistered(ctx, t.Name); err != nil { // a name that is refused must not wait for the day when it is needed
		return err
	}
	t.Log.Info("standing by", "consumer", t.Name)
	t.scout.ask()
	var watch vacancyWatch
	heardAt, complaint := time.Now(), rate.Sometimes{Interval: time.Minute}
	for ticks := time.Tick(reviewEvery); ctx.Err() == nil; <-ticks {
		present, err := t.attendance.Present()
		if err != nil {
			return err
		}
		if !present.Since.IsZero() {
			heardAt = time.Now()
		} else if time.Since(heardAt) > lookEvery {
			complaint.Do(func() {
				t.Log.Warn("a standby takes over only while most of the nodes answer, and run a release that has standbys")
			})
		}
		switch due, displaces := watch.look(time.Now(), present.Since, t.company(present)); {
		case due && (!displaces || t.scout.reachedSince(watch.vacantSince)):
			return nil
		case displaces:
			t.scout.ask()
		}
	}
	return ctx.Err()
}

// vacancyWatch times a standby's decision.
type vacancyWatch struct{ servedAt, vacantSince time.Time }

// look takes client.Present's Since, and reports whether the standby's turn has come, and whether a vacancy has a forwarder to displace.
func (w *vacancyWatch) look(now, since time.Time, c company) (due, displaces bool) {
	vacant, displaces := c.vacancy()
	if !vacant {
		w.servedAt = now
	}
	if informed := !since.IsZero() && (w.servedAt.After(since) || now.Sub(since) >= acquaintFor); !vacant || !informed {
		w.vacantSince = time.Time{}
		return false, false
	}
	if w.vacantSince.IsZero() {
		w.vacantSince = now
	}
	return now.Sub(w.vacantSince) >= vacantFor+time.Duration(c.ahead())*turnLasts, displaces
}

// awaitReplacement also has the scout look for the target when readings stall, if a standby could do better.
func (t *turn) awaitReplacement(ctx context.Context) error {
	stall := stallWatch{counts: t.Counts, failures: t.Counts.failures.Load(), movedAt: time.Now()}
	for ticks := time.Tick(reviewEvery); ctx.Err() == nil; <-ticks {
		present, _ := t.attendance.Present() // the job meets the refusal too
		c := t.company(present)
		if c.replaced() {
			return client.ErrFenced
		}
		if stall.look(time.Now()) && c.hasStandby() {
			t.scout.ask()
		}
	}
	return nil
}
