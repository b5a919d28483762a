package repair

import (
	"math"
	"sync"
	"sync/atomic"

	"fernmoor.example/reweave/frame"
)

const minSF, maxSF = 7, 12

// code is a layout seen as equations, with the tables that solve them fast. It
// is immutable, and shared by all Solvers of a format.
//
// The equations are the chunk checks, the checksum and the address prefix, in
// that order from bit 0 of a vec. A prefix bit that the hints do not give
// becomes one more unknown, so the tables do not depend on the hints.
type code struct {
	layout      *frame.Layout
	spec        frame.Spec
	bits, words int     // in a frame
	equations   int     // how many there are
	global      int     // how many of them cover the whole frame
	columns     []vec   // what flipping each frame bit does to them
	counters    []uint8 // and to the counter
	chunkOf     []uint8
	addressBits int // the NwkAddr lies within so many of the first

	bitLine, tailLine *line
	// lines[sf] has the bit line, and then the symbol lines of that SF.
	lines [maxSF + 1][]*line

	hash         linearHash   // of the checks only, since the prefix may be unknown
	hashes       []uint32     // of each column
	pairs        index        // see indexPairs
	byCheck      [][][]uint16 // see groupByCheck
	scatterCosts []float32
}

func newCode(l *frame.Layout) *code {
	spec := l.Spec()
	c := &code{
		layout: l, spec: spec, bits: 8 * l.Size(), words: (l.Size() + 7) / 8,
		equations: spec.CheckBits() + frame.PrefixBits, global: spec.ChecksumBits() + spec.FoldedAddrBits,
	}
	for k := range l.Chunks() {
		from, to := l.Chunk(k)
		for i := 8 * from; i < 8*to; i++ {
			c.columns, c.chunkOf = append(c.columns, c.compact(l.Column(i))), append(c.chunkOf, uint8(k))
		}
	}
	zeros, flipped := make([]byte, l.Size()), make([]byte, l.Size())
	for i := range c.bits {
		flipped[i/8] = 1 << (i % 8)
		c.counters = append(c.counters, uint8(l.Counter(flipped)^l.Counter(zeros)))
		if l.NwkAddr(flipped) != 0 {
			c.addressBits = i + 1
		}
		flipped[i/8] = 0
	}
	for i := range spec.CheckBits() {
		c.hash.set(i, scramble(i))
	}
	for i := spec.CheckBits(); i < c.equations; i++ {
		c.hash.set(i, 0)
	}
	for _, column := range c.columns {
		c.hashes = append(c.hashes, c.hash.of(column))
	}
	c.bitLine, c.tailLine = newBitLine(c), newTailLine(c)
	for sf := range c.lines {
		c.lines[sf] = []*line{c.bitLine}
		// With an explicit header, the header's block takes the payload's first
		// SF-7 nibbles. With an implicit one, or another radio, it may not.
		if width := frame.BitsPerSymbol(sf); sf == minSF {
			c.lines[sf] = append(c.lines[sf], newSymbolLine(c, width, 0, headedSymbols, alignedSymbols))
		} else if sf > minSF {
			c.lines[sf] = append(c.lines[sf], newSymbolLine(c, width, sf-minSF, headedSymbols), newSymbolLine(c, width, 0, alignedSymbols))
		}
	}
	c.pairs = c.indexPairs()
	c.byCheck, c.scatterCosts = c.groupByCheck(), scatterCosts(c.bits)
	return c
}

// compact keeps the equations of a syndrome.
func (c *code) compact(s frame.Syndrome) vec {
	prefix := s.Hi >> (frame.SyndromePrefixAt - 64) & (1<<frame.PrefixBits - 1)
	return s.And(c.layout.CheckMask()).Xor(c.prefixField(prefix))
}

func (c *code) prefixField(prefix uint64) vec {
	return frame.SyndromeField(prefix, c.spec.CheckBits())
}

// linesAt returns the ways in which a burst may lie in a copy received at sf.
func (c *code) linesAt(sf uint8) []*line {
	if sf > maxSF {
		sf = 0
	}
	return c.lines[sf]
}

// marks returns the chunks whose checks fail in a syndrome.
func (c *code) marks(s vec) (m frame.Marks) {
	for k := range c.spec.Chunks {
		m |= frame.Marks(min(c.checkOf(s, k), 1)) << k
	}
	return m
}

// evidence returns how unlikely it is, in bits, that damage of some other shape
// gives the same syndrome as a given error pattern. Chunk checks count for less
// than their length, because most damage leaves most of them at zero.
func (c *code) evidence(marks frame.Marks) float32 {
	if c.spec.ChunkCheckBits == 0 {
		return float32(c.global)
	}
	values := float32(c.spec.ChunkCheckBits - 1)
	return float32(c.global) + 0.85*float32(c.spec.Chunks) + values*float32(marks.Count())
}

// reach is about the longest burst, in bits, that the equations determine.
func (c *code) reach() int { return c.global + 3*c.spec.ChunkCheckBits/2 }

// roomy reports whether there are equations enough for two ordinary bursts.
func (c *code) roomy() bool { return c.reach() >= 3*maxShorter/2 }

func log2(x float64) float32 { return float32(math.Log2(x)) }

// solveWork is the work of one anchor.solve.
func (c *code) solveWork() int { return 8 + c.equations/3 }

// codeKey tells codes apart, those of custom formats too. Layouts that share one differ only in
// which bits are the reading, and a code does not look at that.
type codeKey struct {
	size int
	spec frame.Spec
}

// A lazyCode is built when it is first needed, which takes 15 to 600 ms.
type lazyCode struct {
	once sync.Once
	code atomic.Pointer[code]
}

// codes maps a codeKey to its *lazyCode, for all the Solvers of a process.
var codes sync.Map

func lazyCodeOf(l *frame.Layout) *lazyCode {
	key := codeKey{l.Size(), l.Spec()}
	lazy, ok := codes.Load(key)
	if !ok {
		lazy, _ = codes.LoadOrStore(key, new(lazyCode))
	}
	return lazy.(*lazyCode)
}

func codeOf(l *frame.Layout) *code {
	lazy := lazyCodeOf(l)
	lazy.once.Do(func() { lazy.code.Store(newCode(l)) })
	return lazy.code.Load()
}

// Ready reports whether a search in l would start at once, with no tables to build.
func Ready(l *frame.Layout) bool { return lazyCodeOf(l).code.Load() != nil }

// Prepare builds all the tables that searches in a layout may need, which a node leaves until they do.
func Prepare(l *frame.Layout) {
	codeOf(l.Code())
	c := codeOf(l)
	for _, lines := range c.lines {
		for _, ln := range lines {
			if c.hasRuns() {
				ln.runPairs.need(c, ln)
			}
			if c.hasTriples(ln) {
				ln.triples.need(c, ln)
			}
		}
	}
}

// TableBytes returns about how much memory the tables of a layout of lean's code take.
func TableBytes(l *frame.Layout) int {
	size := l.Size()
	bytes := 1100*size*size + 30_000*size
	if size <= runsBytes {
		bytes += 1500 * size * size
	}
	if size <= triplesBytes {
		bytes += 60 * size * size * size
	}
	return bytes
}

// Forget frees a layout's tables, once no search uses them.
func Forget(l *frame.Layout) { codes.Delete(codeKey{l.Size(), l.Spec()}) }
