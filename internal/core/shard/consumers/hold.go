package consumers

import "fernmoor.example/reweave/internal/control"

// Hold keeps the readings that follow a loss for the names that it may have taken, as a consumer that
// confirms nothing would. A name that is new meanwhile begins there. The zero Hold keeps nothing.
type Hold uint64

// From returns the position of the first reading that is held.
func (h Hold) From() (position uint64, holds bool) { return uint64(h) - 1, h != 0 }

func holdFrom(position uint64) Hold { return Hold(position + 1) }

// BeginHold is for the position of a fork, from the fourth level on.
func (s *Registry) BeginHold(fork uint64) { s.hold = holdFrom(fork) }

// Hold returns the one that is in force.
func (s *Registry) Hold() Hold { return s.hold }

// EndHold leaves alone the hold of a later fork.
func (s *Registry) EndHold(h Hold) *control.Result {
	if h == s.hold {
		s.hold = 0
		s.raiseNeeded()
	}
	return &control.Result{}
}

// endHoldIfSent comes before a name is removed. Registered again, it would otherwise get held readings a second time.
func (s *Registry) endHoldIfSent(name string) {
	if from, holds := s.hold.From(); holds && s.consumer(name) != nil && s.consumer(name).sent > from {
		s.EndHold(s.hold)
	}
}
