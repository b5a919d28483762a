// Package trellis repairs plain frames. They have no checks but the radio's CRC, and a trial of their short MIC is dear.
// So it does not just rank what the copies may have been. It gives each candidate its chance of being right.
//
// A graph joins what a meter was expected to send with each copy's damage, nibble by nibble. Its paths are frames.
// The package is pure. It holds no network key, and counts work rather than time.
package trellis

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair/predict"
)

// Copy is one station's reception of a frame that failed the radio's CRC.
type Copy struct {
	Frame  []byte
	CRC    uint16 // as it was received, if HasCRC
	HasCRC bool
	SF     uint8
}

func (c Copy) appendNibbles(dst []uint8) []uint8 {
	for _, b := range c.Frame {
		dst = append(dst, b&15, b>>4)
	}
	for i := 0; c.HasCRC && i < 2*crcLen; i++ {
		dst = append(dst, uint8(c.CRC>>(4*i)&15))
	}
	return dst
}

// A Candidate is a body, which is a frame without its MIC, and the MICs that it may have been sent with.
type Candidate struct {
	Body []byte
	// MICs has the likeliest first, and Chances that of each whole frame being the one that was sent.
	MICs    []uint32
	Chances []float32
	// BodyChance is that of the body being right. NearChance is that of its true MIC also being listed, or near a copy's.
	BodyChance, NearChance float32

	Session uint64
	// FCnt and Expected, the reading that was predicted, are set if history was used.
	FCnt     uint32
	Expected []byte

	of     int     // the suspect
	listed float64 // the weight of its frames that were found
	frames []weighted
}

type weighted struct {
	mic    uint32
	weight float64
}

const (
	// mostCopies are joined in a graph. A fourth seldom adds to them.
	mostCopies = 3
	// These bound a result.
	mostCandidates, mostMICs = 8, 8
	// leastChance is that of the least likely frame that is worth offering.
	leastChance = 0x1p-9
	// shared is the chance that all copies have one copy's damage, as from an interferer beside the meter.
	shared = 0.01
	// crcPasses is how often a wrong frame fits a received CRC.
	crcPasses = 0x1p-16
	// mostSteps bounds the walks of one search, at a few nanoseconds each.
	mostSteps = 12_000
)

// Solver holds the scratch space of searches. Use one for each goroutine. The zero value is ready.
type Solver struct {
	channels channels
	builder  builder

	// Of the present search.
	size     int
	distinct int // how many of its copies differ
	copies   []Copy
	heard    [][]uint8 // their nibbles, the longest first
	suspects []suspect
	graphs   [mostSuspects]graph
	glancing bool // see glance.go
	found    []Candidate

	nibbles    [mostCopies][]uint8
	accounts   []account
	others     [mostCopies][]float32
	priors     []*bytePrior
	space      []*bytePrior
	prediction predict.Prediction
	pad, path  []byte
	weights    []farWeights
}

// take keeps the different copies that are most like the rest, and reports whether there are any.
func (s *Solver) take(copies []Copy) bool {
	s.copies = s.copies[:0]
	for _, c := range copies {
		if len(c.Frame) != len(copies[0].Frame) || len(c.Frame) < leastSize || len(c.Frame) > frame.MaxSize {
			continue
		}
		// Two stations seldom have the same damage by chance, so the second is no further evidence.
		at := slices.IndexFunc(s.copies, func(o Copy) bool {
			return bytes.Equal(o.Frame, c.Frame) && (!o.HasCRC || !c.HasCRC || o.CRC == c.CRC)
		})
		if at < 0 {
			s.copies = append(s.copies, c)
		} else if c.HasCRC {
			s.copies[at] = c
		}
	}
	if s.distinct = len(s.copies); s.distinct == 0 {
		return false
	}
	distance := func(a Copy) (d int) {
		for _, b := range copies {
			for i := range min(len(a.Frame), len(b.Frame)) {
				d += bits.OnesCount8(a.Frame[i] ^ b.Frame[i])
			}
		}
		return d
	}
	if s.distinct > 2 {
		slices.SortStableFunc(s.copies, func(a, b Copy) int { return distance(a) - distance(b) })
	}
	s.size, s.copies, s.heard = len(copies[0].Frame), s.copies[:min(s.distinct, mostCopies)], s.heard[:0]
	for i, c := range s.copies {
		s.nibbles[i] = c.appendNibbles(s.nibbles[i][:0])
		s.heard = append(s.heard, s.nibbles[i])
	}
	slices.SortStableFunc(s.heard, func(a, b []uint8) int { return len(b) - len(a) })
	return true
}

