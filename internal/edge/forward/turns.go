package forward

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/shardmap"
)

const (
	reviewEvery = 50 * time.Millisecond
	// A forwarder says that it is cut off once it has missed most of the nodes for so long.
	cutOffAfter = time.Second
)

// errRelieved ends a job that still holds its name, and so can give back what it has in hand.
var errRelieved = fmt.Errorf("%w", client.ErrFenced)

// Job is one turn's work for one target.
type Job struct {
	// Run forwards until ctx ends, or fails with client.ErrFenced if another forwarder takes over.
	Run func(context.Context, Source) error
	// Reach sees whether the target answers. It may be called before and beside Run, and must not disturb that.
	Reach func(context.Context) error
	// Watch, if set, keeps a standby's knowledge of the target fresh. It is called now and then, and never beside Run.
	Watch func(context.Context)
	// SoleLogin, if set, reports whether another process's Reach could cut Run off. That process then calls Knock, which makes no login.
	SoleLogin func() bool
	Knock     func(context.Context) error
	// OneAtATime says that two which run at once cut each other off. The earlier then stands by, even if it was not started as a standby.
	OneAtATime bool
	// HoldsNothing says that Run has no readings to give back, as with a store. A standby then need not wait for its end.
	HoldsNothing bool
	// Close, if set, follows all of those.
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
	families := shardmap.Of(topology).First()
	if from.Post.get().Standby { // what is refused must not wait for the day when it is needed
		if len(from.Share.Of(families)) == 0 {
			return fmt.Errorf("the %d shards that the cluster began with have no share %d/%d", families, from.Share.Index+1, from.Share.Count)
		} else if _, err := from.Client.IsRegistered(ctx, from.Name); ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
	}
	return (&member{Source: from, present: attendance.Present, families: families}).takeTurns(ctx, newJob)
}

// member is a process among the others of its name.
type member struct {
	Source
	present  func() (client.Present, error)
	families int

	missedSince time.Time // most of the nodes, or zero while it hears them
}

func (m *member) takeTurns(ctx context.Context, newJob func() (Job, error)) error {
	for {
		job, err := newJob()
		if err != nil {
			return err
		}
		t := &turn{member: m, job: job, standby: m.Post.get().Standby}
		if err := t.run(ctx); !t.standby || !errors.Is(err, client.ErrFenced) {
			return err
		}
		m.Log.Info("another forwarder has taken over")
		m.succeeds = true
		m.Post.set(func(f *api.Forwarder) { f.Holder, f.Waiting, f.Standby, f.SoleLogin = 0, true, true, false })
	}
}

// review returns what the nodes say, and posts whether enough of them do.
func (m *member) review() (client.Present, company, error) {
	present, err := m.present()
	if !present.Since.IsZero() {
		m.missedSince = time.Time{}
	} else if m.missedSince.IsZero() {
		m.missedSince = time.Now()
	}
	if cutOff := m.missedFor() >= cutOffAfter; cutOff != m.Post.get().CutOff {
		m.Post.set(func(f *api.Forwarder) { f.CutOff = cutOff })
	}
	return present, company{m.Post.get(), present.Others, m.families}, err
}

func (m *member) missedFor() time.Duration {
	if m.missedSince.IsZero() {
		return 0
	}
	return time.Since(m.missedSince)
}

// turn is one wait, and the job that follows it.
type turn struct {
	*member
	job     Job
	scout   *scout
	standby bool // it stands by when it is replaced
}

func (t *turn) run(ctx context.Context) error {
	if t.job.Close != nil {
		defer t.job.Close()
	}
	var background sync.WaitGroup
	defer background.Wait()
	running, end := context.WithCancelCause(ctx)
	defer end(nil)
	t.scout = newScout(t.Source, t.reach)
	background.Go(func() { t.scout.run(running) })
	if t.standby {
		if err := t.standBy(ctx); ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		t.Log.Info("taking over", "consumer", t.Name)
		t.Post.set(func(f *api.Forwarder) { f.Waiting, f.Challenge, f.Relieves = false, 0, 0 })
	}
	t.Post.tenure.begin(time.Now())
	background.Go(func() { end(t.awaitReplacement(running)) })
	err := t.job.Run(running, t.Source)
	if errors.Is(context.Cause(running), client.ErrFenced) && !errors.As(err, new(*DroppedError)) {
		return client.ErrFenced
	}
	return err
}

// reach makes no login that could end another forwarder's.
func (t *turn) reach(ctx context.Context) error {
	present, _ := t.present() // review meets the refusal too
	if c := (company{t.Post.get(), present.Others, t.families}); t.job.Knock != nil && c.self.Waiting && c.hasSoleLogin() {
		return t.job.Knock(ctx)
	}
	return t.job.Reach(ctx)
}

// awaitReplacement also has the scout look for the target when readings stall, or a standby asks.
func (t *turn) awaitReplacement(ctx context.Context) error {
	stall := newStallWatch(t.Counts)
	for ticks := time.Tick(reviewEvery); ctx.Err() == nil; <-ticks {
		askedAt := time.Now()
		present, c, _ := t.review() // the job meets the refusal too
		if t.job.OneAtATime && !t.standby && c.followed() {
			t.standby = true
			return client.ErrFenced
		} else if c.replaced() {
			return client.ErrFenced
		} else if c.relieved() {
			if t.job.HoldsNothing {
				t.Post.vacate()
			}
			return errRelieved
		} else if present.Nodes > 0 {
			t.Post.tenure.renew(askedAt)
		}
		if t.job.SoleLogin != nil && t.job.SoleLogin() != c.self.SoleLogin {
			t.Post.set(func(f *api.Forwarder) { f.SoleLogin = !f.SoleLogin })
		}
		moved, stalled := stall.look(time.Now())
		if moved {
			t.scout.clear()
		}
		if stalled {
			t.scout.ask()
		}
		t.scout.answer(c.challenges())
	}
	return nil
}

// TakesOver reports whether the forwarder is a standby that has yet to open its store. It has begun only because no other was doing its work.
func (s Source) TakesOver() bool { return s.Post.get().GetStandby() && !s.begun }
