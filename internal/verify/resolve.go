package verify

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"fernmoor.example/reweave/frame"
)

// Frame is an intact frame, with the meters that could have sent it.
type Frame struct {
	Layout  *frame.Layout
	Data    []byte
	Station Station
	Meters  []Meter
	Receipt Receipt // if it was kept with one
	// Waited is how long before it reached the cluster its station heard it. It must not grow while the frame is kept.
	Waited time.Duration
}

// Match is a meter, by its ID, and a counter with which some frame verified.
type Match struct{ Meter, FCnt uint32 }

// Proven is a frame that may be delivered, unless its counter is used.
type Proven struct {
	Frame, Meter int // indexes: of the frame, and among its meters
	FCnt         uint32
}

// Resolution is what became of some frames.
type Resolution struct {
	Proven      []Proven // lowest counter first
	Unconfirmed []Match  // of each meter with plain frames that match and must wait, the highest
	Unknown     []int    // the frames that no guess matched
	Starved     bool     // some guesses could not be paid for, and are worth making later
	SatOut      bool     // some plain frame was not believed for other frames' failures, whether it matches or not
	ShutOut     bool     // in an Unprompted look, some plain frame's station could not afford its stake, whether it matches or not
	FirstOwed   bool     // the budget could not judge some plain frame as a meter's first, whether it matches or not
	Readmitted  bool     // a station was pardoned, and can afford such a stake
}

// Resolver looks for the senders of the frames that wait at one address. It tries
// the Window of each meter, of each hint that a FarSearch gave, and of each frame
// that verifies, so it follows a run of any length from any one of its frames.
type Resolver struct {
	// Unprompted says that this look would have been taken whichever frames match.
	Unprompted bool

	result  Resolution
	budget  *Budget
	now     time.Duration
	frames  []Frame
	hints   []Hint
	guesses [][]guess // by frame: those that matched or, until one does, all
	// By meter: the next counters whose Windows are worth trying, in order, and the counters that matched.
	reached, matched map[uint32][]uint32

	// Once all are tried, the frames are weighed from the last on. later is matched for those that have been.
	weighed int
	later   map[uint32][]uint32
	staked  []stakes // by frame

	pass, place int     // of the next frame to try
	found       bool    // in this pass
	breadth     breadth // of this pass
	widest      breadth // that it will come to
	trials      int
	choices     []choice // scratch
}

// breadth says which guesses the frames with a tag get in a pass. A Resolver goes on to the next once one brings no more.
type breadth uint8

const (
	nearGuesses breadth = iota
	// expectedWays has every counter of those. In a deep backlog, the other ways have several times as many.
	expectedWays
	allWays
)

// NewResolver returns a Resolver that has yet to make its first Step. The frames are in the order that they came.
func (b *Budget) NewResolver(frames []Frame, hints []Hint) *Resolver {
	s := &Resolver{
		budget: b, frames: frames, hints: hints, guesses: make([][]guess, len(frames)), widest: allWays,
		reached: map[uint32][]uint32{}, matched: map[uint32][]uint32{}, later: map[uint32][]uint32{}, staked: make([]stakes, len(frames)),
	}
	for _, hint := range hints {
		s.reach(hint.Meter, hint.FCnt)
	}
	return s
}

// Step goes on for about so many trials, and returns their number. The settlement
// is nil until the last step.
//
// The frames that have no match are tried until that brings no more, forwards
// and backwards in turn, since a backlog may come either way. All get the guesses of one breadth
// before any gets more, so that a short budget is not spent on the first few strangers.
func (s *Resolver) Step(now time.Duration, work int) (_ *Resolution, trials int) {
	s.now, s.trials = now, 0
	for s.trials < work {
		if s.place == len(s.frames) && !s.found && s.breadth == s.widest {
			if s.weighed == len(s.frames) {
				return s.judge(), s.trials
			}
			s.weighNext()
			continue
		}
		if s.place == len(s.frames) {
			if !s.found {
				s.breadth++
			} else if s.breadth == allWays && s.result.Starved {
				// More such passes would each spend the income since the last on a few frames, while all that is proven waits.
				s.breadth, s.widest = expectedWays, expectedWays
			}
			s.pass, s.place, s.found = s.pass+1, 0, false
		}
		i := s.place
		if s.pass%2 == 1 {
			i = len(s.frames) - 1 - i
		}
		if !s.hasMatch(i) && s.try(i) {
			s.found = true
		}
		s.place++
	}
	return nil, s.trials
}

