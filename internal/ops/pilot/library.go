package pilot

import (
	"crypto/subtle"
	"math/rand/v2"
	"slices"
)

// A scar is the damage to one copy, over the bytes that a station reports.
type scar struct {
	flip []byte
	sf   uint8
	// These are as in heard.
	ours   bool
	margin float64
}

func scarOf(h heard, sent []byte) scar {
	flip := make([]byte, len(sent))
	subtle.XORBytes(flip, h.damaged, sent)
	return scar{flip, h.sf, h.ours, h.margin()}
}

// A donor is the damaged copies of one transmission whose true bytes are known.
type donor []scar

// A shelf names the donors that have at least so many copies. Its other fields are 0 for any.
type shelf struct {
	copies  int
	size    int
	sf      uint8
	station uint64
}

// leastDonors is the fewest that a shelf must have to be drawn from.
const leastDonors = 20

// A library lends known damage to the readings that have no clean copy.
type library struct {
	shelves map[shelf][]donor
	copies  int
	signal  gradient
}

func newLibrary(readings []*reading) *library {
	l := &library{shelves: map[shelf][]donor{}}
	var all []scar
	for _, r := range readings {
		if !r.delivered() {
			continue
		}
		for _, t := range r.transmissions() {
			var d donor
			for _, h := range t {
				if !h.clean() {
					d = append(d, scarOf(h, r.sent))
					own := shelf{1, len(r.sent), h.sf, h.station}
					l.shelves[own] = append(l.shelves[own], d[len(d)-1:len(d):len(d)])
				}
			}
			all = append(all, d...)
			for copies := 1; copies <= len(d); copies++ {
				for _, s := range []shelf{{copies, len(r.sent), t[0].sf, 0}, {copies, 0, t[0].sf, 0}, {copies, 0, 0, 0}} {
					l.shelves[s] = append(l.shelves[s], d)
				}
			}
		}
	}
	l.copies, l.signal = len(all), newGradient(all)
	return l
}

// lend gives damage to each of a transmission's copies.
func (l *library) lend(dice *rand.Rand, t []heard, size int) []scar {
	scars := slices.Clone(l.draw(dice, t, size))
	for i, h := range t {
		scars[i] = l.signal.suit(dice, scars[i], h)
	}
	return scars
}

// draw chooses damage for a transmission's copies, whatever their signal. It takes as many as it can from one
// donor, since one interferer may strike several copies alike. A lone copy gets
// damage that its own station saw.
func (l *library) draw(dice *rand.Rand, t []heard, size int) (scars []scar) {
	if own := l.shelves[shelf{1, size, t[0].sf, t[0].station}]; len(t) == 1 && len(own) >= leastDonors {
		return pick(dice, own)
	}
	for len(scars) < len(t) {
		donors, copies := l.best(len(t)-len(scars), size, t[0].sf)
		d := pick(dice, donors)
		for _, i := range dice.Perm(len(d))[:copies] {
			scars = append(scars, d[i])
		}
	}
	return scars
}

func (l *library) best(wanted, size int, sf uint8) (donors []donor, copies int) {
	for copies := wanted; copies > 0; copies-- {
		for _, s := range []shelf{{copies, size, sf, 0}, {copies, 0, sf, 0}} {
			if len(l.shelves[s]) >= leastDonors {
				return l.shelves[s], copies
			}
		}
	}
	return l.shelves[shelf{copies: 1}], 1
}

// counted returns the chance that a lost reading with so many copies is seen to be
// the fleet's, which takes one copy that shows a meter's address.
func (l *library) counted(copies int) float64 {
	for n := copies; n > 0; n-- {
		donors := l.shelves[shelf{copies: n}]
		if len(donors) < leastDonors && n > 1 {
			continue
		}
		seen := 1 // so that the chance is never 0
		for _, d := range donors {
			if slices.ContainsFunc(d[:n], func(s scar) bool { return s.ours }) {
				seen++
			}
		}
		return float64(seen) / float64(len(donors)+1)
	}
	return 1
}

// lacksHeads reports whether the first byte is hit far more seldom than the second.
func (l *library) lacksHeads() bool {
	var hits [2]int
	for _, d := range l.shelves[shelf{copies: 1}] {
		for i := range hits {
			hits[i] += int(min(d[0].flip[i], 1))
		}
	}
	return hits[1] >= leastDonors && 10*hits[0] < hits[1]
}
