package infer

import (
	"slices"
	"sync"

	"fernmoor.example/reweave/frame"
)

// headerBits is how many of a syndrome's top bits the sender and counter fix.
const headerBits = 128 - frame.SyndromePrefixAt

// vec is a value for each equation, or a choice among as many unknowns.
type vec = frame.Syndrome

// code is a layout as the decoder sees it. Once the sender and counter are
// known, the address is too, and the prefix and counter are equations like the
// checks: 43 in all for lean and spread, and 115 for strong. It is immutable.
type code struct {
	layout      *frame.Layout
	bits, words int
	equations   int
	columns     []vec // what flipping each bit does to them

	addrAt    []uint16 // the frame bit of each bit of the NwkAddr
	bareAt    []uint16 // of the prefix, where it is not folded
	parityAt  []uint16 // of the chunks' checks, where each is one bit
	readingAt []uint16 // and of the reading
	readingOf []uint16 // the reverse, for the bits in inReading
	inReading bitset
	chunkOf   []uint8

	halves, units []float32 // one for each bit

	chains [maxSF + 1][]*chain // by spreading factor
}

// codes maps a codeKey to its *code, for the whole process.
var codes sync.Map

type codeKey struct {
	profile          frame.Profile
	size, readingLen int
	spec             frame.Spec
	early            bool
}

func codeFor(l *frame.Layout) *code {
	key := codeKey{l.Profile(), l.Size(), l.ReadingLen(), l.Spec(), l.IsEarly()}
	c, ok := codes.Load(key)
	if !ok {
		c, _ = codes.LoadOrStore(key, newCode(l))
	}
	return c.(*code)
}

// codeCache spares one goroutine the look-up for the few layouts that a fleet has, one for each data rate.
type codeCache [8]struct {
	layout *frame.Layout
	*code
}

func (c *codeCache) of(l *frame.Layout) *code {
	last := &c[l.Size()%len(c)]
	if last.layout != l {
		last.layout, last.code = l, codeFor(l)
	}
	return last.code
}

func newCode(l *frame.Layout) *code {
	c := &code{layout: l, bits: 8 * l.Size(), words: (l.Size() + 7) / 8, equations: l.Spec().CheckBits() + headerBits}
	for k := range l.Chunks() {
		from, to := l.Chunk(k)
		for i := 8 * from; i < 8*to; i++ {
			c.columns, c.chunkOf = append(c.columns, compact(l.Column(i))), append(c.chunkOf, uint8(k))
		}
		if l.Spec().ChunkCheckBits == 1 {
			c.parityAt = append(c.parityAt, uint16(8*to-1))
		}
	}
	for at := range c.bits {
		if l.Field(at) == frame.FieldAddr {
			c.addrAt = append(c.addrAt, uint16(at))
		}
		if c.hitsEnd(c.columns[at]) {
			c.bareAt = append(c.bareAt, uint16(at))
		}
	}
	c.readingOf = make([]uint16, c.bits)
	for i := range 8 * l.ReadingLen() {
		at := l.ReadingBit(i)
		c.readingAt, c.readingOf[at] = append(c.readingAt, uint16(at)), uint16(i)
		c.inReading.set(at)
	}
	c.halves, c.units, c.chains = slices.Repeat([]float32{0.5}, c.bits), slices.Repeat([]float32{1}, c.bits), newChains(c.bits)
	return c
}

// chainsAt takes any spreading factor that a station may claim.
func (c *code) chainsAt(sf uint8) []*chain {
	if sf > maxSF {
		sf = 0
	}
	return c.chains[sf]
}

// compact puts a syndrome's header beside its checks, so that the equations of
// a short frame fit one word.
func compact(s frame.Syndrome) vec {
	return vec{Lo: s.Lo<<headerBits | s.Hi>>(64-headerBits), Hi: s.Hi<<headerBits | s.Lo>>(64-headerBits)}
}

// syndrome returns what the flips that mend a frame must add up to.
func (c *code) syndrome(data []byte, addr frame.DevAddr, fcnt uint32) vec {
	return compact(c.layout.Syndrome(data).Xor(frame.HeaderSyndrome(addr, fcnt)))
}

// Most equations cover the whole frame. A chunk check covers only its chunk, and
// the prefix bits that are not folded only themselves, at the frame's end.

// global returns how many cover the whole frame.
func (c *code) global() int { return c.layout.Spec().ChecksumBits() + headerBits - c.unfolded() }

func (c *code) unfolded() int { return frame.PrefixBits - c.layout.Spec().FoldedAddrBits }

// hitsEnd reports whether a syndrome has any of those.
func (c *code) hitsEnd(s vec) bool {
	return s.Lo&(1<<frame.PrefixBits-1)>>c.layout.Spec().FoldedAddrBits != 0
}

// evidence returns how unlikely it is, in bits, that other damage gives the same
// syndrome. Most damage leaves most of the local equations at zero.
func (c *code) evidence(marks frame.Marks, syndrome vec) float32 {
	const someMarks, hitEnd = 1.5, 2.5
	spec := c.layout.Spec()
	n := float32(c.global()+max(spec.ChunkCheckBits-1, 0)*marks.Count()) + someMarks
	if c.hitsEnd(syndrome) {
		n += float32(c.unfolded()) + hitEnd
	}
	return n
}
