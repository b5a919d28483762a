package predict

import "slices"

// A recipe works out a fingerprint of the reading that a model expects, a word at a time. Every replica
// follows several for each reading, and most of a mask's bytes are only copies of the last reading's.
type recipe struct {
	mask  *mask
	words []recipeWord
}

// A recipeWord gives one of the mask's words: a constant, with some moves and guesses filled in.
type recipeWord struct {
	maskWord
	constant uint64
	moves    []move
	guesses  []placedGuess
}

// A move takes some bits of the word at a place in the last reading.
type move struct {
	from int
	bits uint64
}

type placedGuess struct {
	guess
	up uint // its place in the word, in bits
}

// anyPeriods asks for a recipe that holds at all the gaps of its sketch.
const anyPeriods = 0

func newRecipe(s *sketch, m *mask, periods int) recipe {
	r := recipe{mask: m}
	for _, w := range m.words {
		word := recipeWord{maskWord: w}
		for i := range 8 {
			if bits := w.bits & (0xff << (8 * i)); bits != 0 {
				word.add(s.guesses[w.at+i], i, m.n, periods)
			}
		}
		r.words = append(r.words, word)
	}
	return r
}

// add takes the guess for the word's ith byte.
func (w *recipeWord) add(g guess, i, n, periods int) {
	switch source, isCopy := g.source(n, periods); {
	case g.rule == constant:
		w.constant |= uint64(byte(g.by)) << (8 * i)
	case isCopy && source >= i:
		k := slices.IndexFunc(w.moves, func(m move) bool { return m.from == source-i })
		if k < 0 {
			k, w.moves = len(w.moves), append(w.moves, move{from: source - i})
		}
		w.moves[k].bits |= 0xff << (8 * i)
	default:
		w.guesses = append(w.guesses, placedGuess{g, uint(8 * i)})
	}
}

// source returns the byte of the last reading that a guess merely copies, if it does.
func (g *guess) source(n, periods int) (at int, isCopy bool) {
	switch {
	case g.rule == copied:
		at = int(g.at)
	case g.rule == shifted && periods != anyPeriods && int(g.by)*periods%8 == 0:
		at = int(g.at) + int(g.by)*periods/8
	default:
		return 0, false
	}
	return at, at >= 0 && at < n
}

// needsChanges reports whether it reads more of a view than a glance gives.
func (r *recipe) needsChanges() bool {
	return slices.ContainsFunc(r.words, func(w recipeWord) bool {
		return slices.ContainsFunc(w.guesses, func(g placedGuess) bool { return g.rule == trending || g.rule == copied && int(g.at) >= r.mask.n })
	})
}

// fingerprint is the mask's, of the expected reading under a key stream.
func (r *recipe) fingerprint(v *view, stream *[maxLen]byte) uint64 {
	h := r.mask.seed
	for k := range r.words {
		w := &r.words[k]
		word := w.constant
		for _, m := range w.moves {
			word |= le.Uint64(v.x[m.from:]) & m.bits // other features follow the reading
		}
		for i := range w.guesses {
			word |= uint64(w.guesses[i].of(v)) << (w.guesses[i].up & 63)
		}
		h = absorb(h, (word^le.Uint64(stream[w.at:]))&w.bits)
	}
	return mix(h)
}

// writeRecipes must follow the choice of m's masks and probes.
func (m *Model) writeRecipes() {
	for _, p := range m.probes {
		r := newRecipe(&m.sketches[sketchFor(p.periods)], p.mask, p.periods)
		m.recipes, m.probesNeedChanges = append(m.recipes, r), m.probesNeedChanges || r.needsChanges()
	}
	for k := range m.sketches {
		for _, mask := range m.masks {
			m.anyGap[k] = append(m.anyGap[k], newRecipe(&m.sketches[k], mask, anyPeriods))
		}
	}
}
