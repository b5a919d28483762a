package leader

import (
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard/kept"
)

const (
	// briefPause is the usual one. An address that the risk budget goes on starving waits
	// twice as long each time, up to mostPause, by when the buckets have saved all that they can.
	briefPause, mostPause = time.Second, 5 * time.Minute
	// damagePause is for the addresses that may have frames in a bad block. Mending ends it sooner.
	damagePause = time.Hour
)

// postponed is the addresses whose frames could not all be tried, for want of risk budget, of room
// for a search, or of an answer from the disk. Each has its own pause, so none waits for another's sake.
type postponed struct {
	addrs map[frame.DevAddr]postponedAddr
	next  time.Duration // no pause ends before it
}

type postponedAddr struct {
	position     uint64 // it is not due before it
	written      uint64 // stepsWritten as of the last time that it was postponed
	pause, until time.Duration
}

// postpone has an address tried again after a pause, or sooner if it was to be already.
func (k *retries) postpone(addr frame.DevAddr, pause time.Duration) {
	p, written, until := &k.later, k.stepsWritten, k.workedAt
	if pause > 0 { // in whole seconds, so that many go together
		until = (until + pause + time.Second - 1).Truncate(time.Second)
	}
	one, known := p.addrs[addr]
	if !known {
		one = postponedAddr{position: k.markDue(addr, kept.InHand), pause: pause, until: until}
	} else if until < one.until {
		one.pause, one.until = pause, until
	}
	one.written = written
	p.addrs[addr], p.next = one, min(p.next, one.until)
}

func (p *postponed) has(addr frame.DevAddr) bool {
	_, ok := p.addrs[addr]
	return ok
}

// awaitsRetry is has, except for an address that has had all that can be read of it.
func (p *postponed) awaitsRetry(addr frame.DevAddr) bool {
	one, ok := p.addrs[addr]
	return ok && one.pause != damagePause
}

// from returns a position that is not after any of theirs.
func (p *postponed) from() uint64 {
	first := uint64(math.MaxUint64)
	for _, one := range p.addrs {
		first = min(first, one.position)
	}
	return first
}

// wakeDamaged ends the pauses of the addresses that waited for a bad block.
func (p *postponed) wakeDamaged() {
	for addr, one := range p.addrs {
		if one.pause == damagePause {
			one.until, p.next = 0, 0
			p.addrs[addr] = one
		}
	}
}

// takePostponed returns the addresses whose pauses are over, those pauses, and a position that is not after theirs. A Retry
// sees only the frames that are stored as it begins, so an address whose frame may still be on its way is postponed again.
func (k *retries) takePostponed(now time.Duration) (addrs []frame.DevAddr, paused map[frame.DevAddr]time.Duration, position uint64) {
	p, applied := &k.later, k.stepsWritten-k.stepBytes
	if position = math.MaxUint64; now < p.next {
		return nil, nil, position
	}
	paused, p.next = map[frame.DevAddr]time.Duration{}, math.MaxInt64
	for addr, one := range p.addrs {
		if one.until <= now {
			addrs = append(addrs, addr)
		} else {
			p.next = min(p.next, one.until)
		}
	}
	slices.Sort(addrs)
	for _, addr := range addrs {
		one := p.addrs[addr]
		delete(p.addrs, addr)
		paused[addr], position = one.pause, min(position, one.position)
		if one.written > applied {
			k.postpone(addr, briefPause)
		}
	}
	return addrs, paused, position
}