func (s *Resolver) judge() *Resolution {
	for i := range s.frames {
		if !s.hasMatch(i) {
			s.result.Unknown = append(s.result.Unknown, i)
		}
	}
	s.budget.refuted.learn(s)
	s.judgeTagged()
	s.judgePlain()
	slices.SortStableFunc(s.result.Proven, func(a, b Proven) int { return cmp.Compare(a.FCnt, b.FCnt) })
	return &s.result
}

func (s *Resolver) hasMatch(i int) bool { return len(s.guesses[i]) > 0 && s.guesses[i][0].matched }

func (s *Resolver) prove(i int, g guess) {
	s.result.Proven = append(s.result.Proven, Proven{i, g.meter, g.fcnt})
}

// reach notes that a meter has been at a counter. Of those that lie close, the lowest and the highest stand for all, in whichever order they come.
func (s *Resolver) reach(meter, fcnt uint32) {
	next, all := min(fcnt, math.MaxUint32-1)+1, s.reached[meter]
	if i, _ := slices.BinarySearch(all, next-next%PlainStep); i < len(all) && all[i]/PlainStep == next/PlainStep {
		all[i], all[i+1] = min(all[i], next), max(all[i+1], next)
	} else {
		s.reached[meter] = slices.Insert(all, i, next, next)
	}
}

func (s *Resolver) record(i int, g guess) {
	if g.matched {
		meter := s.frames[i].Meters[g.meter].ID
		s.reach(meter, g.fcnt)
		s.matched[meter] = append(s.matched[meter], g.fcnt)
		if !s.hasMatch(i) {
			s.guesses[i] = nil
		}
	}
	if g.matched || !s.hasMatch(i) {
		s.guesses[i] = append(s.guesses[i], g)
	}
}

type choice struct {
	guess
	distance int // -1 if it has been tried
}

// untried returns the guesses that a frame has yet to get, likeliest first. It leaves out the ways that try would not come to.
func (s *Resolver) untried(i int) []choice {
	f, choices := s.frames[i], s.choices[:0]
	for _, g := range s.guesses[i] {
		choices = append(choices, choice{g, -1})
	}
	counter := CounterOf(f.Layout, f.Data)
	around := func(meter int, next uint32) {
		if fcnt := counter.guess(next); fcnt <= math.MaxUint32 && f.Meters[meter].worth(counter, next) {
			choices = append(choices, choice{guess{meter: meter, fcnt: uint32(fcnt)}, int(f.Meters[meter].Odds)*beyondDistances + counter.Distance(next)})
		}
	}
	for m := range f.Meters {
		if s.breadth < allWays && f.Meters[m].Odds != Expected && !f.Layout.HasOnlyMIC() {
			continue
		}
		around(m, f.Meters[m].Next)
		for next := range counter.nearest(s.reached[f.Meters[m].ID]) {
			around(m, next)
		}
		for _, hint := range s.hints { // a Remote way is tried only Near a counter, so no other can stand for its hint
			if f.Meters[m].Odds == Remote && hint.Meter == f.Meters[m].ID {
				around(m, hint.FCnt)
			}
		}
		for rank, fcnt := range f.paidBehind(m) {
			choices = append(choices, choice{guess{meter: m, fcnt: fcnt}, int(f.Meters[m].Odds)*beyondDistances + 4*Behind + rank})
		}
	}
	s.choices = choices
	slices.SortFunc(choices, func(a, b choice) int {
		return cmp.Or(a.meter-b.meter, cmp.Compare(a.fcnt, b.fcnt), a.distance-b.distance)
	})
	choices = slices.CompactFunc(choices, func(a, b choice) bool { return a.meter == b.meter && a.fcnt == b.fcnt })
	choices = slices.DeleteFunc(choices, func(c choice) bool { return c.distance < 0 })
	slices.SortStableFunc(choices, func(a, b choice) int { return a.distance - b.distance })
	return choices
}

// paidBehind returns the counters below a meter's Window that a frame gets in every look, whether it matches or not.
func (f Frame) paidBehind(meter int) []uint32 {
	if f.Layout.HasOnlyMIC() {
		return f.wrapsBehind(meter, false)
	}
	return f.Meters[meter].unusedBehind(f.Layout, f.Data)
}

