package pilot

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
)

// margin is by how many dB a copy's SNR is above the least that its spreading factor can be demodulated at.
func (h heard) margin() float64 { return float64(h.snr) - (10 - 2.5*float64(h.sf)) }

// A gradient is the known damage in order of its copies' signal.
//
// A reading is lost when all its copies are weak, and one that gets through has a copy that
// is not. So the copies that lend damage are stronger than those that borrow it, and where
// damage follows the signal, a lost copy must borrow from one that was as weak.
type gradient struct {
	scars []scar           // the weakest first
	bySF  map[uint8][]scar // the same
	// perDB is the share of a frame's bytes that each dB less damages in addition. It is 0 if the sample shows no such slope.
	perDB float64
}

const (
	// alike copies have margins within so many dB. Stations give SNR in steps of a quarter.
	alike = 0.25
	// leastWeak donors must be as weak as a copy for its damage to count as known.
	leastWeak = 5
)

func newGradient(scars []scar) gradient {
	slices.SortStableFunc(scars, func(a, b scar) int { return cmp.Compare(a.margin, b.margin) })
	g := gradient{scars: scars, bySF: map[uint8][]scar{}}
	var x, y, xx, xy, yy float64
	for _, s := range scars {
		g.bySF[s.sf] = append(g.bySF[s.sf], s)
		hit := s.hitShare()
		x, y, xx, xy, yy = x+s.margin, y+hit, xx+s.margin*s.margin, xy+s.margin*hit, yy+hit*hit
	}
	n := float64(len(scars))
	xx, xy, yy = xx-x*x/n, xy-x*y/n, yy-y*y/n
	// Three standard errors of a correlation that is really 0.
	if xx >= 1 && xy < -3*math.Sqrt(xx*yy/n) {
		g.perDB = -xy / xx
	}
	return g
}

func (s scar) hitShare() float64 {
	hit := 0
	for _, b := range s.flip {
		hit += int(min(b, 1))
	}
	return float64(hit) / float64(len(s.flip))
}

// weakest is the least margin whose damage is known.
func (g gradient) weakest() float64 { return g.scars[min(leastWeak, len(g.scars))-1].margin }

// unknown reports whether even the best of some copies is weaker than the known damage reaches.
func (g gradient) unknown(copies []heard) bool {
	return !slices.ContainsFunc(copies, func(h heard) bool { return h.margin() >= g.weakest() })
}

// nearest returns those of some scars whose copies were alike in signal, or else so many of the nearest.
func nearest(scars []scar, margin float64, least int) []scar {
	from := sort.Search(len(scars), func(i int) bool { return scars[i].margin >= margin-alike })
	to := sort.Search(len(scars), func(i int) bool { return scars[i].margin > margin+alike })
	for to-from < min(least, len(scars)) {
		if to == len(scars) || from > 0 && margin-scars[from-1].margin < scars[to].margin-margin {
			from--
		} else {
			to++
		}
	}
	return scars[from:to]
}

// suit returns a scar that fits a copy's signal: the one that was drawn for it, if that does.
func (g gradient) suit(dice *rand.Rand, drawn scar, h heard) scar {
	if g.perDB == 0 || math.Abs(drawn.margin-h.margin()) <= alike {
		return drawn
	}
	from := g.bySF[h.sf] // which decides the shape of a wrong symbol
	if len(from) < leastDonors {
		from = g.scars
	}
	s := pick(dice, nearest(from, h.margin(), leastWeak))
	// Added bytes are guesswork, and spoil that shape, so they are only for a donor that is clearly stronger.
	if short := s.margin - h.margin(); short > 1 {
		s = s.worsen(dice, int(math.Round(short*g.perDB*float64(len(s.flip)))))
	}
	return s
}

// worsen damages more bytes, each beside one that is damaged already.
func (s scar) worsen(dice *rand.Rand, bytes int) scar {
	const addrFrom, addrTo = 1, 5
	s.flip = slices.Clone(s.flip)
	for range bytes {
		var edges []int
		for i, b := range s.flip {
			if b == 0 && (i > 0 && s.flip[i-1] != 0 || i == len(s.flip)-1 || s.flip[i+1] != 0) {
				edges = append(edges, i)
			}
		}
		if len(edges) == 0 {
			break
		}
		i := pick(dice, edges)
		s.flip[i], s.ours = byte(1+dice.UintN(255)), s.ours && (i < addrFrom || i >= addrTo)
	}
	return s
}

// counted returns the chance that a lost reading with such copies is seen to be the fleet's.
func (g gradient) counted(copies []heard) float64 {
	// The least keeps one reading from standing for dozens.
	const least = 0.1
	unseen := 1.0
	for _, h := range copies {
		alike, ours := nearest(g.scars, h.margin(), leastDonors), 0
		for _, s := range alike {
			if s.ours {
				ours++
			}
		}
		unseen *= 1 - float64(ours)/float64(len(alike))
	}
	return max(1-unseen, least)
}

// hiddenShare is about the most lost readings that the sample can lack, as a share of those that it has counted.
//
// Where damage follows the signal, the weakest readings have their address destroyed in every copy, and
// look like noise. They may be among the weak copies of the fleet's lengths that were given to no meter.
func (s *Sample) hiddenShare(parts []*part) float64 {
	g, rec := s.library.signal, s.reception
	if g.perDB == 0 {
		return 0
	}
	sizes := map[int]bool{}
	var lost, inferred, copies, transmissions, weak float64
	for _, p := range parts {
		copies, transmissions = copies+float64(len(p.copies)), transmissions+float64(len(p.sent))
		if p.delivered() {
			sizes[len(p.reading.sent)] = true
		} else {
			lost, inferred = lost+p.weight, inferred+p.weight-1
		}
	}
	for of, n := range rec.strays {
		if sizes[of.size] && float64(of.marginDB) <= g.scars[len(g.scars)/2].margin {
			weak += float64(n)
		}
	}
	weak *= float64(len(rec.readings)) / float64(rec.offered)
	return max(weak/(copies/transmissions)-inferred, 0) / lost
}
