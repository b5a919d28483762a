package shard

import (
	"math"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/verify"
)

// farSearch looks for the counter of a kept frame that no Window had. Each goes on
// where it stopped, and stations take turns, so a hopeless one holds up no other.
type farSearch struct {
	verify.FarSearch
	addr     frame.DevAddr
	report   Report
	position uint64 // its address is not due before it
	over     bool
}

type farSearches struct {
	byAddr    map[frame.DevAddr][]*farSearch
	byStation map[uint64][]*farSearch
	turns     []uint64 // the stations that have any
	count     int
}

const (
	mostSearches = 1 << 14
	// mostAlike searches may run for one address and station. One that succeeds settles all of its meter's frames.
	mostAlike  = 4
	searchTurn = 256 // trials
)

func (l *Leader) searchFar(addr frame.DevAddr, r Report) {
	s, station := &l.keeper.searches, r.Station()
	if len(s.byStation[station]) >= mostSearches-s.count {
		l.postpone(addr)
		return
	}
	if s.byAddr == nil {
		s.byAddr, s.byStation = map[frame.DevAddr][]*farSearch{}, map[uint64][]*farSearch{}
	}
	alike := 0
	for _, other := range s.byAddr[addr] {
		if other.report.Station() == station {
			alike++
		}
	}
	if alike >= mostAlike {
		return
	}
	if len(s.byStation[station]) == 0 {
		s.turns = append(s.turns, station)
	}
	one := &farSearch{addr: addr, report: slices.Clone(r), position: l.state.kept.dueEnd()}
	s.byAddr[addr], s.byStation[station] = append(s.byAddr[addr], one), append(s.byStation[station], one)
	s.count++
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
		queue := s.byStation[station]
		one := pop(&queue)
		if !one.over {
			used += 2 * l.stepSearch(one)
		}
		if one.over {
			s.count--
		} else {
			queue = append(queue, one)
		}
		if len(queue) == 0 {
			delete(s.byStation, station)
		} else {
			s.byStation[station], s.turns = queue, append(s.turns, station)
		}
	}
	return used
}

func (l *Leader) stepSearch(one *farSearch) (trials int) {
	k, layout := &l.keeper, one.report.Layout(l.state.format)
	meters := l.metersAt(layout, one.addr, anyMeter)
	result := one.Step(layout, one.report.Frame(), meters, searchTurn)
	if result.Starved {
		return result.Failed + 1
	}
	one.over = true
	if result.OK { // the Retry begins the other searches again, if they are still needed
		k.leads[one.addr] = append(k.leads[one.addr], verify.Match{Meter: meters[result.Meter].ID, FCnt: result.FCnt})
		l.markDue(dueAddr(one.addr))
		for _, other := range k.searches.byAddr[one.addr] {
			other.over = true
		}
	}
	left := slices.DeleteFunc(k.searches.byAddr[one.addr], func(s *farSearch) bool { return s.over })
	k.searches.byAddr[one.addr] = left
	if len(left) == 0 {
		delete(k.searches.byAddr, one.addr)
		if !result.OK {
			delete(k.leads, one.addr)
		}
	}
	return result.Failed + 1
}
