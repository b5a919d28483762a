package infer

import (
	"crypto/subtle"
	"math/bits"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/repair/gauss"
	"fernmoor.example/reweave/internal/repair/predict"
)

// A Glimpser mends the copies whose damage is plain to see, as nineteen in twenty are, in about 2 µs. History is all but sure of most of a
// frame's bits. It sets those, and solves for the others near any that it had to change. If that fails, it weighs each bit.
// Use one for each goroutine. The zero value is ready.
type Glimpser struct {
	*outline
	outlines outlines
	picker   Picker
	match    Match

	guess, best bitset
	copies      [maxCopies]located
	used        int
	system      system
	unknowns    [56]uint16 // fewer than a word has bits, or folding the equations would leave none spare

	expected, stream, rebuilt []byte
}

// located is a copy, with the odds that each pair of its bits is in a burst.
type located struct {
	differs bitset // from the guess
	odds    []int16
}

// spareEquations are left over to confirm a frame that is not weighed.
const spareEquations = 8

// Glimpse returns the frame that the match's sender has probably sent, or none. It is valid until the next call.
func (g *Glimpser) Glimpse(copies []repair.Copy, m *Match) repair.Candidate {
	g.expect(m)
	return g.mend(copies, m)
}

// PickAndGlimpse is Glimpse for the match that Picker.PickNear gives, if that is certain. Both are valid until the next call.
func (g *Glimpser) PickAndGlimpse(copies []repair.Copy, senders []Sender) (*Match, repair.Candidate) {
	if len(senders) == 1 && g.isNext(copies, &senders[0]) {
		return &g.match, g.mend(copies, &g.match)
	}
	if g.match = g.picker.PickNear(Match{}, copies, senders); !g.match.Certain() {
		return nil, repair.Candidate{}
	}
	return &g.match, g.Glimpse(copies, &g.match)
}

// isNext reports whether some copy is certainly a sender's next frame, as nearly all are. It asks the guess that a glimpse needs anyway.
func (g *Glimpser) isNext(copies []repair.Copy, s *Sender) bool {
	if !s.isPredictable() || s.Trace.Gap(s.Next) <= 0 {
		return false
	}
	g.stream = resize(g.stream, s.Layout.ReadingLen())
	clear(g.stream)
	(&frame.Session{Addr: s.Addr, AppSKey: s.AppKey}).KeyStream(1).XOR(g.stream, s.Next)
	m := &g.match
	*m = Match{Sender: *s, FCnt: s.Next, Likeness: predict.Certain, stream: g.stream}
	m.Layout, m.Model, m.AppKey, m.Elsewhere = s.Layout.At(int(copies[0].SF)), s.Model.At(s.Trace, s.Next), frame.Key{}, nil
	g.expect(m)
	return slices.ContainsFunc(copies, func(c repair.Copy) bool {
		if len(c.Frame) != m.Layout.Size() {
			return false
		}
		g.best.load(c.Frame)
		wrong := 0
		for w := range g.words {
			wrong += bits.OnesCount64((g.best[w] ^ g.guess[w]) & g.firm[w])
		}
		return wrong <= g.certainWithin
	})
}

// Forget drops the last match, which may hold a key.
func (g *Glimpser) Forget() { g.match = Match{} }

// mend follows expect.
func (g *Glimpser) mend(copies []repair.Copy, m *Match) repair.Candidate {
	g.used = 0
	for i := range copies {
		if data := copies[i].Frame; len(data) == m.Layout.Size() && g.used < maxCopies {
			if g.mendShown(&g.copies[g.used], data, m) {
				return repair.Candidate{Frame: g.rebuilt, Likely: true}
			}
			g.used++
		}
	}
	if g.used == 0 {
		return repair.Candidate{}
	}
	return g.mendWeighed(m)
}

// Expected returns the reading that the last Glimpse went by.
func (g *Glimpser) Expected() []byte { return g.expected }

// expect lays the guess out as a frame.
func (g *Glimpser) expect(m *Match) {
	var space [frame.MaxSize]byte
	var cipher [frame.MaxReadingLen]byte
	g.expected = resize(g.expected, m.Layout.ReadingLen())
	g.outline = g.outlines.of(m.Layout, m.Model.Guess(g.expected, m.Trace, m.FCnt))
	subtle.XORBytes(cipher[:], g.expected, m.stream)
	data := space[:m.Layout.Size()]
	m.Layout.PutNwkAddr(data, m.Addr.NwkAddr())
	m.Layout.PutCipher(data, cipher[:len(g.expected)])
	g.guess.load(data)
	prefix := compact(frame.HeaderSyndrome(m.Addr, 0))
	for _, at := range g.bareAt {
		if g.hitsEnd(g.columns[at].And(prefix)) {
			g.guess.set(int(at))
		}
	}
}

// mendShown sets a copy's fixed bits, and solves for the soft bits near any that it had to change. It folds the equations into one word, and checks all of them afterwards.
func (g *Glimpser) mendShown(c *located, data []byte, m *Match) bool {
	c.differs.load(data)
	for w := range g.words {
		c.differs[w] ^= g.guess[w]
		g.best[w] = g.guess[w] ^ c.differs[w]&^g.fixed[w]
	}
	n := 0
	for i := 0; i < len(reaches) && n == 0; i++ {
		n = g.listNear(&c.differs, g.near[i])
	}
	if n == 0 {
		return false
	}
	g.rebuilt = g.best.appendBytes(g.rebuilt[:0], len(data))
	s, target := &g.system, g.syndrome(g.rebuilt, m.Addr, m.FCnt)
	folded := &s.columns.Lo
	folded[n] = target.Lo ^ target.Hi
	if settled := gauss.Reduce(s.columns, &s.pivotOf, n, false); folded[n]&^settled.Lo != 0 {
		return false
	}
	for i, at := range g.unknowns[:n] {
		flip := folded[n] >> s.pivotOf[i] & 1
		g.rebuilt[at/8] ^= byte(flip) << (at % 8)
		target.Hi ^= g.columns[at].Hi & -flip
	}
	return target.Hi == 0
}

// listNear makes unknowns of the soft bits near the fixed ones that differ. It returns their number, or 0 if they are too many.
func (g *Glimpser) listNear(differs *bitset, near []softSpan) (n int) {
	if g.system.columns == nil {
		g.system.columns = new(gauss.Columns)
	}
	most, open := min(g.global()-spareEquations, len(g.unknowns)), softSpan{}
	take := func() {
		if size := int(open.to - open.from); n+size <= most {
			copy(g.unknowns[n:], g.soft[open.from:open.to])
			copy(g.system.columns.Lo[n:], g.folded[open.from:open.to])
		}
		n += int(open.to - open.from)
	}
	for w := range g.words {
		for wrong := differs[w] & g.fixed[w]; wrong != 0; wrong &= wrong - 1 {
			next := near[64*w+bits.TrailingZeros64(wrong)]
			if next.from > open.to {
				take()
				open.from = next.from
			}
			open.to = next.to
		}
	}
	if take(); n > most {
		return 0
	}
	return n
}
