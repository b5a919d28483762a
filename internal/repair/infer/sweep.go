package infer

import (
	"math"
	"math/bits"
)

// A sweep is where a chain puts the damage of one copy, given what is believed of
// the frame: the result of the forward-backward algorithm. It is a Markov chain
// again, with chances of its own in each cell.
type sweep struct {
	*chain
	// fit is log2 of how much likelier the copy is with this kind of damage than
	// with none, the kind's share included.
	fit  float32
	none float32 // the chance of no burst, had the checks not shown that there is one

	enters, stays []float32 // the chance of a burst in a cell, after a clear one and after a burst
	inside        []float32 // and whatever came before; see locate
	apart         []float32 // and away from the bursts that were drawn; see around
	summed        []float64 // see hazards
}

// run takes, for each bit, how much likelier its value is in a burst than in the clear.
func (s *sweep) run(c *chain, share float32, ratios []float32) {
	n := c.cells()
	s.chain, s.enters, s.stays, s.inside, s.summed = c, resize(s.enters, n), resize(s.stays, n), s.inside[:0], s.summed[:0]
	s.apart = s.apart[:0]
	// The likelihood of the cells from k on, after a clear cell and after a burst.
	quiet, burst, scaled, enters, stays := 1.0, 1.0, 0, s.enters[:n], s.stays[:n]
	for k, enter := n-1, c.enter; k >= 0; k-- {
		ratio := 1.0
		if c.width == 2 { // as in the usual kind of damage
			ratio = float64(ratios[2*k]) * float64(ratios[2*k+1])
		} else {
			for _, at := range c.bitsOf(k) {
				ratio *= float64(ratios[at])
			}
		}
		if k == 0 {
			enter = c.first
		}
		entered, stayed := enter*ratio*burst, c.stay*ratio*burst
		quiet, burst = (1-enter)*quiet+entered, (1-c.stay)*quiet+stayed
		enters[k], stays[k] = float32(entered/quiet), float32(stayed/burst)
		if quiet > 1<<40 || burst > 1<<40 {
			_, by := math.Frexp(quiet)
			quiet, burst, scaled = math.Ldexp(quiet, -by), math.Ldexp(burst, -by), scaled+by
		}
	}
	s.none = min(float32(math.Ldexp(c.none/quiet, -scaled)), 0.9999)
	s.fit = float32(scaled) + log2(float32(quiet/(1-c.none))*(1-s.none)*share)
}

// locate returns the chance that each cell is in a burst.
func (s *sweep) locate() []float32 {
	if len(s.inside) == 0 {
		s.inside = resize(s.inside, len(s.enters))
		in, some := float32(0), 1/(1-s.none)
		for k, enter := range s.enters {
			in = enter + in*(s.stays[k]-enter)
			s.inside[k] = smaller(in*some, 1)
		}
	}
	return s.inside
}

// A span is the cells from one up to another.
type span struct{ from, to int }

// strides are the square roots of the primes, less their whole parts. Their
// multiples spread more evenly than random numbers do, and are the same each time.
var strides = [...]uint32{0x9e3779b9, 0x6a09e667, 0xbb67ae85, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
	0xcbbb9d5d, 0x629a292a, 0x9159015a, 0x152fecd8, 0x67332667, 0x8eb44a87, 0xdb0c2e0d, 0x47b5481d}

// boldness multiplies the rate of a second burst, by the draw. Most draws at the
// true rate would repeat a guess that has failed. Later bursts get at most boldLater.
var boldness = [...]float32{16, 4, 1, 1}

const boldLater = 4

// draw returns the nth of a series of guesses at where the bursts are. Each
// guess comes up about as often as it is right, but for boldness.
func (s *sweep) draw(bursts []span, n uint32) []span {
	uniform := func(i int) float32 {
		return (float32((n*strides[i%len(strides)]+1<<31+uint32(i/len(strides))*strides[0])>>9) + 0.5) / (1 << 23)
	}
	hazards, cells := s.hazards(), len(s.enters)
	bursts = bursts[:0]
	for k := 0; k < cells; k++ {
		u, bold := uniform(2*len(bursts)), boldness[n%uint32(len(boldness))]
		wait := hazard(u)
		switch {
		case len(bursts) == 0 && s.none > 0.01: // there must be one
			wait = hazard(u * (1 - s.none))
		case len(bursts) > 1:
			wait /= min(bold, boldLater)
		default:
			wait /= bold
		}
		// The burst starts in the cell in which the wait runs out.
		end := hazards[k] + float64(wait)
		if hazards[cells] < end {
			break
		}
		for step := 1 << bits.Len(uint(cells)) >> 1; step > 0; step >>= 1 {
			k += step & -count(hazards[min(k+step, cells)] < end)
		}
		from, u := k, uniform(2*len(bursts)+1)
		k++
		burst := float32(1)
		for ; k+4 <= cells; k += 4 {
			four := s.stays[k : k+4]
			further := burst * (four[0] * four[1] * (four[2] * four[3]))
			if further <= u {
				break
			}
			burst = further
		}
		for _, stay := range s.stays[k:min(k+3, cells)] {
			burst *= stay
			k += count(burst > u)
		}
		bursts = append(bursts, span{from, k})
	}
	return bursts
}

// hazard is about -ln(1-p). Hazards add up as chances do not.
func hazard(p float32) float32 {
	if p < 0.5 {
		return p / float32(math.Sqrt(float64(1-p)))
	}
	return -math.Ln2 * log2(max(1-p, 1e-9))
}

// hazards returns, for each k, the sum of the first k cells' hazards of a burst.
func (s *sweep) hazards() []float64 {
	if len(s.summed) == 0 {
		summed, sum := resize(s.summed, len(s.enters)+1), 0.0
		for k, enter := range s.enters {
			summed[k], sum = sum, sum+float64(hazard(enter))
		}
		s.summed, summed[len(s.enters)] = summed, sum
	}
	return s.summed
}

const (
	// elsewhere scales the chance of damage away from the bursts that were drawn,
	elsewhere = 0.05
	// and beyond that of one going on further.
	beyond = 0.4
)

// around fills erased with the chance that each cell is in a burst, if the bursts
// are about where they were drawn: each may go on further, at either end.
func (s *sweep) around(erased []float32, bursts []span) {
	inside := s.locate()
	if s.scatters {
		copy(erased, inside)
		return
	}
	if len(s.apart) == 0 {
		s.apart = resize(s.apart, len(inside))
		for k, in := range inside {
			s.apart[k] = in * (elsewhere + (1-elsewhere)*in*in)
		}
	}
	copy(erased, s.apart)
	for _, b := range bursts {
		for k := b.from; k < b.to; k++ {
			erased[k] = 1
		}
		for k, p := b.to, float32(beyond); k < len(inside) && p > 0.01; k++ {
			p *= s.stays[k]
			erased[k] = larger(erased[k], p)
		}
		for k, p := b.from-1, float32(beyond); k >= 0 && p > 0.01; k-- {
			p *= smaller(1, inside[k]*s.stays[k+1]/(inside[k+1]+1e-20))
			erased[k] = larger(erased[k], p)
		}
	}
}

// resize returns a slice of length n, in the memory of s if it fits.
func resize[T any](s []T, n int) []T {
	if cap(s) < n {
		return make([]T, n)
	}
	return s[:n]
}
