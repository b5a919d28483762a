package fitness

import "time"

// Supply is what a machine's processors offer a node, whether or not it uses them. The zero value is unknown.
type Supply struct {
	Cores float64
	// Clock is about their GHz.
	Clock float64
}

// Pressed reports whether work waits for a core, so that the Supply must be fresh.
func (o *Observations) Pressed() bool { return max(o.Held, o.Queued) > roomUnder/2 }

// Cores is a node's use of CPU, and what it could use.
type Cores struct{ Used, Available float64 }

// coreMeter smooths a node's use of CPU and its supply.
type coreMeter struct {
	at, spent time.Duration
	used      float64 // over about ten seconds
	available float64 // over about one
	speed     float64 // cores times their clock, over about speedLasts
	unused    float64 // the part of the supply, over as long
	// Its speed, and how much of that it has used, over about roomLasts.
	offered, taken float64
}

// roomLasts outlasts the queue that one node is left with when an even overload ends.
const roomLasts = 2 * time.Second

// room is the speed that the node has lately left unused.
func (m *coreMeter) room() float64 { return max(m.offered-m.taken, 0) }

// speedLasts evens out the steps of 10 ms in which a kernel tells of idle time.
const speedLasts = 300 * time.Millisecond

// lasting returns the speed, unless the last look belies it, as after a pause of the whole machine.
func (m *coreMeter) lasting(s Supply) float64 { return max(m.speed, s.Cores*s.Clock) }

// idle reports whether the node could do as much again.
func (m *coreMeter) idle() bool { return m.unused > 0.5 }

// full reports whether the node has lately used nearly all that it was offered.
func (m *coreMeter) full() bool { return isFull(m.unused, 1) }

func isFull(unused, offered float64) bool { return unused < 0.2*offered }

func (m *coreMeter) measure(o *Observations) Cores {
	if m.speed == 0 {
		m.available, m.speed, m.unused = o.Supply.Cores, o.Supply.Cores*o.Supply.Clock, 1
		m.offered = m.speed
	}
	if elapsed := (o.Now - m.at).Seconds(); elapsed > 0 {
		used, weight := (o.CPU-m.spent).Seconds()/elapsed, min(elapsed/speedLasts.Seconds(), 1)
		m.used += (used - m.used) * min(elapsed/10, 1)
		m.unused += (max(1-used/max(o.Supply.Cores, 0.01), 0) - m.unused) * weight
		m.available += (o.Supply.Cores - m.available) * min(elapsed, 1)
		m.speed += (o.Supply.Cores*o.Supply.Clock - m.speed) * weight
		weight = min(elapsed/roomLasts.Seconds(), 1)
		m.offered += (o.Supply.Cores*o.Supply.Clock - m.offered) * weight
		m.taken += (used*o.Supply.Clock - m.taken) * weight
		m.at, m.spent = o.Now, o.CPU
	}
	return Cores{min(m.used, m.available), m.available}
}
