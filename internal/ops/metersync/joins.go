package metersync

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// inquiry says what has happened to a device since an event had the server asked about it.
type inquiry int

const (
	undisturbed inquiry = iota
	followed            // by another event, which the answer may not cover
	overtaken           // by a round, which may have put a newer answer
)

// inquiries has the devices whose answers are yet to be put. Each has one at a time, so a slow one holds up no other.
type inquiries struct {
	mu   sync.Mutex
	open map[Device]inquiry
}

// begin reports false if the device has an inquiry already.
func (q *inquiries) begin(device Device) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	state, open := q.open[device]
	if open {
		state = max(state, followed)
	}
	q.open[device] = state
	return !open
}

func (q *inquiries) overtake(device Device) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if _, open := q.open[device]; open {
		q.open[device] = overtaken
	}
}

func (q *inquiries) end(device Device) inquiry {
	q.mu.Lock()
	defer q.mu.Unlock()
	defer delete(q.open, device)
	return q.open[device]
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
	all, ctx := errgroup.WithContext(ctx)
	answered := make(chan answer, mostAtOnce/10)
	for range lookups {
		all.Go(func() error { return s.askAboutJoins(ctx, answered) })
	}
	all.Go(func() (err error) {
		for err == nil {
			select {
			case <-ctx.Done():
				err = ctx.Err()
			case first := <-answered:
				answers := []answer{first}
				for range len(answered) {
					answers = append(answers, <-answered)
				}
				err = s.storeJoins(ctx, answers)
			}
		}
		return err
	})
	return all.Wait()
}

func (s *Syncer) askAboutJoins(ctx context.Context, answered chan<- answer) error {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case device := <-s.events:
			if s.inquiries.begin(device) {
				select {
				case <-ctx.Done():
				case answered <- s.askAbout(ctx, device, byEvent):
				}
			}
		}
	}
	return ctx.Err()
}

func (s *Syncer) storeJoins(ctx context.Context, answers []answer) error {
	s.putting.Lock()
	defer s.putting.Unlock()
	answers = slices.DeleteFunc(answers, func(a answer) bool {
		state := s.inquiries.end(a.device)
		if state != undisturbed {
			s.noteEvent(a.device)
		}
		return state == overtaken
	})
	err := s.store(ctx, answers, byEvent, new(tally))
	for _, a := range answers {
		switch {
		case a.outcome != failed && s.joined != nil:
			s.joined[a.device] = a.outcome
		case a.outcome == failed && !errors.Is(a.err, ErrRefused):
			s.oweRound()
		}
	}
	return err
}
