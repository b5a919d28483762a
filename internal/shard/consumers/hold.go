package consumers

import "fernmoor.example/reweave/internal/shard/commandpb"

// Hold keeps the readings that follow a loss for the names that it may have taken, as a consumer that
// confirms nothing would. A name that is new meanwhile begins there. The zero Hold keeps nothing.
//
// Its low bits are the first position plus one. The others count the later losses that have renewed it,
// so that nodes time it afresh, and an end that was asked for before such a loss does nothing.
type Hold uint64

const renewal Hold = 1 << 48

// From returns the position of the first reading that is held.
func (h Hold) From() (position uint64, holds bool) { return uint64(h%renewal) - 1, h != 0 }

func (h Hold) startingAt(position uint64) Hold { return h - h%renewal + Hold(position+1) }

// BeginHold is for the position of a fork. What is held already stays so.
func (s *Registry) BeginHold(fork uint64) {
	if from, holds := s.hold.From(); holds {
		s.hold, fork = s.hold+renewal, min(from, fork)
	}
	s.hold = s.hold.startingAt(fork)
}

// Hold returns the one that is in force.
func (s *Registry) Hold() Hold { return s.hold }

// EndHold leaves alone the hold of a later fork. A renewed hold first gives up only what lies before
// the position spared, since the age of an earlier loss's readings is no reason to let go of the last one's.
func (s *Registry) EndHold(h Hold, spared uint64) *commandpb.Result {
	if h == s.hold {
		s.hold = 0
		if from, _ := h.From(); h >= renewal && from < spared {
			s.hold = h.startingAt(spared)
		}
		s.raiseNeeded()
	}
	return &commandpb.Result{}
}

// endHoldIfSent comes before a name is removed. Registered again, it would otherwise get held readings a second time.
func (s *Registry) endHoldIfSent(name string) {
	if from, holds := s.hold.From(); holds && s.consumer(name) != nil && s.consumer(name).sent > from {
		s.EndHold(s.hold, s.consumer(name).sent)
	}
}
