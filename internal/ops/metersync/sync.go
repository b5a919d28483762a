// Package metersync keeps the registry in step with a network server.
//
// It follows the server's events, and goes round all its devices to mend what
// those missed. An event only says whom to ask about, so a late or repeated one is
// harmless. Each answer goes through one backlog, which keeps their order, to one goroutine that stores them.
// Memory holds a page of devices, and bounded queues of events and answers, whatever the fleet.
package metersync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/ops/meterlist"
)

// Registry is the cluster's, as package client has it.
type Registry interface {
	PutMeters(ctx context.Context, meters ...*api.Meter) (*api.PutMetersResponse, error)
	DisableDevices(ctx context.Context, euis []uint64, sessions map[uint64][]*api.Meter) (int, error)
}

// Config says what to keep in step.
type Config struct {
	Server       Server
	Applications []string
	Registry     Registry
	Defaults     meterlist.Defaults
	Bookmark     *Bookmark
	// APIKey is the server's. It seals the joins that are saved beside the Bookmark.
	APIKey string
	// Rate is how many devices a second a round asks about, at most.
	Rate int
	// Every is the time from the start of one round to the next, if no event may have been missed.
	Every time.Duration
	Log   *slog.Logger
	// Expired, if set, reports whether the credential for the registry has expired.
	Expired func() bool
	// BeginRound, if set, is called before each round, and its result afterwards, with the number of sessions that were put.
	BeginRound func(context.Context) (done func(sessions int) error, _ error)
}

const (
	mostWaiting = 100_000 // events
	// mostAtOnce devices, of up to three sessions each, fit one call to the registry.
	mostAtOnce = 5_000
)

// Syncer runs once.
type Syncer struct {
	Config
	*monitor
	pace   *pacer
	events chan Device
	owed   chan struct{} // has a value if a round is due now

	witnesses witnesses
	following bool // it was started by Run

	joins   *errand
	backlog *backlog
	asking  sync.WaitGroup
}

// New returns a Syncer.
func New(c Config) *Syncer {
	c.Applications = slices.Compact(slices.Sorted(slices.Values(c.Applications)))
	if c.Defaults.Rules == nil { // a meter's model is its type even so
		c.Defaults.Rules = meterlist.Rules{}
	}
	if c.BeginRound == nil {
		c.BeginRound = func(context.Context) (func(int) error, error) { return func(int) error { return nil }, nil }
	}
	s := &Syncer{Config: c, pace: newPacer(c.Rate), events: make(chan Device, mostWaiting), owed: make(chan struct{}, 1)}
	s.joins, s.backlog = newErrand(byEvent, s.settleJoin), newBacklog()
	s.monitor = newMonitor(c.Log, func() int { return len(s.events) }, s.joins.count.Load)
	return s
}

// Run follows the server until ctx ends. It waits out any outage, and fails only
// if the cluster refuses it, or if the server refuses it from the start.
func (s *Syncer) Run(ctx context.Context) error {
	s.following = true
	if err := s.checkApplications(ctx); err != nil {
		return err
	}
	u, err := s.resumeJoins(ctx)
	if err != nil {
		return err
	}
	s.backlog.unstored = u
	failed := func(err error) { s.warn("a restart would lose the joins that wait for the cluster", "error", err) }
	err = s.whileStoring(ctx, s.watch, s.followJoins, s.goRound, func(ctx context.Context) error { return u.keep(ctx, failed) })
	if err := u.save(time.Now()); err != nil {
		failed(err)
	}
	if left := s.joins.count.Load(); left > 0 {
		s.Log.Warn("some joins are not stored: the next start mends that, if it has the same state file and API key", "joins", left)
	}
	return err
}

// whileStoring runs some tasks, and stores the answers that they get, until the first of them returns.
func (s *Syncer) whileStoring(ctx context.Context, tasks ...func(context.Context) error) error {
	defer s.asking.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var all sync.WaitGroup
	ended := make(chan error, len(tasks)+1)
	for _, task := range append(tasks, s.storeAnswers) {
		all.Go(func() {
			ended <- task(ctx)
			stop()
		})
	}
	all.Wait()
	return <-ended
}

// Once makes one round, and fails if it left out a device that it should have stored.
func (s *Syncer) Once(ctx context.Context) error {
	if err := s.checkApplications(ctx); err != nil {
		return err
	}
	// They must not come after the round's sessions. The file stays as it is, since it may be that of a sync which is running.
	if _, err := s.resumeJoins(ctx); err != nil {
		return err
	}
	return s.whileStoring(ctx, func(ctx context.Context) error {
		found, err := s.round(ctx)
		if err == nil && found.faults() > 0 {
			return errors.New("some devices were left out: see the log")
		}
		return err
	})
}

// ConfirmKeys stores some devices as the server has them now, even if only one of their keys has changed.
func (s *Syncer) ConfirmKeys(ctx context.Context, devices []Device) error {
	var answers []answer
	e := newErrand(byOperator, func(a answer) { answers = append(answers, a) })
	if err := s.whileStoring(ctx, func(ctx context.Context) error {
		return cmp.Or(s.visit(ctx, e, devices), e.finish(ctx))
	}); err != nil {
		return err
	}
	for _, a := range answers {
		if len(a.sessions) == 0 || a.outcome.isFault() {
			return fmt.Errorf("the keys of %s were not stored: it is counted as %s", a.device, outcomeNames[a.outcome])
		}
		s.Log.Info("the keys are confirmed", "application", a.device.Application, "device", a.device.ID)
	}
	return nil
}

func (s *Syncer) checkApplications(ctx context.Context) error {
	for _, application := range s.Applications {
		if _, err := s.list(ctx, position{application, 0}); err != nil {
			return err
		}
	}
	return nil
}

func (s *Syncer) oweRound() {
	select {
	case s.owed <- struct{}{}:
	default:
	}
}

// watch listens for events. A round follows each gap in them.
func (s *Syncer) watch(ctx context.Context) error {
	for tries, failures := 0, 0; ; tries++ {
		began, listened := time.Now(), false
		watching, stop := context.WithCancel(ctx)
		err := s.Server.Watch(watching, s.Applications, func(leftOut error) {
			if listened = true; leftOut != nil {
				time.AfterFunc(s.Every, stop) // to ask for them again, when a round is due anyway
			}
			s.report(eventsPart, leftOut)
			s.oweRound()
		}, s.noteEvent)
		if stop(); ctx.Err() != nil {
			return ctx.Err()
		}
		s.report(eventsPart, err)
		if tries == 0 && !listened { // the fleet need not wait for the events
			s.oweRound()
		}
		if time.Since(began) > time.Minute {
			failures = 0
		}
		sleep(ctx, backOff(failures))
		failures++
	}
}

// backOff is a wait that grows with each failure, up to 5 s.
func backOff(failures int) time.Duration {
	wait := min(100*time.Millisecond<<min(failures, 6), 5*time.Second)
	return wait/2 + rand.N(wait/2)
}

// insist repeats a call to a part of the system for as long as its errors may pass.
func (s *Syncer) insist(ctx context.Context, of part, mayPass func(err error, failures int) bool, call func() error) error {
	for failures := 0; ; failures++ {
		err := call()
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case err == nil || !mayPass(err, failures):
			s.report(of, nil)
			return err
		}
		s.report(of, err)
		sleep(ctx, backOff(failures))
	}
}
