package spool

import "math/bits"

// golomb reads or writes Exp-Golomb codes, the most significant bit first. At order k, a number that
// has n bits once 2^k is added is written as n-k-1 zeros and then those bits.
type golomb struct {
	bytes   []byte
	at      int // in bits
	writing bool
	broken  bool // what was read is no code
}

// number writes v or reads a number: in width bits if it is below their largest value, and otherwise with a code for the rest.
func (g *golomb) number(v uint64, width, order int) uint64 {
	escape := uint64(1)<<width - 1
	if low := g.plain(min(v, escape), width); low < escape {
		return low
	}
	if !g.writing {
		return escape + g.read(order)
	}
	g.write(v-escape, order)
	return v
}

// plain writes v or reads a number, in n bits.
func (g *golomb) plain(v uint64, n int) uint64 {
	if !g.writing {
		return g.take(n)
	}
	g.put(v, n)
	return v
}

// spare masks the bits that are left of the last byte.
func (g *golomb) spare() byte { return 1<<(-g.at&7) - 1 }

func (g *golomb) write(v uint64, order int) {
	sum, carry := bits.Add64(v, 1<<order, 0)
	rest := max(bits.Len64(sum)-1, 64*int(carry))
	g.put(0, rest-order)
	g.put(1, 1)
	g.put(sum, rest)
}

func (g *golomb) read(order int) uint64 {
	rest := order
	for ; g.take(1) == 0 && !g.broken; rest++ {
		g.broken = rest >= 64
	}
	return g.take(rest) + 1<<rest - 1<<order
}

// put writes the lowest n bits of v.
func (g *golomb) put(v uint64, n int) {
	for n > 0 {
		if g.at%8 == 0 {
			g.bytes = append(g.bytes, 0)
		}
		free := 8 - g.at%8
		some := min(n, free)
		n -= some
		g.bytes[g.at/8] |= byte(v>>n) << (8 - some) >> (8 - free)
		g.at += some
	}
}

func (g *golomb) take(n int) (v uint64) {
	if g.at+n > 8*len(g.bytes) {
		g.broken = true
		return 0
	}
	for n > 0 {
		some := min(n, 8-g.at%8)
		v = v<<some | uint64(g.bytes[g.at/8]<<(g.at%8)>>(8-some))
		g.at, n = g.at+some, n-some
	}
	return v
}
