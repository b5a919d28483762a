package metersync

import (
	"context"
	"errors"
	"sync"
)

// followed has the devices about which events have the server asked now. Each has one question at a time,
// so that a slow one takes up one lookup. Its value says that another event has come, which the answer may not cover.
type followed struct {
	mu    sync.Mutex
	again map[deviceName]bool
}

// begin reports false if the device is being asked about already.
func (f *followed) begin(device Device) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	_, open := f.again[nameOf(device)]
	f.again[nameOf(device)] = open
	return !open
}

func (f *followed) end(device Device) (again bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	defer delete(f.again, nameOf(device))
	return f.again[nameOf(device)]
}

// noteEvent leaves a device to a round if too many are waiting.
func (s *Syncer) noteEvent(device Device) {
	select {
	case s.events <- device:
	default:
		s.oweRound()
	}
}

func (s *Syncer) followJoins(ctx context.Context) error {
	open := followed{again: map[deviceName]bool{}}
	for {
		var device Device
		select {
		case <-ctx.Done():
			return ctx.Err()
		case device = <-s.events:
		}
		if !open.begin(device) {
			continue
		}
		if err := s.joins.admit(ctx, 1); err != nil {
			return err
		}
		l, err := s.joins.beginLookup(ctx, nil, func() {})
		if err != nil {
			return err
		}
		s.asking.Go(func() {
			s.inquire(ctx, l, device)
			if s.backlog.release(device); open.end(device) {
				s.noteEvent(device)
			}
		})
	}
}

func (s *Syncer) settleJoin(a answer) {
	if a.outcome == failed && !errors.Is(a.err, ErrRefused) {
		s.oweRound()
	}
}