// try reports whether a frame has matched. A plain one gets every guess, and one
// with a tag those that its station can pay for, up to the first that holds.
func (s *Resolver) try(i int) bool {
	f, choices := s.frames[i], s.untried(i)
	const choicesATrial = 8 // which take about as long to list, whether or not they have been tried
	s.trials += max(1, len(f.Meters), len(s.choices)/choicesATrial)
	for _, c := range choices {
		session := f.Meters[c.meter].Session
		if f.Layout.HasOnlyMIC() {
			c.matched = s.budget.plain.matches(f.Layout, f.Data, session, c.fcnt)
			s.record(i, c.guess)
			continue
		}
		if s.breadth == nearGuesses && c.distance >= nearAhead {
			break
		}
		if s.budget.refuted.has(f, c.guess) {
			s.record(i, c.guess)
			continue
		}
		r := s.budget.windowPayer(s.now, f.Station, f.Layout, 1).try(f.Data, []Meter{{Session: session, Next: c.fcnt}}, Window)
		if r.Starved {
			s.result.Starved = true
			break
		}
		c.matched = r.OK
		s.record(i, c.guess)
		if r.OK {
			break
		}
	}
	return s.hasMatch(i)
}

func (s *Resolver) isUnpaid(m Match) bool {
	return slices.Contains(s.hints, Hint{Match: m}) && !slices.Contains(s.hints, Hint{m, true})
}

// hasNeighbour reports whether a frame matched a meter at another counter, at most so far away.
func (s *Resolver) hasNeighbour(meter, fcnt, within uint32) bool {
	counters := s.matched[meter]
	at, same := slices.BinarySearch(counters, fcnt)
	after := at
	if same {
		after++
	}
	return at > 0 && fcnt-counters[at-1] <= within || after < len(counters) && counters[after]-fcnt <= within
}

// judgeTagged takes every match that was paid for. Any other needs a neighbour.
func (s *Resolver) judgeTagged() {
	for i, f := range s.frames {
		if f.Layout.HasOnlyMIC() || !s.hasMatch(i) {
			continue
		}
		g := s.guesses[i][0]
		m := &f.Meters[g.meter]
		counter := CounterOf(f.Layout, f.Data)
		onlyALead := s.isUnpaid(Match{m.ID, g.fcnt}) && (counter.guess(m.Next) != int64(g.fcnt) || !m.worth(counter, m.Next)) &&
			!slices.Contains(m.unusedBehind(f.Layout, f.Data), g.fcnt)
		if !onlyALead || !m.open(g.fcnt) || s.hasNeighbour(m.ID, g.fcnt, Behind) {
			s.prove(i, g)
		}
	}
}

// unverified counts a station's plain frames that nothing matched, and those of
// them that lie beside one that did.
type unverified struct{ all, paired int }

// plus counts a frame that nothing matched in or out.
func (n unverified) plus(guesses []guess, sign int) unverified {
	n.all += sign
	if slices.ContainsFunc(guesses, func(g guess) bool { return g.grounds&(1<<paired) != 0 }) {
		n.paired += sign
	}
	return n
}

func (n unverified) contested() (g grounds) {
	if n.all > 0 {
		g = allGrounds &^ (1 << paired)
	}
	if n.paired > 0 {
		g |= 1 << paired
	}
	return g
}

// weighNext finds the grounds of a frame's guesses. One that has matched stakes all those that it would have had by failing.
func (s *Resolver) weighNext() {
	if s.weighed == 0 {
		for meter, counters := range s.matched {
			slices.Sort(counters)
			s.matched[meter] = slices.Compact(counters)
		}
	}
	s.weighed++
	i := len(s.frames) - s.weighed
	f := s.frames[i]
	if f.Layout.HasOnlyMIC() {
		all := slices.Clone(s.guesses[i])
		if s.hasMatch(i) {
			for _, c := range s.untried(i) {
				all = append(all, c.guess)
				s.trials++
			}
		}
		s.weigh(f, all, s.later)
		s.staked[i] = stakesOf(all)
		copy(s.guesses[i], all)
	}
	if s.hasMatch(i) {
		g := s.guesses[i][0]
		meter := f.Meters[g.meter].ID
		at, _ := slices.BinarySearch(s.later[meter], g.fcnt)
		s.later[meter] = slices.Insert(s.later[meter], at, g.fcnt)
	}
}

