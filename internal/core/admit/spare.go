package admit

import (
	"sync"
	"time"

	"fernmoor.example/reweave/internal/core/timing"
)

// Work that can wait draws on one budget of time, which follows how long live work waits for a core. The cores' use is no
// guide, since a node at half of its capacity uses most of them. The budget halves in each spareHalves while that
// wait is over usualWait, from what was really used, and otherwise grows by all the cores in spareReturns.
const (
	// usualWait leaves the node far from the wait at which it would give up its stations and leaders.
	usualWait                 = timing.Late / 4
	spareHalves, spareReturns = 200 * time.Millisecond, 10 * time.Second
	// Nothing starves, since it always has leastSpare of the cores. Work is timed by the clock, with its
	// waits for a core or the disk, so at mostSpare it is not held up at all.
	leastSpare, mostSpare = 0.05, 4.0
)

// Spare is that budget. It serves those who book in their order. The zero value is that of a calm node. It is safe for concurrent use.
type Spare struct {
	mu             sync.Mutex
	at             time.Duration
	withheld       float64 // of mostSpare
	used           float64 // of the cores, lately
	booked, earned Ticket  // ever
	bookedThen     Ticket  // at the last update
}

// Ticket is a place in the line for spare time. The zero value is due.
type Ticket time.Duration

// Book pays for work that has been done. Its worker should do no more until the ticket is Due.
func (s *Spare) Book(worked time.Duration) Ticket {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.booked += Ticket(worked)
	return s.booked
}

// Due reports whether all work up to a ticket's has been paid for.
func (s *Spare) Due(t Ticket) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return t <= s.earned
}

// update takes the longest wait of live work, and returns the share of the cores that has been granted since the last call.
func (s *Spare) update(now, wait time.Duration, cores int) float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	elapsed, share := min(now-s.at, spareHalves), mostSpare-s.withheld
	if elapsed <= 0 {
		return share
	}
	step, all := elapsed.Seconds()/spareHalves.Seconds(), elapsed.Seconds()*float64(max(cores, 1))
	s.used += (time.Duration(s.booked-s.bookedThen).Seconds()/all - s.used) * step
	if wait > usualWait {
		share = max(min(share, s.used)*(1-step/2), leastSpare)
	} else {
		share = min(share+elapsed.Seconds()/spareReturns.Seconds(), mostSpare)
	}
	// What is not used is saved for as long as a pulse can last, so that those who work between two updates need not stop.
	saved := Ticket(share * float64(max(cores, 1)) * float64(longestPulse))
	s.earned = min(s.earned+Ticket(share*all*float64(time.Second)), s.booked+saved)
	s.at, s.bookedThen, s.withheld = now, s.booked, mostSpare-share
	return share
}
