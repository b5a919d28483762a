package leader

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/shard/record"
)

// keptCopies remembers about the last 30,000 frames that a leader has kept, so that their further copies take no room.
// Whether a session that has lapsed may deliver a frame depends on when it was heard, so a copy stands only for those
// that tell no more of that. It may forget a frame sooner, but nobody can make it take one for another. The zero value is empty.
type keptCopies struct{ buckets *[1 << 12][8]keptCopy } // each newest first

type keptCopy struct {
	name uint64
	hearing
}

// hearing has the earliest times of a frame's reports, in Unix ms: of all, and of those that are no guesses.
type hearing struct{ anyMs, sureMs int64 }

func hearingOf(reports []byte) hearing {
	h := hearing{math.MaxInt64, math.MaxInt64}
	for r := range record.Reports(reports) {
		if h.anyMs = min(h.anyMs, r.UnixMs()); !r.TimeUncertain() {
			h.sureMs = min(h.sureMs, r.UnixMs())
		}
	}
	return h
}

func (h hearing) standsFor(other hearing) bool {
	const oneTransmissionMs = 1000 // a meter waits longer than this before it repeats a frame
	return h.anyMs-oneTransmissionMs < other.anyMs && h.sureMs-oneTransmissionMs < other.sureMs
}

func copyName(data []byte, key uint64, minute time.Duration) uint64 {
	buf := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(make([]byte, 0, 320), key), uint64(minute))
	sum := sha256.Sum256(append(buf, data...))
	return binary.LittleEndian.Uint64(sum[:])
}

// has looks at some minute and the one before. A later copy is owed 72 hours of its own.
func (c *keptCopies) has(now time.Duration, data []byte, key uint64, h hearing) bool {
	in := func(minute time.Duration) bool {
		name := copyName(data, key, minute)
		return slices.ContainsFunc(c.buckets[name%uint64(len(c.buckets))][:], func(one keptCopy) bool { return one.name == name && one.standsFor(h) })
	}
	return c.buckets != nil && (in(now/time.Minute) || in(now/time.Minute-1))
}

func (c *keptCopies) add(now time.Duration, data []byte, key uint64, h hearing) {
	if c.buckets == nil {
		c.buckets = new([1 << 12][8]keptCopy)
	}
	name := copyName(data, key, now/time.Minute)
	bucket := c.buckets[name%uint64(len(c.buckets))][:]
	copy(bucket[1:], bucket)
	bucket[0] = keptCopy{name, h}
}