// judgePlain takes the matches that it can believe, and pays for the failures
// that it would have.
func (s *Resolver) judgePlain() {
	heard := map[Station]unverified{}
	for i, f := range s.frames {
		if f.Layout.HasOnlyMIC() && !s.hasMatch(i) {
			heard[f.Station] = heard[f.Station].plus(s.guesses[i], 1)
		}
	}
	p := &s.budget.plain
	if s.now-p.putFailedAt >= correctionTakes {
		p.afterPut = 0
		clear(p.ofShutOut)
	}
	for i, f := range s.frames {
		guesses, others := s.guesses[i], heard[f.Station]
		if !f.Layout.HasOnlyMIC() {
			continue
		}
		if !s.hasMatch(i) {
			others = others.plus(guesses, -1)
		}
		contested := others.contested()
		if !s.Unprompted {
			contested |= 1 << imported
		}
		shutOut := s.Unprompted && p.isShutOut(s.now, f.Station, s.staked[i])
		c := p.cautionFor(f.Station, shutOut && len(guesses) > 0 && guesses[0].onAppeal)
		owed, satOut := s.staked[i][imported] > 0 && p.payers(s.now, f, guess{grounds: 1 << imported}, s.staked[i], contested) == 0, p.sitOut(c, guesses, contested)
		s.result.SatOut, s.result.FirstOwed = s.result.SatOut || satOut, s.result.FirstOwed || owed || satOut
		s.result.ShutOut = s.result.ShutOut || shutOut
		if !s.hasMatch(i) {
			if paid, _ := s.budget.charge(s.now, f, guesses, contested, c); paid > 0 && s.Unprompted {
				p.putFailedAt = s.now
			}
			continue
		}
		first, senderMayBeGone := guesses[0], f.Receipt == matchedTwice && len(guesses) == 1
		open := slices.DeleteFunc(guesses, func(g guess) bool { return !f.Meters[g.meter].open(g.fcnt) })
		var payers grounds
		if len(open) == 1 && !senderMayBeGone {
			payers = p.payers(s.now, f, open[0], s.staked[i], contested)
		}
		pardoned := payers != 0 && p.pardon(f)
		if pardoned || payers == 1<<imported { // keys are being put right
			p.onArrival = 0
		}
		s.result.Readmitted = s.result.Readmitted || pardoned && !p.isShutOut(s.now, f.Station, s.staked[i])
		switch {
		case len(open) == 0:
			s.prove(i, first)
		case payers != 0:
			s.prove(i, open[0])
		default:
			s.leaveUnconfirmed(Match{f.Meters[open[0].meter].ID, open[0].fcnt})
		}
	}
}

func (s *Resolver) leaveUnconfirmed(m Match) {
	all := s.result.Unconfirmed
	if i := slices.IndexFunc(all, func(other Match) bool { return other.Meter == m.Meter }); i >= 0 {
		all[i].FCnt = max(all[i].FCnt, m.FCnt)
	} else {
		s.result.Unconfirmed = append(all, m)
	}
}

// isOnlyALead reports whether a plain frame was tried with a counter just because it
// matches there. The frames that failed that free trial have paid nothing.
func (s *Resolver) isOnlyALead(f Frame, meter int, fcnt uint32) bool {
	m, counter := &f.Meters[meter], CounterOf(f.Layout, f.Data)
	leadsThere := func(other uint32) bool { return other != fcnt && counter.guess(other) == int64(fcnt) }
	return s.isUnpaid(Match{m.ID, fcnt}) && counter.guess(m.Next) != int64(fcnt) && !slices.ContainsFunc(s.matched[m.ID], leadsThere) &&
		!slices.Contains(f.paidBehind(meter), fcnt)
}

// weigh gives each guess its grounds. That a counter is expected counts only as
// a frame arrives, or the meter is Unproven: its counter comes to that of any frame
// that waits long enough. Nor is being overdue a ground for a second look, but falling silent is.
//
// A higher counter at any distance vouches for a frame, even if it must wait itself. Unless the look is
// Unprompted, it must be among those that came later, which set off a look whether this one matched or not.
func (s *Resolver) weigh(f Frame, guesses []guess, later map[uint32][]uint32) {
	onAppeal := s.Unprompted && s.budget.plain.appeals.costOf(f) > 0
	for i := range guesses {
		g := &guesses[i]
		m := &f.Meters[g.meter]
		g.grounds, g.onAppeal = groundsFor(m, g.fcnt)&^(1<<expected|1<<overdue), onAppeal
		if !m.open(g.fcnt) || s.isOnlyALead(f, g.meter, g.fcnt) {
			g.grounds = 0
			continue
		}
		if m.FellSilent && g.fcnt >= m.Next {
			g.grounds |= 1 << overdue
		}
		if s.hasNeighbour(m.ID, g.fcnt, PlainStep) {
			g.grounds |= 1 << paired
		}
		vouching := later[m.ID]
		if s.Unprompted {
			vouching = s.matched[m.ID]
		}
		higher := vouching[sort.Search(len(vouching), func(i int) bool { return vouching[i] > g.fcnt }):]
		if len(higher) > 0 && higher[0]-g.fcnt <= plainBehind {
			g.grounds |= 1 << skipped
		} else if len(higher) > 0 {
			g.grounds |= 1 << old
		}
	}
}