func (s *Solver) listAccounts(lore *Lore) {
	channels := s.channels.of(lore, s.size, s.copies[0].SF)
	s.accounts = s.accounts[:0]
	for k, ch := range channels {
		s.accounts = append(s.accounts, account{share: lore.kinds[k], channel: ch, copies: s.heard})
	}
	for i := 0; i < len(s.heard) && len(s.heard) > 1; i++ {
		s.others[i] = s.others[i][:0]
		for range s.heard[0] {
			s.others[i] = append(s.others[i], 1)
		}
		for j, other := range s.heard {
			if j != i {
				channels[bitBursts].follow(s.heard[i], other, func(n int, chance float32) { s.others[i][n] *= chance })
			}
		}
		if len(s.heard[i]) == len(s.heard[0]) {
			s.accounts = append(s.accounts, account{shared / float32(len(s.heard)), channels[bitBursts], s.heard[i : i+1], s.others[i]})
		}
	}
}

// logStranger returns the binary logarithm of the copies' chance if no suspect sent them, but some meter
// whose address is damaged or unknown. Only the type, the prefix, the flags and the port of such a frame are not random.
func (s *Solver) logStranger() float64 {
	const foreseenBits = 25 + 7 + 6 + 6 + 6 // there are as many meters as addresses under the prefix
	const beyondDoubt = 100
	if len(s.heard) == 1 {
		return foreseenBits - 4*float64(len(s.heard[0]))
	}
	if s.expectAnything(); s.suspects[0].fit > beyondDoubt || !s.builder.build(&s.graphs[0], s.priors, s.accounts, s.size, grain{0x1p-8, 0x1p-8}) {
		return math.Inf(-1)
	}
	return foreseenBits + s.graphs[0].logTotal
}

func (s *Solver) grainFor(who *suspect) grain {
	switch {
	case s.glancing:
		return rough
	case who.model != nil && len(s.heard) > 1:
		return fine
	}
	return coarse
}

// Candidates returns what the copies of the last Identify may have been, likeliest first. The result is valid until the next call.
func (s *Solver) Candidates(lore *Lore) []Candidate {
	if s.found = s.found[:0]; len(s.suspects) == 0 {
		return nil
	}
	s.listAccounts(lore)
	logStranger := s.logStranger()
	if s.hasCRC() && s.glance(lore, logStranger) {
		return s.found
	}
	return s.search(lore, logStranger)
}

func (s *Solver) hasCRC() bool { return len(s.heard[0]) > 2*s.size }

// search builds each suspect's graph, and weighs the frames that it lists in them.
func (s *Solver) search(lore *Lore, logStranger float64) []Candidate {
	hasCRC := s.hasCRC()
	s.found = s.found[:0]
	var shares [mostSuspects]float64
	var expected [mostSuspects][]byte
	logBest := logStranger
	for i := range s.suspects {
		who, g := &s.suspects[i], &s.graphs[i]
		s.expect(who, lore)
		if g.hasCRC, shares[i] = hasCRC, math.Inf(-1); s.builder.build(g, s.priors, s.accounts, s.size, s.grainFor(who)) {
			shares[i] = g.logTotal + math.Log2(float64(who.share))
			logBest = max(logBest, shares[i])
		}
		for j := 0; who.model != nil && j < len(s.prediction.Bytes); j++ {
			expected[i] = append(expected[i], s.prediction.Bytes[j].Best())
		}
	}
	if math.IsInf(logBest, -1) {
		return nil
	}
	total := math.Exp2(logStranger - logBest)
	for i := range s.suspects {
		shares[i] = math.Exp2(shares[i] - logBest)
		total += shares[i]
	}
	for i := range s.suspects {
		shares[i] /= total
	}
	s.weigh(shares[:len(s.suspects)], s.list(shares[:len(s.suspects)], hasCRC), hasCRC)
	for i := range s.found {
		c := &s.found[i]
		who := &s.suspects[c.of]
		c.Session, c.FCnt, c.Expected = who.Session, who.fcnt, expected[c.of]
	}
	return s.found
}

// list finds the likeliest frames, given each graph's share of all weight, and returns the weight that it has not looked at.
// With a CRC, each frame that is ruled out makes the one that fits more certain, so it goes on while that helps.
func (s *Solver) list(shares []float64, hasCRC bool) (unseen float64) {
	s.path = slices.Grow(s.path[:0], len(s.heard[0]))[:len(s.heard[0])]
	w := walk{left: mostSteps, nibbles: s.path}
	if unseen = 1; s.glancing {
		w.left = glanceSteps
	}
	for least := float64(leastChance) / 2; ; least /= 8 {
		rest, best := 1.0, 0.0
		before := s.found
		s.found = nil
		for i, share := range shares {
			if share < least {
				continue
			}
			w.graph, w.least = &s.graphs[i], float32(least/share)
			w.found = func(weight float32, nibbles []uint8) { best = max(best, s.note(i, share*float64(weight), nibbles)) }
			if !w.run() { // the last round was whole, and so is the better one
				s.found = before
				return unseen
			}
			rest -= share * w.visited
		}
		if s.glancing {
			if unseen = max(rest, 0) + leftOut; best > unseen || least < glanceLeast {
				return unseen
			}
		} else if unseen = max(rest, float64(coarse.body)); !hasCRC || unseen < best/8 || least < unseen*crcPasses {
			return unseen
		}
	}
}

