package kept

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
)

// Keys that come within a frame's time are owed a try, however far behind the leader is. So their due address has a
// stamp in the bits above its flags, and no frame expires whose time was not yet up at the oldest stamp:
//
//	| the hour of the shard's clock, from 1 (23 bits) | how often the stamp has been handed on (4) |
//
// A try may call for more, such as a far search, so the stamp is handed on for as long as the address stays due. That has
// a limit, since a bad block or a stranger's frames can keep an address due for ever.
const (
	handedOn    Due = 1 << 37
	stampHour       = handedOn << 4
	allHandings     = stampHour - handedOn
)

// stamp is 0 if there is none.
func (d Due) stamp() Due { return d &^ (handedOn - 1) }

// OwedFrom stamps an address whose sessions have just changed.
func (d Due) OwedFrom(clock time.Duration) Due { return d | Due(clock/time.Hour+1)*stampHour }

// OweDueTries stamps the addresses that are due for some change, and have no stamp.
func OweDueTries(s *Store, clock time.Duration) {
	for i, d := range s.due {
		if d.stamp() == 0 && d >= InHand {
			s.due[i] = d.OwedFrom(clock)
		}
	}
	s.owed = oldestStamp(s.due)
}

// older returns one of two stamps, of which either may be missing.
func older(a, b Due) Due { return cmp.Or(min(a, b), a, b) }

func oldestStamp(due []Due) (oldest Due) {
	for _, d := range due {
		oldest = older(oldest, d.stamp())
	}
	return oldest
}

// Clock returns the time by which frames age. That is the shard's, unless keys have been
// owed a try for longer than Overtime. It is then no later than when they came.
func (v *View) Clock(clock time.Duration) time.Duration {
	if since := (time.Duration(v.owed/stampHour) - 1) * time.Hour; v.owed != 0 && since < clock-Overtime {
		return since
	}
	return clock
}

// handOn gives the stamps of addresses that were tried to their last places among the rest that may follow from the try,
// and reports whether any had one.
func handOn(tried, rest []Due) (stamped bool) {
	stamps := map[frame.DevAddr]Due{}
	for _, d := range tried {
		if d.stamp() == 0 {
			continue
		}
		if stamped = true; len(rest) > 0 && d&allHandings != allHandings {
			stamps[d.Addr()] = older(stamps[d.Addr()], d.stamp()+handedOn)
		}
	}
	for i, d := range slices.Backward(rest) {
		if len(stamps) == 0 {
			break
		}
		if stamp, ok := stamps[d.Addr()]; ok && d&(InHand|Changed|Advanced) != 0 {
			rest[i] = d - d.stamp() + older(d.stamp(), stamp)
			delete(stamps, d.Addr())
		}
	}
	return stamped
}

// AwaitsRenewal reports whether the address at a position is due because the clock has leapt, or the shard was shut. Only those have a stamp and no flag.
func AwaitsRenewal(v *View, position uint64) bool {
	first, end := v.DuePositions()
	return position >= first && position < end && v.due[position-first].stamp() != 0 && v.DueAt(position) < InHand
}
