package bookmarks

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/internal/shard/record"
)

// meter uses a Shelf as a shard does. Each reading is its own counter.
type meter struct {
	*Shelf
	id        uint64
	own       record.Trace
	delivered map[uint32]bool
}

func newMeter(s *Shelf, id uint64) *meter {
	m := &meter{s, id, make(record.Trace, record.TraceSize(4)), map[uint32]bool{}}
	m.deliver(0, 0)
	return m
}

// deliver returns the counter of the reading that predicts this one.
func (m *meter) deliver(fcnt uint32, clock time.Duration) uint32 {
	m.delivered[fcnt] = true
	r := Reading{Owner: Owner{ID: m.id}, FCnt: fcnt, Payload: le.AppendUint32(nil, fcnt), OpenBelow: fcnt > 0 && !m.delivered[fcnt-1], OpenAbove: !m.delivered[fcnt+1], Clock: clock}
	from := slices.Clone(m.own)
	if r.Backlog = !m.own.Push(fcnt, r.Payload); r.Backlog {
		m.Fill(&r, from, slices.Clone(from))
	} else {
		m.Leave(&r, from)
	}
	return le.Uint32(from.Last())
}

func (m *meter) marked() (counters []uint32) {
	for _, t := range m.Of(m.id, len(m.own)) {
		counters = append(counters, le.Uint32(t.Last()))
	}
	slices.Sort(counters)
	return counters
}

func TestInABacklogEachRunOfOpenCountersHasTheReadingBelowIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newMeter(new(Shelf), 1)
		m.backlogUntil = time.Hour
		for _, fcnt := range rapid.SliceOfDistinct(rapid.Uint32Range(1, 2*mostOfOneSession), rapid.ID).Draw(t, "counters") {
			follows := m.delivered[fcnt-1]
			if from := m.deliver(fcnt, 0); follows && from != fcnt-1 || !m.delivered[from] || from == fcnt {
				t.Fatalf("%d was predicted from %d", fcnt, from)
			}
			all := slices.Sorted(maps.Keys(m.delivered))
			if want := slices.DeleteFunc(all[:len(all)-1], func(c uint32) bool { return m.delivered[c+1] }); !slices.Equal(m.marked(), want) {
				t.Fatalf("the bookmarks are at %v, want %v", m.marked(), want)
			}
		}
	})
}

func TestLossesOnTheAirLeaveNothing(t *testing.T) {
	m := newMeter(new(Shelf), 1)
	for fcnt := uint32(1); fcnt < 100; fcnt += 1 + fcnt%2*2 {
		m.deliver(fcnt, 0)
	}
	if m.racks != nil {
		t.Errorf("there are bookmarks at %v", m.marked())
	}
}

func TestBookmarksEndWithTheirTimeOrTheirMeter(t *testing.T) {
	s := new(Shelf)
	short, long, erased := newMeter(s, 1), newMeter(s, 2), newMeter(s, 3)
	short.deliver(5, 0)
	long.deliver(97, 0)
	erased.deliver(0x0707, 0)
	erased.deliver(0x0909, 0)
	s.Forget(erased.id)
	for row, _ := s.racks[0].next(); row != 0; row, _ = s.racks[0].next() {
		if bytes.Contains(s.racks[0].At(row), []byte{7, 7}) {
			t.Error("an erased meter's reading is still there")
		}
	}
	if s.Expire(time.Hour); len(short.marked()) != 0 || len(long.marked()) != 1 || s.Count() != 1 {
		t.Errorf("after an hour they are at %v and %v", short.marked(), long.marked())
	}
	if s.Expire(longestWait); len(s.racks) > 0 {
		t.Error("their memory was not given back")
	}
}

func TestHolesGiveWayToWhereABacklogHasGot(t *testing.T) {
	s, dropped := new(Shelf), 0
	s.Dropped = func(Bookmark) { dropped++ }
	var meters []*meter
	for id := range uint64(sharedRoom / 2) {
		meters = append(meters, newMeter(s, 1+id))
		meters[id].deliver(97, 0)
	}
	for fcnt := uint32(2); fcnt <= 20; fcnt += 2 {
		for _, m := range meters {
			m.deliver(fcnt, time.Duration(fcnt)*time.Minute)
		}
	}
	lost := slices.DeleteFunc(meters, func(m *meter) bool { return slices.Contains(m.marked(), 20) })
	if s.Count() > sharedRoom || dropped == 0 || len(lost) > sharedRoom/50 {
		t.Errorf("%d are kept, %d were dropped, and %d meters have lost their place", s.Count(), dropped, len(lost))
	}
}