// note adds a frame's weight under one account, and returns all that it has.
func (s *Solver) note(of int, weight float64, nibbles []uint8) float64 {
	var space [frame.MaxSize]byte
	for i := range s.size {
		space[i] = nibbles[2*i] | nibbles[2*i+1]<<4
	}
	body, mic := space[:s.size-micLen], binary.LittleEndian.Uint32(space[s.size-micLen:])
	at := slices.IndexFunc(s.found, func(c Candidate) bool { return c.of == of && bytes.Equal(c.Body, body) })
	if at < 0 {
		at, s.found = len(s.found), append(s.found, Candidate{Body: slices.Clone(body), of: of})
	}
	c := &s.found[at]
	if at = slices.IndexFunc(c.frames, func(f weighted) bool { return f.mic == mic }); at < 0 {
		at, c.frames = len(c.frames), append(c.frames, weighted{mic: mic})
	}
	c.listed += weight
	c.frames[at].weight += weight
	return c.frames[at].weight
}

// A start is a node at which a body ends, with that body's weight.
type start struct {
	node   int32
	weight float32
}

// weigh turns the weights of s.found into chances, and keeps the best.
func (s *Solver) weigh(shares []float64, unseen float64, hasCRC bool) {
	evidence, passes := 1.0, 1.0
	if hasCRC {
		evidence, passes = unseen*crcPasses, crcPasses
		for _, c := range s.found {
			evidence += c.listed
		}
	}
	for _, c := range s.found {
		slices.SortStableFunc(c.frames, func(a, b weighted) int { return cmp.Compare(b.weight, a.weight) })
	}
	s.found = slices.DeleteFunc(s.found, func(c Candidate) bool { return c.frames[0].weight < leastChance*evidence })
	slices.SortStableFunc(s.found, func(a, b Candidate) int { return cmp.Compare(b.frames[0].weight, a.frames[0].weight) })
	s.found = s.found[:min(len(s.found), mostCandidates)]
	for i := range s.found {
		c := &s.found[i]
		for _, f := range c.frames[:min(len(c.frames), mostMICs)] {
			if f.weight >= leastChance*evidence {
				c.MICs, c.Chances = append(c.MICs, f.mic), append(c.Chances, float32(f.weight/evidence))
			}
		}
		// right and near are parts of the weight that was not looked at. The likely MICs that were found are all near.
		right, near := s.weighBody(c, shares[c.of], func(others float64) bool { return !hasCRC || others < unseen && !s.glancing })
		if hasCRC {
			right, near = max(0, unseen-(1-right)), max(0, unseen-(1-near))
		} else {
			right, near = max(0, right-c.listed), max(0, near-c.listed)
		}
		doubt := 1e-6 // no model is better than this, nor than what its graph has left out
		if !hasCRC {
			doubt = max(doubt, float64(s.grainFor(&s.suspects[c.of]).body))
		}
		c.BodyChance, c.NearChance = float32(min((c.listed+right*passes)/evidence, 1-doubt)), float32(min((c.listed+near*passes)/evidence, 1-doubt))
		c.Chances[0] = min(c.Chances[0], c.NearChance)
	}
}

// weighBody returns the weight of all frames with a candidate's body, and of those whose MIC is near.
// The latter is left at 0 unless it matters, given the weight of all other bodies, and the body is likely.
func (s *Solver) weighBody(c *Candidate, share float64, matters func(others float64) bool) (right, near float64) {
	g := &s.graphs[c.of]
	s.path = Copy{Frame: c.Body}.appendNibbles(s.path[:0])
	starts := make([]start, 0, 8)
	for root := range g.columns[1] {
		if weight, at := g.follow(root, s.path); weight > 0 {
			starts, right = append(starts, start{at, weight}), right+share*float64(weight*g.nodes[at].beta)
		}
	}
	if right < 0.25 || !matters(1-right) {
		return right, 0
	}
	for _, heard := range s.heard {
		near = max(near, right-share*float64(s.far(g, starts, heard, nearnessAmong(s.distinct))))
	}
	return right, near
}
