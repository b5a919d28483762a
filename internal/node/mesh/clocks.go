package mesh

import (
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
)

// mostDrift is one part in how many two monotonic clocks may differ in rate. NTP slews each by at most half of that.
const mostDrift = 1000

// leastStep is far above a slew between two messages, and far below what outvotes a clock.
const leastStep = time.Second

// peerClock is what one connection has shown of a peer's clocks. A message's delay can only make
// them seem earlier than they are, so the quickest message counts, and every reading is a lower bound.
type peerClock struct {
	known   bool
	heardAt time.Duration
	// ahead is its monotonic clock less this node's, and zero its time of day when that clock began.
	ahead time.Duration
	zero  time.Time
	// slept is how long this machine had been suspended as of heardAt.
	slept time.Duration
}

const clocksBytes = 17

func appendClocks(now time.Duration, wall time.Time) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64([]byte{clocks}, uint64(now)), uint64(wall.UnixNano()))
}

func (c *peerClock) hear(now, slept time.Duration, body []byte) {
	sent := time.Duration(binary.LittleEndian.Uint64(body[1:]))
	ahead := sent - now
	if c.known {
		ahead = max(ahead, c.ahead-(now-c.heardAt)/mostDrift)
	}
	*c = peerClock{true, now, ahead, time.Unix(0, int64(binary.LittleEndian.Uint64(body[9:]))).Add(-sent), slept}
}

func (l *link) peerClock() peerClock {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.clock
}

// OwnTime takes a reading of a peer's Process.Now, from a message that is being delivered. It returns this node's at that moment, or a later one.
func (m *Mesh) OwnTime(peer uint32, reading time.Duration) time.Duration {
	now := m.cfg.Process.Now()
	if l := m.link(peer); l != nil {
		if c := l.peerClock(); c.known {
			return min(now, reading-c.ahead)
		}
	}
	return now
}

// TimesOfDay returns the earliest that this node and the peers which it hears show now, the latest that two of them have reached, and the latest.
// One clock that is ahead does not move the second, unless there is only one other.
func (m *Mesh) TimesOfDay() (earliest, secondLatest, latest time.Time) {
	wall, all := m.cfg.Process.Wall().Round(0), make([]time.Duration, 1, 16)
	for ahead := range m.peersAhead(wall) {
		all = append(all, ahead)
	}
	slices.Sort(all)
	return wall.Add(all[0]), wall.Add(all[max(len(all)-2, len(all)/2)]), wall.Add(all[len(all)-1])
}

// Behind returns how far this node's time of day lies behind the middle one of those, or the later of two.
// It counts whole seconds, since a long link makes a peer's clock seem a little slow.
func (m *Mesh) Behind() time.Duration {
	all := []time.Duration{0}
	for ahead := range m.peersAhead(m.cfg.Process.Wall().Round(0)) {
		all = append(all, ahead)
	}
	slices.Sort(all)
	return all[len(all)/2].Truncate(time.Second)
}

// AgreedTime returns this node's time of day, unless most of the clocks that it hears, its own included, are
// far from that on one side. It then returns the middle one, or the nearer of two.
func (m *Mesh) AgreedTime() time.Time {
	wall := m.cfg.Process.Wall()
	if time.Duration(m.zeroOf(wall)-m.agreedZero.Load()).Abs() < leastStep {
		return wall
	}
	return wall.Add(m.outvotedBy(wall))
}

// zeroOf changes only when this node's time of day is stepped, or its machine is suspended.
func (m *Mesh) zeroOf(wall time.Time) int64 { return wall.UnixNano() - int64(m.cfg.Process.Now()) }

func (m *Mesh) compareClocks() {
	wall := m.cfg.Process.Wall()
	if m.outvotedBy(wall) == 0 {
		m.agreedZero.Store(m.zeroOf(wall))
	} else {
		m.agreedZero.Store(0)
	}
}

// outvotedBy overlooks as much as a slow link can make a peer's clock seem behind. A peer that has not been
// heard since this machine was suspended counts as agreeing, since that makes it seem slow by as much.
func (m *Mesh) outvotedBy(wall time.Time) time.Duration {
	all, slept := make([]time.Duration, 1, 16), m.cfg.Suspended()
	for ahead, c := range m.peersAhead(wall.Round(0)) {
		if slept-c.slept > leastStep {
			ahead = 0
		}
		all = append(all, ahead)
	}
	slices.Sort(all)
	if by := min(max(0, all[(len(all)-1)/2]), all[len(all)/2]); by.Abs() > timing.Deadline {
		return by
	}
	return 0
}

func (m *Mesh) peersAhead(wall time.Time) iter.Seq2[time.Duration, peerClock] {
	return func(yield func(time.Duration, peerClock) bool) {
		now := m.cfg.Process.Now()
		for _, l := range *m.links.Load() {
			if c := l.peerClock(); c.known && now-c.heardAt < timing.Deadline && !yield(c.zero.Add(now+c.ahead).Sub(wall), c) {
				return
			}
		}
	}
}
