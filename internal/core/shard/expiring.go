package shard

import (
	"math"
	"math/bits"
	"slices"
	"time"
)

// WarnBefore is how long before its end a kept frame is Expiring.
const WarnBefore = 24 * time.Hour

// Expiry compares the kept frames that are about to expire with those that just have.
type Expiry struct {
	Expiring uint64 // within WarnBefore
	Expired  uint64 // in the last WarnBefore
}

// Plus returns the sum of two shards'.
func (e Expiry) Plus(other Expiry) Expiry {
	return Expiry{e.Expiring + other.Expiring, e.Expired + other.Expired}
}

// IsNews reports whether more are about to expire than other networks' frames usually explain.
// Another network's meters under the fleet's prefix lose about as many each day, and no import helps.
func (e Expiry) IsNews() bool {
	const growth, deviations = 1.125, 4
	return float64(e.Expiring) > growth*float64(e.Expired)+deviations*math.Sqrt(float64(e.Expired))
}

// hourly counts events by the hour of the shard's clock, for WarnBefore and the present hour.
type hourly [WarnBefore/time.Hour + 1]struct{ hour, count uint32 }

func (h *hourly) add(clock time.Duration) {
	hour := uint32(clock / time.Hour)
	cell := &h[int(hour)%len(h)]
	if cell.hour != hour {
		cell.hour, cell.count = hour, 0
	}
	cell.count++
}

func (h *hourly) sum(clock time.Duration) (sum uint64) {
	for _, cell := range h {
		if int(clock/time.Hour)-int(cell.hour) < len(h) {
			sum += uint64(cell.count)
		}
	}
	return sum
}

func (k *kept) expiry(clock time.Duration) Expiry {
	young, _ := slices.BinarySearchFunc(k.stretches, clock-KeepFor+WarnBefore, func(s keptStretch, at time.Duration) int { return int((s.at - at) / time.Second) })
	end := k.end
	if young < len(k.stretches) {
		end = max(k.first, k.stretches[young].offset)
	}
	return Expiry{end - k.first - k.settled.count(k.first, end), k.expired.sum(clock)}
}

// count returns how many offsets it has from one, which is in its first word, up to another.
func (b *bitmap) count(from, to uint64) (n uint64) {
	for i, word := range b.words {
		start := b.base + 64*uint64(i)
		if start >= to {
			break
		}
		if to-start < 64 {
			word &= 1<<(to-start) - 1
		}
		n += uint64(bits.OnesCount64(word >> (max(from, start) - start)))
	}
	return n
}
