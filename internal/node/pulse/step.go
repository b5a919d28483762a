package pulse

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"
)

// stepEvery is how long samples of another node's time are gathered before they count.
const stepEvery = time.Second

const stampBytes = 8

// step keeps the cluster's time, by which pulses begin: the wall clock, shifted
// to agree with the living node of the lowest id. Wall clocks alone are not
// enough, since a few milliseconds between them are much of a period.
type step struct {
	shift atomic.Int64 // a time.Duration

	mu     sync.Mutex
	sample sample
}

// sample has the least delayed of one node's messages, and its least round trip.
type sample struct {
	node        uint32
	began       time.Duration
	ahead, trip time.Duration
}

// stamp returns the cluster's time, as 8 bytes of Unix nanoseconds.
func (s *step) stamp(wall time.Time) []byte {
	return binary.LittleEndian.AppendUint64(nil, uint64(wall.UnixNano()+s.shift.Load()))
}

// follow takes a stamp that has just come from the node that sets the time.
func (s *step) follow(node uint32, stamp []byte, trip time.Duration, wall time.Time, now time.Duration) {
	if len(stamp) < stampBytes {
		return
	}
	ahead := time.Duration(int64(binary.LittleEndian.Uint64(stamp)) - wall.UnixNano())
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sample.node != node || now-s.sample.began > 2*stepEvery {
		s.sample = sample{node, now, ahead, trip}
	}
	s.sample.ahead, s.sample.trip = max(s.sample.ahead, ahead), min(s.sample.trip, trip)
	if now-s.sample.began >= stepEvery {
		s.shift.Store(int64(s.sample.ahead + s.sample.trip/2))
		s.sample = sample{}
	}
}

// next returns the first time, well after t, that lies offset past a multiple of the period in the cluster's time.
func (s *step) next(t time.Time, period, offset time.Duration) time.Time {
	return nextPhase(t, period, offset-time.Duration(s.shift.Load())%period)
}
