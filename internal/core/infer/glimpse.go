package infer

import (
	"math/bits"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/repair"
)

// A Glimpser mends the copies whose damage is plain to see, as nine in ten are, in about 2 µs. It uses no
// probabilities. History is all but sure of most of a frame's bits, the firm ones. It sets those, and solves
// once for the other bits that lie near any which it had to change. Use one for each goroutine. The zero value is ready.
type Glimpser struct {
	*code
	codes       codeCache
	guess, firm bitset

	// best has each bit from the copy whose damage is furthest from it, and doubts says how far that is.
	best, heard    bitset
	doubts, itsOwn doubts

	unknowns []uint16
	columns  *columns
	pivots   [maxMoves]uint8

	expected, rebuilt []byte
}

// reaches are how many firm bits in a row a burst may have spared by chance, at either end.
var reaches = [...]int{1, 3, 6, 10}

// doubts has the bits that lie within each reach of a burst.
type doubts [len(reaches)]bitset

// spareEquations are left over to confirm a frame. A wrong one costs a dozen tag trials, since it is called likely.
const spareEquations = 8

// Glimpse returns the frame that the match's sender has probably sent, or nil. It is valid until the next call.
func (g *Glimpser) Glimpse(copies []repair.Copy, m *Match) []byte {
	g.expect(m)
	used := 0
	for _, c := range copies {
		if len(c.Frame) != m.Layout.Size() || used == maxCopies {
			continue
		}
		if used++; used == 1 {
			g.locate(c.Frame, &g.best, &g.doubts)
		} else {
			g.locate(c.Frame, &g.heard, &g.itsOwn)
			g.merge()
		}
	}
	if used == 0 {
		return nil
	}
	g.rebuilt = g.best.appendBytes(g.rebuilt[:0], m.Layout.Size())
	if !g.solve(g.syndrome(g.rebuilt, m.Addr, m.FCnt)) {
		return nil
	}
	return g.rebuilt
}

// Expected returns the reading that the last Glimpse went by.
func (g *Glimpser) Expected() []byte { return g.expected }

// expect lays the guess and its firm bits out as a frame.
func (g *Glimpser) expect(m *Match) {
	var space [2][frame.MaxSize]byte
	var cipher [frame.MaxReadingLen]byte
	g.code, g.expected = g.codes.of(m.Layout), resize(g.expected, m.Layout.ReadingLen())
	firm := m.Model.Guess(g.expected, m.Trace, m.FCnt)
	for i, v := range g.expected {
		cipher[i] = v ^ m.stream[i]
	}
	lay := func(dst *bitset, data []byte, addr frame.NwkAddr, reading []byte) {
		m.Layout.PutNwkAddr(data, addr)
		m.Layout.PutCipher(data, reading)
		dst.load(data)
	}
	lay(&g.guess, space[0][:m.Layout.Size()], m.Addr.NwkAddr(), cipher[:len(firm)])
	lay(&g.firm, space[1][:m.Layout.Size()], (^frame.DevAddr(0)).NwkAddr(), firm)
}

// locate sets a copy's firm bits, and finds the bursts that they show.
func (g *Glimpser) locate(data []byte, heard *bitset, d *doubts) {
	heard.load(data)
	for i := range d {
		clear(d[i][:g.words])
	}
	// A rank counts the firm bits before some bit.
	burst, lastRank, wordRank := span{}, 0, 0
	for w := range g.words {
		wrong := (heard[w] ^ g.guess[w]) & g.firm[w]
		heard[w] ^= wrong
		for ; wrong != 0; wrong &= wrong - 1 {
			at, rank := 64*w+bits.TrailingZeros64(wrong), wordRank+bits.OnesCount64(g.firm[w]&(wrong&-wrong-1))
			if burst.to > 0 && rank-lastRank > reaches[len(reaches)-1] {
				g.surround(burst, d)
				burst.to = 0
			}
			if burst.to == 0 {
				burst.from = at
			}
			burst.to, lastRank = at+1, rank
		}
		wordRank += bits.OnesCount64(g.firm[w])
	}
	if burst.to > 0 {
		g.surround(burst, d)
	}
}

func (g *Glimpser) surround(burst span, d *doubts) {
	before, after, passed := burst.from, burst.to-1, -1
	for i, reach := range reaches {
		for ; passed < reach; passed++ {
			before, after = g.firm.before(before), g.firm.after(after, g.bits)
		}
		d[i].setSpan(span{before + 1, after})
	}
}

// merge takes what the copy just heard knows better. Where it differs and knows no better, one of the two has a burst that nothing shows.
func (g *Glimpser) merge() {
	for w := range g.words {
		var better, worse uint64
		for i := range g.doubts {
			better, worse = better|g.doubts[i][w]&^g.itsOwn[i][w], worse|g.itsOwn[i][w]&^g.doubts[i][w]
		}
		differs := g.best[w] ^ g.heard[w]
		disputed := differs &^ (g.doubts[1][w] | g.itsOwn[1][w])
		g.best[w] ^= differs & better
		for i := range g.doubts {
			g.doubts[i][w] = g.doubts[i][w]&g.itsOwn[i][w] | disputed
		}
	}
}

// listUnknowns takes the nearest doubts first. Any equations that are left go to the frame's end, where no firm bit can show a burst.
func (g *Glimpser) listUnknowns() {
	const mostFolded = 60
	most, list, taken := min(g.global()+len(g.bareAt)-spareEquations, mostFolded), append(g.unknowns[:0], g.bareAt...), &g.heard
	copy(taken[:g.words], g.firm[:])
	for _, at := range list {
		taken.set(int(at))
	}
	for i := range g.doubts {
		for w := range g.words {
			for fresh := g.doubts[i][w] &^ taken[w]; fresh != 0; fresh &= fresh - 1 {
				list = append(list, uint16(64*w+bits.TrailingZeros64(fresh)))
			}
			taken[w] |= g.doubts[i][w]
		}
	}
	for at := g.bits - 1; at >= 0 && len(list) < most; at-- {
		if taken.bit(at) == 0 {
			list = append(list, uint16(at))
		}
	}
	g.unknowns = list[:min(len(list), most)]
}

// solve flips the unknowns that explain a syndrome, if any do. It folds the equations into one word, and checks all of them afterwards.
func (g *Glimpser) solve(target vec) bool {
	if g.listUnknowns(); g.columns == nil {
		g.columns = new(columns)
	}
	n, folded := len(g.unknowns), &g.columns.lo
	for i, at := range g.unknowns {
		folded[i] = g.code.columns[at].Lo ^ g.code.columns[at].Hi
	}
	folded[n] = target.Lo ^ target.Hi
	if settled := widest.reduce(g.columns, &g.pivots, n, false); folded[n]&^settled.Lo != 0 {
		return false
	}
	for i, at := range g.unknowns {
		flip := folded[n] >> g.pivots[i] & 1
		g.rebuilt[at/8] ^= byte(flip) << (at % 8)
		target.Hi ^= g.code.columns[at].Hi & -flip
	}
	return target.Hi == 0
}
