package predict

import (
	"bytes"
	"math"
)

// A fit of a busy kind takes a tenth of a second, and mostly gives the same models again. So a kind that is due
// is first reviewed on the samples that have come since, for a fortieth of that. See journal/a-cold-apply.md.

const (
	// A review needs leastReviewed fresh samples, and takes at most mostReviewed.
	leastReviewed, mostReviewed = 512, 1024
	// mostRests reviews in a row, which take a busy kind ten minutes, are followed by a fit whatever they say.
	mostRests = 30
	// Once a kind has had strange rows, it is owed so many fits. A rare layout gets a model of its own only when the sample has gathered enough of it.
	fitsAfterChange = 16
	// mostStrange is below the share at which a full sample has rows enough for that.
	mostStrange = 0.004
	// worthBits is more than chance makes of the mean surprise, and than a fit gains by knowing its own rows.
	worthBits = 1.25
)

// A showing is how a family does on some rows, and what they are like.
type showing struct {
	bits float64 // of surprise, on average
	// These are shares of the rows.
	strange float64 // which no model comes near, though they show some order
	inTurn  float64 // that follow their trace by one period
	settled float64 // whose trace has had two readings
}

// showingOn is also for a nil family.
func (f *family) showingOn(rows []row) (s showing) {
	var p Prediction
	share := 1 / float64(len(rows))
	for _, r := range rows {
		var m *Model
		if f != nil {
			m = f.pick(&r.view)
		}
		bits := 8 * float64(r.n)
		if m != nil {
			r.ask(r.gap, m.period)
			m.predict(&p, &r.view)
			bits = p.Surprise(r.reading)
		}
		s.bits += share * bits
		if (m == nil || bits > 2*m.Surprise()+64) && r.showsOrder() {
			s.strange += share
		}
		if r.periods == 1 {
			s.inTurn += share
		}
		if r.lastGap() > 0 {
			s.settled += share
		}
	}
	return s
}

// showsOrder reports whether too many of a reading's bytes for chance are zero, have stayed, or have moved with their neighbour.
// Random readings would otherwise have their kind fitted without end. Those of under 8 bytes still may, which costs little.
func (r *row) showsOrder() bool {
	last, orderly := r.last(), 0
	for i, b := range r.reading {
		if b == 0 || b == last[i] || i+1 < r.n && bytes.Contains(last, r.reading[i:i+2]) {
			orderly++
		}
	}
	return orderly >= min(4+r.n/24, r.n/2)
}

// reviews is what a learner remembers of them. The zero value has it fitted whenever it is due.
type reviews struct {
	// known is the family's showing on the rows that were fresh at its fit. It is nil if that fit learned something, or more are owed.
	known       *showing
	rests, owed int
}

// mayRest reports whether a fit could learn nothing from some fresh rows, on which the family has a showing. It also returns the work that it took, in fits.
func (rv *reviews) mayRest(now showing, fresh []row) (may bool, work float64) {
	const mostOtherGaps, mostNewlySettled = 0.03, 0.5
	const reviewWork, rehearsalWork = 1.0 / 40, 0.4
	was := rv.known
	if was == nil || rv.rests >= mostRests || now.strange > mostStrange || math.Abs(now.bits-was.bits) > worthBits || math.Abs(now.inTurn-was.inTurn) > mostOtherGaps {
		return false, reviewWork
	}
	if work = reviewWork; now.settled > was.settled+mostNewlySettled {
		// Their traces show steps, which the family has hardly seen, and which only a fit can put a value on. That of the fresh rows alone is enough.
		if work += rehearsalWork; now.bits-fitFamily(fresh).showingOn(fresh).bits > worthBits {
			return false, work
		}
		was.settled = now.settled
	}
	rv.rests++
	return true, work
}

// fitted follows a fit, with the showings of the families before and after it. While the sample grows, rows are strange without any change.
func (rv *reviews) fitted(before, after showing, growing bool) {
	*rv = reviews{owed: max(rv.owed-1, 0)}
	switch {
	case before.strange > mostStrange && !growing:
		rv.owed = fitsAfterChange
	case rv.owed == 0 && (before.bits-after.bits <= worthBits || before.strange > 0.99): // or the first, which had no older rows to blur it
		rv.known = &after
	}
}
