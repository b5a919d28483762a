// Package repair turns damaged copies of a transmission into candidates: frames
// that pass every keyless check, likeliest first. Only the tag can say which, if
// any, the meter sent.
//
// The package is pure. It holds no keys, looks nothing up, and counts work
// rather than time, so the same copies always give the same candidates.
//
// # With a prediction
//
//   - The search compares the copies with each plausible sender's predicted ciphertext, for its next 28 counters and
//     for others after an outage. A close match of the reading, or of its start or end, gives the sender and the
//     counter.
//   - It locates the bursts from where a copy differs, with a Markov chain for each kind of damage, and lets the
//     equations settle the least certain bits.
//   - It draws likely places for bursts in the tag and the checks, which no comparison shows. It also supposes that
//     unexpected bytes were really sent, as in a leak or an alarm.
//
// # Solving blind
//
// With no sender, the solver tries choices among the copies, bursts of bits or of LoRa symbols, three lone symbols, a
// lost tail, and scattered bits. Three things rank its solutions.
//
//   - Each node learns which kinds of damage its network has. No station gives over a ninth of that sample, so a
//     network of fewer stations keeps the defaults.
//   - A wrong solution has a random counter, so only those near a counter that a meter at the address may use go on.
//   - A meter gets fewer unlikely candidates from stations that do not usually hear its neighbours.
//
// # Conformant frames
//
// A conformant frame has no checks, so the search lists the readings that history and the copies make likely: 4 at
// once, and 2 s later 256, or 4,096 on a calm node. The leader weighs each one's tag.
package repair

import "fernmoor.example/reweave/frame"

const (
	// MaxCopies is how many copies of a group are used. Later ones are ignored.
	MaxCopies = 16
	// MaxCandidates bounds the result of Solver.Candidates.
	MaxCandidates = 192
)

// Copy is one station's reception of a transmission.
type Copy struct {
	Frame []byte
	Marks frame.Marks
	SF    uint8   // spreading factor; 0 if unknown
	RSSI  float32 // dBm
	SNR   float32 // dB
	// Counters are those at the address that the copy shows.
	Counters Counters
}

// Effort is how hard to search.
type Effort uint8

const (
	// Quick is cheap enough to run whenever a copy arrives.
	Quick Effort = iota
	// Full is for when Quick has failed on the same copies and no clean copy
	// has come. It leaves out the candidates that Quick gave.
	Full
	// Deep is Full with longer shots, for when the risk budget has some to spare.
	Deep
)

// Candidate is a frame that passes the chunk checks and the checksum.
type Candidate struct {
	Frame []byte
	// Likely is set if the candidate is probably what was sent, and so is worth
	// a tag trial even with a counter far from the expected one.
	Likely bool
	// Firm is set if it is seldom wrong, and so is worth keeping until its meter's keys come.
	Firm bool
	// Sure is set if it is all but certain, and so is worth a search for its counter too.
	Sure bool
}

// Solver holds the scratch space of searches. Use one for each goroutine.
type Solver struct {
	layout *frame.Layout // of the last search
	code   *code
	search *planner
	out    []Candidate
	frames [MaxCandidates][8 * len(pattern{})]byte
}

// NewSolver returns a solver for frames of any layout. It builds the tables of a
// format's usual frames at once, and others when they are first needed. All solvers share them.
func NewSolver(format *frame.Format) *Solver {
	codeOf(format.Layout(frame.Lean))
	codeOf(format.Layout(frame.Strong))
	for sf := frame.MinSF; sf <= frame.MaxSF; sf++ {
		codeOf(format.Filled(sf))
	}
	return &Solver{search: newPlanner()}
}

// Worked returns the work of all its searches so far, in units of one to two nanoseconds.
func (s *Solver) Worked() int { return s.search.worked + s.search.work }

// begin starts a search, and reports whether there is anything to search.
func (s *Solver) begin(l *frame.Layout, copies []Copy, hints Hints) bool {
	if !l.HasChecks() {
		return false
	}
	if s.layout != l {
		s.layout, s.code = l, codeOf(l)
	}
	return s.search.start(s.code, copies, hints)
}

// Candidates returns what the copies may have been, likeliest first. The result
// is valid until the next call. Plain frames have no candidates, and copies of
// the wrong length are ignored.
func (s *Solver) Candidates(l *frame.Layout, copies []Copy, hints Hints, effort Effort) []Candidate {
	if !s.begin(l, copies, hints) {
		return nil
	}
	// Full repeats Quick, which is cheap, to learn what to leave out.
	s.search.quick()
	best := s.search.best(plans[Quick].candidates)
	if effort != Quick {
		if hints.MostMask != 0 {
			s.search.assume(hints.MostMask, hints.MostBits)
		}
		s.search.full(effort)
		best = s.search.best(plans[effort].candidates)
	}
	return s.give(best)
}

// Glance returns one candidate if the copies' own bits make a frame that is all but
// sure, and otherwise none. It takes a few microseconds. The result is valid until the next call.
func (s *Solver) Glance(l *frame.Layout, copies []Copy, hints Hints) []Candidate {
	if !s.begin(l, copies, hints) {
		return nil
	}
	s.search.glance()
	if !s.search.sure {
		return nil
	}
	return s.give(s.search.best(1))
}

func (s *Solver) give(best []offer) []Candidate {
	s.out = s.out[:0]
	for i, o := range best {
		data := s.search.offered[o.slot].appendBytes(s.frames[i][:0], s.search.layout.Size())
		s.out = append(s.out, Candidate{Frame: data, Likely: o.odds >= likelyOdds, Firm: o.odds >= firmOdds, Sure: o.odds >= certainOdds})
	}
	return s.out
}
