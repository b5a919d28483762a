package kept

import (
	"math"
	"time"
)

// Summary describes a shard's kept frames.
type Summary struct {
	Counts
	Expiry     Expiry
	First, End uint64 // offsets in their feed; First is the Floor
	Bytes      uint64 // from First on
	// Oldest is how long any that came intact has waited.
	Oldest time.Duration
	// Behind is how long some keys have been owed a try, if that is longer than Overtime.
	Behind time.Duration
	// Tries counts those that the longest owed keys have had, each of which called for another.
	Tries int
	// Heaviest is the station with the largest part of Bytes, which is HeaviestBytes.
	Heaviest, HeaviestBytes uint64
}

// Claimed returns the least room in which the heaviest station may keep more.
func (s Summary) Claimed() uint64 { return s.Bytes + s.HeaviestBytes }

// Summary returns how the kept frames stand.
func (v *View) Summary(clock time.Duration) Summary {
	all := Summary{Counts: v.counts, Expiry: v.expiry(clock), First: v.Floor(), End: v.end, Bytes: v.Bytes(), Behind: clock - v.Clock(clock)}
	all.Tries = int(v.owed & allHandings / handedOn)
	for i, one := range v.stretches {
		if clock-one.at > all.Oldest && v.waitingIn(i) > 0 {
			all.Oldest = clock - one.at
		}
	}
	for station, bytes := range v.byStation {
		if bytes > all.HeaviestBytes || bytes == all.HeaviestBytes && station < all.Heaviest {
			all.Heaviest, all.HeaviestBytes = station, bytes
		}
	}
	all.HeaviestBytes = v.BytesOf(all.Heaviest)
	return all
}

// WarnBefore is how long before its end a kept frame is Expiring.
const WarnBefore = 24 * time.Hour

// Expiry compares the kept frames that are about to expire with those that just have.
type Expiry struct {
	Expiring uint64 // within WarnBefore, of those that came intact: a rebuilt one may be no meter's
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

func (v *View) expiry(clock time.Duration) Expiry {
	e := Expiry{Expired: v.expired.sum(clock)}
	for i, one := range v.stretches {
		if clock-one.at >= For-WarnBefore+time.Second {
			e.Expiring += v.waitingIn(i)
		}
	}
	return e
}
