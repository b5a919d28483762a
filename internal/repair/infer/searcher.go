// Package infer repairs damaged copies with a prediction of the reading.
//
// A meter's history says what its next reading will probably be. Encrypted for the
// expected counter, that is one more copy, with a confidence for each bit. It shows
// who sent a frame, where most damage is, and what belongs there. The keyless checks
// settle what is left.
//
// A [Picker] finds the sender, a [Glimpser] the frame if that is easy, and a [Searcher] all candidates.
// The package is pure,
// and counts work rather than time. It never holds a network key, so the tag cannot
// help to build a candidate, and still judges each alone.
package infer

import (
	"bytes"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
)

// A Searcher is all of repair: the search with a prediction, and the blind one of
// package repair where that may find more. Use one for each goroutine.
type Searcher struct {
	blind     *repair.Solver
	glimpser  Glimpser
	decoder   decoder
	lister    lister
	expected  []byte
	copies    []repair.Copy
	out, both []repair.Candidate
	frames    []byte // of both
}

// NewSearcher returns a searcher that shares a blind solver, which must not be
// used while its result is.
func NewSearcher(blind *repair.Solver) *Searcher { return &Searcher{blind: blind} }

// Worked returns the work of all its searches so far, and of its blind solver's, in about nanoseconds.
func (s *Searcher) Worked() int {
	return s.decoder.worked + s.decoder.work + s.lister.worked + s.lister.work + s.blind.Worked()
}

// Candidates returns what the copies may have been, likeliest first. Their layout
// is l, unless m has found a sender. Without one, it is the blind solver's result.
// Full and Deep leave out what Quick gives for the same arguments. The result is
// valid until the next call.
func (s *Searcher) Candidates(l *frame.Layout, copies []repair.Copy, m *Match, hints repair.Hints, effort repair.Effort) []repair.Candidate {
	found := s.usual(l, copies, m, hints, effort)
	if m.Certain() {
		l = m.Layout
	}
	if effort == repair.Quick || l.CheckBytes() == 0 {
		return found
	}
	// A full frame of a usual size may be explicit, with other bytes in place of its checks.
	// That is so even if a usual one seems likely: two explicit copies may be one burst away from such a frame.
	s.both, s.frames = s.both[:0], s.frames[:0]
	s.keep(found[:min(len(found), repair.MaxCandidates-explicitRoom)])
	other := Match{}
	if m.Certain() && l.CheckBytes() >= explicitBytes {
		other = *m
		other.Layout = l.Unchecked()
	}
	s.keep(slices.DeleteFunc(s.usual(l.Code(), copies, &other, hints, repair.Quick), func(c repair.Candidate) bool { return l.Intact(c.Frame) }))
	slices.SortStableFunc(s.both, func(a, b repair.Candidate) int { return rankOf(a) - rankOf(b) })
	return s.both[:min(len(s.both), repair.MaxCandidates)]
}

// explicitBytes is the least that an explicit frame has after its payload.
const explicitBytes = 2

// explicitRoom candidates, which is all that a Quick search gives, may be of explicit frames.
const explicitRoom = 20

// keep copies candidates to s.both, out of the way of the next search.
func (s *Searcher) keep(candidates []repair.Candidate) {
	for _, c := range candidates {
		s.frames = append(s.frames, c.Frame...)
		c.Frame = s.frames[len(s.frames)-len(c.Frame):]
		s.both = append(s.both, c)
	}
}

// usual is Candidates for frames that satisfy all of their layout's equations.
func (s *Searcher) usual(l *frame.Layout, copies []repair.Copy, m *Match, hints repair.Hints, effort repair.Effort) []repair.Candidate {
	if !m.Found() {
		return s.blind.Candidates(l, copies, hints, effort)
	}
	plain := s.glance(copies, m, hints)
	if len(plain) > 0 && effort == repair.Quick {
		return plain
	}
	s.out = append(s.out[:0], s.decoder.candidates(copies, m, &hints, effort, len(plain) == 0)...)
	s.expected = s.decoder.expected
	// The decoder's odds take the match and its model for granted. If the match is weak, being sure must not hide what the copies show.
	if m.Certain() && (s.decoder.sure || effort != repair.Quick && (hints.Brief || !s.needsBlind(m))) {
		if len(plain) == 0 {
			return s.out
		}
		effort = repair.Quick // which a wrong glance has cut short
	}
	if m.Certain() {
		l, copies = m.Layout, s.withSender(copies, m)
	}
	found := len(s.out)
	for _, c := range s.blind.Candidates(l, copies, hints, effort) {
		unrelated := m.Certain() && !m.fits(c.Frame)
		if !unrelated && !slices.ContainsFunc(s.out[:found], func(o repair.Candidate) bool { return bytes.Equal(o.Frame, c.Frame) }) {
			s.out = append(s.out, c)
		}
	}
	slices.SortStableFunc(s.out, func(a, b repair.Candidate) int { return rankOf(a) - rankOf(b) })
	return s.out[:min(len(s.out), repair.MaxCandidates)]
}

// glance returns the sender's frame if its damage is plain to see, or several copies show it between them. That takes a fraction of the time.
func (s *Searcher) glance(copies []repair.Copy, m *Match, hints repair.Hints) []repair.Candidate {
	if !m.Certain() || hints.Glimpsed && len(copies) == 1 {
		return nil
	}
	if rebuilt := s.glimpser.Glimpse(copies, m); rebuilt.Likely {
		s.out, s.expected = append(s.out[:0], rebuilt), s.glimpser.Expected()
		return s.out
	}
	if s.expected = nil; len(copies) < 2 {
		return nil
	}
	found := s.blind.Glance(m.Layout, s.withSender(copies, m), hints)
	if len(found) == 0 || !m.fits(found[0].Frame) {
		return nil
	}
	return found
}

// Expected returns the reading that history expected in the last search, whose match must
// have been Found. It is empty if that needed no prediction, and valid until the next.
func (s *Searcher) Expected() []byte { return s.expected }

func rankOf(c repair.Candidate) int {
	if c.Likely {
		return 0
	}
	return 1
}

// needsBlind reports whether the blind solver's expensive searches can add anything.
// They are better only at damage that nothing shows, and there is much of that
// only where over a third of a frame cannot be predicted.
func (s *Searcher) needsBlind(m *Match) bool {
	d := &s.decoder
	unseen := d.bits - len(d.addrAt) - len(d.readingAt) + int(m.Model.Surprise())
	return 3*unseen > d.bits
}

// withSender returns the copies with what the match says of their addresses.
func (s *Searcher) withSender(copies []repair.Copy, m *Match) []repair.Copy {
	s.copies = append(s.copies[:0], copies...)
	for i := range s.copies {
		c := &s.copies[i]
		c.Counters = repair.NoMeters()
		if m.Layout.NwkAddr(c.Frame) == m.Addr.NwkAddr() {
			c.Counters.Add(m.FCnt)
		}
	}
	return s.copies
}
