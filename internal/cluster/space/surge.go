package space

import (
	"sync"
	"time"
)

// Surge tells the memory that a storm takes from that which lasts. MostReplicas keeps a margin for the first, so it must be
// given only the second. It would otherwise count a storm twice, and put off until its end a rebuild that it allows before its start.
//
// While the sessions stay as they are, whatever is used beyond the least of late is a surge. That is never taken
// for more than the margin, and one that stays counts as lasting after some hours. The zero value has seen none. It is safe for concurrent use.
type Surge struct {
	mu           sync.Mutex
	at, steadyAt time.Duration
	sessions     uint64
	used, surge  float64
}

const (
	// The use of memory is known only as of the last collection, which may be collectedWithin old.
	collectedWithin = 150 * time.Second
	surgeLasts      = 6 * time.Hour
)

// Lasting takes the node's sessions and the memory that it uses, and returns the part of that which is no surge.
func (s *Surge) Lasting(now time.Duration, memory, sessions, used uint64) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.used == 0 || max(sessions, s.sessions)-min(sessions, s.sessions) > s.sessions/256 {
		s.sessions, s.steadyAt = sessions, now+collectedWithin
	}
	if change := float64(used) - s.used; now >= s.steadyAt || change < 0 {
		s.surge = max(0, s.surge+change)
	}
	s.surge = min(s.surge*(1-min(max(0, (now-s.at).Seconds())/surgeLasts.Seconds(), 1)), float64(used))
	s.at, s.used = max(s.at, now), float64(used)
	return used - min(uint64(s.surge), memory-forHeap(memory))
}
