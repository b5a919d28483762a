package erased

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
)

// A frame shows only its address and network key, so it may be from any meter that has had those. At a
// handover they pass from an ended session to another meter's. What comes after that is not the former meter's, and its erasure spares it.

// HandedOver returns the list after a handover, at which the kept frames that wait lie from floor and before end.
func (l *List) HandedOver(clock time.Duration, floor, end uint64) *List {
	now := point{end, clock}
	if n := len(l.handovers); n > 0 && l.handovers[n-1] == now {
		return l
	}
	oldest := l.oldestOrigin(floor)
	spent := sort.Search(len(l.handovers), func(i int) bool {
		return l.handovers[i].reaches(oldest) || l.handovers[i].at >= clock-timing.CopiesLast
	})
	next := l.sharing()
	next.handovers = append(slices.Clip(l.handovers[max(spent, len(l.handovers)+1-Most):]), now)
	return next
}

// Relisting returns a list that has the handover at some time, for a frame from before it that is kept only now.
// It was dropped since no frame that waits precedes it, so the least end that keeps the points in order serves for its own.
func (l *List) Relisting(handover time.Duration) *List {
	place, listed := slices.BinarySearchFunc(l.handovers, handover, func(m point, at time.Duration) int { return cmp.Compare(m.at, at) })
	if listed || len(l.handovers) >= Most {
		return l
	}
	again := point{at: handover}
	if place > 0 {
		again.kept = l.handovers[place-1].kept
	}
	if later := l.first(func(e *erasure) bool { return e.at >= handover }); later > 0 {
		again.kept = max(again.kept, l.erasures[later-1].Kept)
	}
	next := l.sharing()
	next.handovers = slices.Insert(slices.Clip(l.handovers), place, again)
	return next
}

// KeptBefore reports whether a kept frame came before the handover at some time.
func (l *List) KeptBefore(handover time.Duration, offset uint64) bool {
	after := sort.Search(len(l.handovers), func(i int) bool { return l.handovers[i].at > handover })
	return after > 0 && l.handovers[after-1].reaches(l.origin(offset))
}

// AnySince reports whether there has been an erasure or a handover at or after some time.
func (l *List) AnySince(clock time.Duration) bool {
	erasures, handovers := len(l.erasures), len(l.handovers)
	return erasures > 0 && l.erasures[erasures-1].at >= clock || handovers > 0 && l.handovers[handovers-1].at >= clock
}
