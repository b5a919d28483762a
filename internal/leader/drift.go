package leader

import (
	"slices"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/shard/record"
)

// drift learns, from a term's readings, how far from their meters' next counters frames now lie. Most frames
// come clean, so they show that at once. It only steers the search, which on a normal day then looks nowhere else.
type drift struct {
	// These count down the readings for which the last leap, the last reading that was overtaken, and the last live one that was, still count.
	leaping, lagging, disordered int
	leaps                        [15]int32 // the last ones, in a ring
	leapCount                    int
	usual, longest               int32   // of those: the lower quartile, and the most
	alike                        bool    // most of them lie near the usual one
	deepest                      float32 // about the furthest back that late readings have lain
}

const (
	// A reading has leapt if it passes nearly as many counters as a search always covers.
	leastLeap = 24
	// So what one reading in rememberFor does is nearly always looked for, and what is far rarer seldom is.
	rememberFor = 512
	// leastDepth counters are a day and more at one in 15 minutes, and furthest are three weeks.
	leastDepth, furthest = 128, 2048
	// A second pass is a frame's last chance, and its meter's kept frames may have overtaken it without teaching any drift.
	depthAgain = 432
	// Few meters send more often than this, and the others soon teach a drift.
	usualInterval = 10 * time.Minute
)

// hear takes how far above the next counter a reading's was, and when it was heard.
func (d *drift) hear(lead int32, age func() time.Duration) {
	d.leaping, d.lagging, d.disordered = max(d.leaping-1, 0), max(d.lagging-1, 0), max(d.disordered-1, 0)
	switch {
	case lead < -furthest || lead > furthest:
	case lead < 0:
		d.lagging, d.deepest = rememberFor, max(float32(-lead), d.deepest*(1-1.0/rememberFor))
		if age().Abs() <= timing.UplinkLag {
			d.disordered = rememberFor
		}
	case lead >= leastLeap:
		d.leaps[d.leapCount%len(d.leaps)] = lead
		d.leaping, d.leapCount = rememberFor, d.leapCount+1
		space := d.leaps
		sorted := space[:min(d.leapCount, len(space))]
		slices.Sort(sorted)
		n := len(sorted)
		d.usual, d.longest, d.alike = sorted[n/4], sorted[n-1], n == len(space) && sorted[3*n/4]-sorted[n/4] < leastLeap
	}
}

// depth returns how far back a late reading may lie.
func (d *drift) depth() uint32 { return max(leastDepth, uint32(1.25*d.deepest)) }

// scope is where a frame's counter is looked for, beyond those just around its meter's next.
type scope struct {
	behind, ahead uint32 // how far
	leap          uint32 // the likeliest distance ahead, or 0
}

func (s scope) isUsual() bool { return s == scope{} }

// scopeOf returns the one for any meter that may have sent a report. again says that it has had its verdict.
func (t *term) scopeOf(r record.Report, again bool) (s scope) {
	if again || r.Late() || t.drift.disordered > 0 {
		s.behind = uint32(min(max(int64(t.drift.depth()), int64(ageAt(t.nowMs(), r.UnixMs())/usualInterval)), furthest))
	}
	if again {
		s.behind = max(s.behind, depthAgain)
	}
	if t.drift.leaping > 0 {
		s.ahead, s.leap = uint32(t.drift.longest+t.drift.longest/4), uint32(t.drift.usual)
	}
	return s
}

// afterSilence widens it for a session that has not been heard for hours.
func (s scope) afterSilence(m record.Session, clock time.Duration) scope {
	if isSilent(m, clock) {
		s.ahead = max(s.ahead, min((uint32(m.UnitsSinceHeard(clock))+1)*uint32(record.HeardUnit/usualInterval), furthest))
	}
	return s
}

func isSilent(m record.Session, clock time.Duration) bool { return m.UnitsSinceHeard(clock) > 1 }

func (t *term) nowMs() int64 {
	if t.UnixMs != nil {
		return t.UnixMs()
	}
	return t.shard.Clock().Milliseconds()
}

func ageAt(nowMs, heardMs int64) time.Duration {
	return time.Duration(nowMs-heardMs) * time.Millisecond
}
