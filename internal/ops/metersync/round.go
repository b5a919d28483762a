package metersync

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"
)

// goRound makes a round whenever one is owed, and at the set interval.
func (s *Syncer) goRound(ctx context.Context) error {
	var due <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.owed:
		case <-due:
		}
		due = time.After(s.Every)
		if _, err := s.round(ctx); err != nil {
			return err
		}
	}
}

// round asks about every device. It begins where the last one was interrupted, and
// goes all the way round to there, since any device may have joined in between.
func (s *Syncer) round(ctx context.Context) (*tally, error) {
	disabled := newDisabledDevices()
	from, began, e := s.Bookmark.at, time.Now(), newErrand(byRound, disabled.note)
	first := slices.Index(s.Applications, from.Application)
	if first < 0 {
		first, from = 0, position{s.Applications[0], 0}
	}
	var done func(sessions int) error
	if err := s.insist(ctx, clusterPart, s.clusterMayYetAccept, func() (err error) {
		done, err = s.BeginRound(ctx)
		return err
	}); err != nil {
		return nil, err
	}
	s.Log.Info("going round the server's devices", "application", from.Application, "offset", from.Offset)
	firstPage, err := s.walk(ctx, from, trail{}, e)
	for i := 1; i < len(s.Applications) && err == nil; i++ {
		_, err = s.walk(ctx, position{s.Applications[(first+i)%len(s.Applications)], 0}, trail{}, e)
	}
	if err == nil && from.Offset > 0 { // not up to that offset, since new devices push others past it
		_, err = s.walk(ctx, position{from.Application, 0}, firstPage, e)
	}
	if err == nil {
		err = e.finish(ctx)
	}
	if err == nil && e.found.applicationsLeftOut == 0 {
		err = s.storeDisabled(ctx, disabled)
	}
	if err != nil {
		return nil, err
	}
	s.mark(position{})
	if err := done(e.found.sessions); err != nil {
		s.Log.Error("the round must be repeated", "error", err)
	}
	s.finished(&e.found, time.Since(began))
	return &e.found, nil
}

// walk stores an application's devices from a position, up to the first that is in until. It returns those of its first page.
func (s *Syncer) walk(ctx context.Context, at position, until trail, e *errand) (firstPage trail, _ error) {
	var handled trail
	for end := -1; end < 0; {
		page, err := s.listAfter(ctx, &at, &handled)
		if errors.Is(err, ErrRefused) { // the other applications go on
			s.Log.Error("an application was left out of this round", "error", err)
			e.found.applicationsLeftOut++
			return firstPage, nil
		}
		if err != nil || len(page) == 0 {
			return firstPage, err
		}
		if len(firstPage.order) == 0 {
			firstPage.add(page)
		}
		if end = slices.IndexFunc(page, until.has); end >= 0 {
			page = page[:end]
		}
		at.Offset += len(page)
		for devices := range s.inTurns(slices.DeleteFunc(page, handled.has)) {
			if err := s.visit(ctx, e, devices); err != nil {
				return firstPage, err
			}
			handled.add(devices)
		}
	}
	return firstPage, nil
}

// listAfter returns a page before which every device has been handled. When devices are
// deleted, later ones move to lower offsets. So it steps back until it meets the trail.
func (s *Syncer) listAfter(ctx context.Context, at *position, handled *trail) ([]Device, error) {
	for ; ; at.Offset = max(0, at.Offset-stepBack) {
		s.mark(*at)
		page, err := s.list(ctx, *at)
		if err != nil || at.Offset == 0 || len(handled.order) == 0 {
			return page, err
		}
		// This is a second request, since the pages of The Things Stack cannot overlap. It must be the later one.
		before, err := s.list(ctx, position{at.Application, at.Offset - 1})
		if err != nil || len(before) > 0 && handled.has(before[0]) {
			return page, err
		}
	}
}

const stepBack, trailLength = 500, 20_000 // devices

// trail has the devices that a walk handled last.
type trail struct {
	order []string
	ids   map[string]bool
}

func (t *trail) has(d Device) bool { return t.ids[d.ID] }

func (t *trail) add(devices []Device) {
	if t.ids == nil {
		t.ids = map[string]bool{}
	}
	for _, d := range devices {
		t.order, t.ids[d.ID] = append(t.order, d.ID), true
	}
	for ; len(t.order) > trailLength; t.order = t.order[1:] {
		delete(t.ids, t.order[0])
	}
}

// inTurns cuts a page into parts that take about a second each.
func (s *Syncer) inTurns(page []Device) iter.Seq[[]Device] {
	return func(yield func([]Device) bool) {
		for len(page) > 0 {
			n := min(len(page), mostAtOnce, s.pace.perSecond())
			if !yield(page[:n]) {
				return
			}
			page = page[n:]
		}
	}
}

func (s *Syncer) mark(at position) {
	if err := s.Bookmark.move(at); err != nil {
		s.warn("a restart would lose this round's place", "error", err)
	}
}

func (s *Syncer) list(ctx context.Context, at position) (page []Device, err error) {
	err = s.call(ctx, byRound, question{at.Application, true}, func(err error, _ int) bool { return !errors.Is(err, ErrRefused) }, func() (err error) {
		page, err = s.Server.List(ctx, at.Application, at.Offset)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("listing application %q: %w", at.Application, err)
	}
	return page, nil
}

// visit asks about some devices, and returns once all but the slow and the returning ones are stored.
func (s *Syncer) visit(ctx context.Context, e *errand, devices []Device) error {
	if err := e.admit(ctx, len(devices)); err != nil {
		return err
	}
	s.askTogether(ctx, e, devices, nil)
	return s.backlog.awaitStored(ctx)
}
