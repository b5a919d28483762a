package shard

import (
	"math"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/admit"
	"fernmoor.example/reweave/internal/core/verify"
)

// farSearch looks for the counter of one station's kept frames at one address,
// which no Window had. It goes on where it stopped. Stations take turns, and so
// do each one's searches, so a hopeless one holds up no other.
type farSearch struct {
	addr     frame.DevAddr
	station  uint64
	frames   []farFrame // none once it is over
	turns    int
	position uint64 // its address is not due before it
	ofRetry  bool
	hasNew   bool // some frame joined it as it arrived
}

type farFrame struct {
	verify.FarSearch
	report Report
}

type farSearches struct {
	byAddr    map[frame.DevAddr][]*farSearch
	byStation map[uint64]*stationSearches
	turns     []uint64 // the stations that have any
	// Counts of frames: all, and those of searches that a Retry began.
	count, ofRetries int
}

type stationSearches struct {
	queue []*farSearch
	count int
}

const (
	mostFarFrames = 1 << 16
	// mostInASearch frames are enough, since the one that is found settles all of its meter's.
	mostInASearch = 16
	// A search's turn is so many trials. It goes on to another frame after a few.
	searchTurn, turnsAFrame = 256, 4
)

func (l *Leader) searchFar(addr frame.DevAddr, r Report, ofRetry bool) {
	s, station := &l.keeper.searches, r.Station()
	if s.byAddr == nil {
		s.byAddr, s.byStation = map[frame.DevAddr][]*farSearch{}, map[uint64]*stationSearches{}
	}
	own := s.byStation[station]
	if own == nil {
		own = &stationSearches{}
		s.byStation[station], s.turns = own, append(s.turns, station)
	}
	if room := (admit.Quota[int]{Limit: mostFarFrames, Used: s.count}); !room.Allows(own.count) {
		l.postpone(addr)
		return
	}
	at := slices.IndexFunc(s.byAddr[addr], func(other *farSearch) bool { return other.station == station })
	if at < 0 {
		fresh := &farSearch{addr: addr, station: station, position: l.state.kept.dueEnd(), ofRetry: ofRetry}
		at, s.byAddr[addr], own.queue = len(s.byAddr[addr]), append(s.byAddr[addr], fresh), append(own.queue, fresh)
	}
	if one := s.byAddr[addr][at]; len(one.frames) < mostInASearch {
		one.frames = append(one.frames, farFrame{report: slices.Clone(r)})
		one.hasNew = one.hasNew || !ofRetry
		s.recount(one, 1)
	}
}

func (s *farSearches) recount(one *farSearch, by int) {
	s.count += by
	s.byStation[one.station].count += by
	if one.ofRetry {
		s.ofRetries += by
	}
}

// cancel ends the searches at an address.
func (s *farSearches) cancel(addr frame.DevAddr) {
	for _, one := range s.byAddr[addr] {
		s.recount(one, -len(one.frames))
		one.frames = nil
	}
	delete(s.byAddr, addr)
}

func (s *farSearches) from() uint64 {
	first := uint64(math.MaxUint64)
	for _, all := range s.byAddr {
		first = min(first, all[0].position)
	}
	return first
}

// stepSearches returns how much of the work it has used. A trial counts twice,
// so that searches without end take less than a backlog may.
func (l *Leader) stepSearches(work int) (used int) {
	s := &l.keeper.searches
	for used < work && len(s.turns) > 0 {
		station := pop(&s.turns)
		own := s.byStation[station]
		if len(own.queue) == 0 {
			delete(s.byStation, station)
			continue
		}
		one := pop(&own.queue)
		if len(one.frames) > 0 {
			used += 2 * l.stepSearch(one)
		}
		if len(one.frames) > 0 {
			own.queue = append(own.queue, one)
		}
		s.turns = append(s.turns, station)
	}
	return used
}

func (l *Leader) stepSearch(one *farSearch) (trials int) {
	k, at := &l.keeper, one.turns/turnsAFrame%len(one.frames)
	one.turns++
	f := &one.frames[at]
	layout := f.report.Layout(l.state.format)
	meters := l.metersAt(layout, one.addr, anyMeter)
	for i := range meters {
		meters[i].Gaps = owedGaps{openGaps{l.state}}
	}
	result := f.Step(layout, f.report.Frame(), meters, searchTurn)
	switch {
	case result.OK: // the Retry begins the searches again, if they are still needed
		k.leads[one.addr] = append(k.leads[one.addr], verify.Match{Meter: meters[result.Meter].ID, FCnt: result.FCnt})
		k.led.Add(f.report.Frame(), 0, 0)
		k.searches.cancel(one.addr)
		l.markDue(dueAddr(one.addr) | dueChanged)
	case !result.Starved:
		one.frames = slices.Delete(one.frames, at, at+1)
		k.searches.recount(one, -1)
		left := slices.DeleteFunc(k.searches.byAddr[one.addr], func(s *farSearch) bool { return len(s.frames) == 0 })
		k.searches.byAddr[one.addr] = left
		if len(left) == 0 {
			delete(k.searches.byAddr, one.addr)
			delete(k.leads, one.addr)
		}
	}
	return result.Failed + 1
}
