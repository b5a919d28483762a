// Package metersync keeps the registry in step with a network server.
//
// It follows the server's events, and goes round all its devices to mend what
// those missed. An event only says whom to ask about, so a late or repeated one is
// harmless. Memory holds a page of devices and a queue of events, whatever the fleet.
//
// Of two sessions that the registry has not seen, the one put last becomes current.
// So an older answer from the server must never be put after a newer one. Only
// putting takes the lock, so that a slow answer holds up no join:
//
//  1. Joins ask about a device once at a time. If a round puts it meanwhile, they ask again.
//  2. A round leaves out the devices that joins have put while it was asking.
package metersync

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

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
	lookups    = 32 // in flight, for joins and for the round
)

// Syncer runs once.
type Syncer struct {
	Config
	*monitor
	pace   *pacer
	events chan Device
	owed   chan struct{} // has a value if a round is due now

	witnesses witnesses
	inquiries inquiries
	following bool // it was started by Run

	putting sync.Mutex
	joined  map[Device]outcome // since the round began to ask; nil if it is not asking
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
	s.inquiries.open = map[Device]inquiry{}
	s.monitor = newMonitor(c.Log, func() int { return len(s.events) })
	return s
}

// Run follows the server until ctx ends. It waits out any outage, and fails only
// if the cluster refuses it, or if the server refuses it from the start.
func (s *Syncer) Run(ctx context.Context) error {
	s.following = true
	if err := s.checkApplications(ctx); err != nil {
		return err
	}
	all, ctx := errgroup.WithContext(ctx)
	all.Go(func() error { return s.watch(ctx) })
	all.Go(func() error { return s.followJoins(ctx) })
	all.Go(func() error { return s.goRound(ctx) })
	return all.Wait()
}

// Once makes one round, and fails if it left out a device that it should have stored.
func (s *Syncer) Once(ctx context.Context) error {
	if err := s.checkApplications(ctx); err != nil {
		return err
	}
	found, err := s.round(ctx)
	if err == nil && found.faults() > 0 {
		return errors.New("some devices were left out: see the log")
	}
	return err
}

// ConfirmKeys stores some devices as the server has them now, even if only one of their keys has changed.
func (s *Syncer) ConfirmKeys(ctx context.Context, devices []Device) error {
	answers := s.ask(ctx, devices, byOperator)
	if err := s.store(ctx, answers, byOperator, new(tally)); err != nil {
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
