package metersync

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// An errand has so many lookups in flight. One that takes slowAfter makes way for the next, while under mostSlow have done so.
	lookups   = 32
	slowAfter = 2 * time.Second
	mostSlow  = 1024
	// mostUnstored bounds the memory that an outage of the cluster takes.
	mostUnstored = 500_000
)

// errand is one reason to ask about devices: their events, a round, or an operator's confirmation.
type errand struct {
	by cause
	// settled, if set, is told what has become of each device.
	settled func(answer)
	found   tally
	// disabled is set if a round has ended, and these are asked about again.
	disabled *disabledDevices

	quick, slow *semaphore.Weighted // lookups
	unsettled   *semaphore.Weighted // devices, from their first lookup until their last answer is stored
	count       atomic.Int64        // of those
}

func newErrand(by cause, settled func(answer)) *errand {
	return &errand{by: by, settled: settled,
		quick: semaphore.NewWeighted(lookups), slow: semaphore.NewWeighted(mostSlow), unsettled: semaphore.NewWeighted(mostUnstored)}
}

// admit comes before the first lookup of some devices.
func (e *errand) admit(ctx context.Context, devices int) error {
	err := e.unsettled.Acquire(ctx, int64(devices))
	if err == nil {
		e.count.Add(int64(devices))
	}
	return err
}

func (e *errand) settle(a answer) {
	if e.settled != nil {
		e.settled(a)
	}
	e.count.Add(-1)
	e.unsettled.Release(1)
}

// finish returns once every device is settled. None may be admitted afterwards.
func (e *errand) finish(ctx context.Context) error { return e.unsettled.Acquire(ctx, mostUnstored) }

// refusal has the stamps of the removals that came before a second question, by meter. Its answer may undo those, and no later one.
type refusal struct{ lastErasures map[uint64]uint64 }

// lookup is a place among an errand's questions to the server.
type lookup struct {
	*errand
	// returning is set if the cluster has refused the device's last answer, since its meter has been removed.
	returning *refusal
	// passed is called once, when nothing should wait for this lookup any longer.
	passed func()

	mu    sync.Mutex
	holds *semaphore.Weighted // quick, slow, or nil once it has ended
}

func (e *errand) beginLookup(ctx context.Context, returning *refusal, passed func()) (*lookup, error) {
	return &lookup{errand: e, returning: returning, passed: passed, holds: e.quick}, e.quick.Acquire(ctx, 1)
}

func (l *lookup) makeWay() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.holds == l.quick && l.slow.TryAcquire(1) {
		l.holds = l.slow
		l.quick.Release(1)
		l.passed()
	}
}

func (l *lookup) end() (wasSlow bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if wasSlow = l.holds == l.slow; !wasSlow {
		l.passed()
	}
	l.holds.Release(1)
	l.holds = nil
	return wasSlow
}

// inquire has the backlog hold an answer about a device, and ends the lookup.
func (s *Syncer) inquire(ctx context.Context, l *lookup, device Device) (wasSlow bool) {
	for q := s.backlog.begin(device); !s.backlog.hold(q, s.askAbout(ctx, l, device)); q = s.backlog.begin(device) {
		device.Listed = nil // which may be out of date too
	}
	return l.end()
}

// askTogether queues the answers about some admitted devices side by side. It does not wait for the slow ones, which follow singly.
func (s *Syncer) askTogether(ctx context.Context, e *errand, devices []Device, returning *refusal) {
	var quick sync.WaitGroup
	for _, device := range devices {
		l, err := e.beginLookup(ctx, returning, quick.Done)
		if err != nil {
			return
		}
		quick.Add(1)
		s.asking.Go(func() {
			if s.inquire(ctx, l, device) {
				s.backlog.release(device)
			}
		})
	}
	quick.Wait()
	s.backlog.release(devices...)
}
