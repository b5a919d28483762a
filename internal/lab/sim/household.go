package sim

import "math"

// A household is what flows through one meter. Its total at any hour is worked
// out directly, with no sum over the hours before.
type household struct {
	key   uint64
	daily float64 // the mean, in litres
	uses  int     // times a day that something is drawn
}

// newHousehold draws a daily mean around the median. One home in twenty is empty.
func newHousehold(key uint64, median float64, uses int) household {
	d := dice(streamHousehold.draw(key, 0))
	h := household{key: key, daily: median * math.Exp(2*(d.unit()-d.unit())), uses: uses/2 + d.below(uses)}
	if d.below(20) == 0 {
		h.daily = 0
	}
	return h
}

// busyHours lists the hours of the day as often as something is drawn in them.
var busyHours = [32]uint8{0, 3, 6, 6, 7, 7, 7, 7, 8, 8, 8, 9, 10, 11, 12, 12, 13, 13, 14, 15, 16, 17, 18, 18, 19, 19, 19, 20, 20, 21, 22, 23}

// totals fills out with the litres used by the start of each hour from first on.
func (h household) totals(out []uint32, first uint32) {
	var byHour [24]float64
	for i := range out {
		hour := first + uint32(i)
		if i == 0 || hour%24 == 0 {
			byHour = h.day(hour / 24)
		}
		leaked, _ := h.leaked(hour)
		out[i] = uint32(uint64(byHour[hour%24])) + leaked
	}
}

// day gives the total at the start of each hour of a day.
func (h household) day(day uint32) (totals [24]float64) {
	midnight := func(day uint32) float64 {
		d := dice(streamMidnight.draw(h.key, uint64(day)))
		return h.daily * (float64(day) + 0.9*d.unit())
	}
	var drawn [24]float64
	var all float64
	d := dice(streamUses.draw(h.key, uint64(day)))
	for range h.uses {
		size := d.unit()
		size = 0.01 + size*size*size // many glasses of water, and few baths
		drawn[busyHours[d.below(len(busyHours))]] += size
		all += size
	}
	total := midnight(day)
	used := midnight(day+1) - total
	for hour := range totals {
		totals[hour] = total
		total += used * drawn[hour] / all
	}
	return totals
}

// leaked gives the litres lost by the start of an hour, and whether the hour before
// lost any. One home in five leaks for one to eight days in each quarter of a
// year, which is about 1% of all readings.
func (h household) leaked(hour uint32) (litres uint32, leaking bool) {
	const quarter = 91 * 24
	d := dice(streamLeak.draw(h.key, 0))
	if d.below(5) != 0 {
		return 0, false
	}
	hours, rate := uint32(24+d.below(168)), uint32(5+d.below(20)*d.below(20))
	begins := uint32(streamLeak.draw(h.key, 1+uint64(hour/quarter)) % uint64(quarter-hours))
	since := max(hour%quarter, begins) - begins
	return rate * (hour/quarter*hours + min(since, hours)), since > 0 && since <= hours
}

// alarm gives random bits that stay the same while an alarm stands, or 0. One day
// in a hundred has one, from some hour until midnight: about 0.5% of readings.
func (h household) alarm(hour uint32) uint32 {
	d := dice(streamAlarm.draw(h.key, uint64(hour/24)))
	if d.below(100) != 0 || int(hour%24) < d.below(24) {
		return 0
	}
	return uint32(d.next()) | 1<<31
}

// warmth is the time of year and day, from -1 to 1.
func warmth(hour uint32) float64 {
	const year = 8766
	return -0.85*math.Cos(2*math.Pi*float64(hour%year)/year) - 0.15*math.Cos(2*math.Pi*float64(hour%24)/24)
}
