package verify

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
)

const (
	// Far looks this many wraps of the counter bits ahead and behind. Both reach
	// about a million counters ahead.
	farWraps, farWrapsBehind           = 4096, 16
	plainFarWraps, plainFarWrapsBehind = 16, 2
	// A FarSearch looks this many times further for a counter that nobody knows.
	unknownFactor = 16
	// For a Remote way it looks only so far ahead of a known counter, which is half a year of readings,
	// unless it is Thorough. Otherwise a stranger's frames would hold up the others at their address four times as long.
	remoteWraps = 64
	// nearWraps of a frame with a tag are about ten days of readings.
	nearWraps = 4
)

// far tries each meter's counters that are so many wraps from its Window, and reports whether the search
// should go on. With Expected it is for those ways alone, with Possible for those too, and with Remote for the rest.
func (t *trials) far(wrap int64, odds Odds) bool {
	ahead, behind := int64(farWraps), int64(farWrapsBehind)
	if t.layout.HasOnlyMIC() {
		ahead, behind = plainFarWraps, plainFarWrapsBehind
	}
	if t.gaps == nil {
		t.gaps = make([][]uint32, len(t.meters))
		for i := range t.meters {
			if m := &t.meters[i]; m.Gaps != nil && t.takesPart(m, odds) {
				t.gaps[i] = m.Gaps.Matching(m.ID, t.layout, t.data, int(min(ahead, cmp.Or(t.lastWrap, ahead))))
			}
		}
	}
	more := false
	for i := range t.meters {
		m := &t.meters[i]
		if !t.takesPart(m, odds) {
			continue
		}
		if wrap == 1 && !m.worth(t.Counter, m.Next) && t.try(i, t.guess(m.Next)) { // the Window left it out
			return false
		}
		gaps, last := t.gaps[i], m.wrapsAhead(ahead, odds, t.thorough)
		if wrap > max(last, int64(len(gaps))) {
			continue
		}
		more = true
		guess := t.guess(m.Next)
		if wrap <= last && t.try(i, guess+wrap*t.wrap) {
			return false
		}
		// Counting up from zero finds a reboot, and counting down an old
		// frame. They stop where they meet, so no counter is tried twice.
		rebooted, old := t.low+(wrap-1)*t.wrap, guess-wrap*t.wrap
		if wrap <= behind && (rebooted <= old && t.try(i, rebooted) || rebooted < old && t.try(i, old)) {
			return false
		}
		// Further back, only the counters that were never delivered are worth a trial.
		if wrap <= int64(len(gaps)) {
			gap := int64(gaps[wrap-1])
			if gap < guess-behind*t.wrap && gap >= behind*t.wrap && t.try(i, gap) {
				return false
			}
		}
	}
	return more
}

// takesPart reports whether a stage of a search tries a meter.
func (t *trials) takesPart(m *Meter, stage Odds) bool {
	return min(m.Odds, Remote) <= stage && m.Odds.remote() == stage.remote() && t.layout.HasForm(t.data, m.Session)
}

// wrapsAhead returns how far one stage of a search looks ahead of a meter's counter.
func (m *Meter) wrapsAhead(usual int64, stage Odds, thorough bool) int64 {
	switch {
	case stage == Remote && (m.CounterUnknown || thorough):
		return max(usual, remoteWraps)
	case stage == Remote:
		return min(usual, remoteWraps)
	case stage == Possible && m.CounterUnknown:
		return unknownFactor * usual
	}
	return usual
}

// unusedBehind returns the latest counters below the Window that a
// frame with a tag may have and still be delivered. A Resolver pays for them as for the Window.
func (m *Meter) unusedBehind(l *frame.Layout, data []byte) []uint32 {
	if m.Gaps == nil || l.HasOnlyMIC() {
		return nil
	}
	return m.Gaps.Matching(m.ID, l, data, nearWraps)
}

// Hint is what a FarSearch found, for a Resolver to follow.
type Hint struct {
	Match
	// Paid says that the trials beside it were charged to the Budget, so it proves its frame. Any
	// other hint delivers nothing without a second frame, and that is why its trials carry no risk.
	Paid bool
}

// FarSearch makes the Far guesses for one frame, a few at a time. The zero value is at the start.
type FarSearch struct {
	// MostWraps, if set, ends it sooner than is usual.
	MostWraps int
	// Thorough has the Remote ways looked for as far as any. It may change between steps.
	Thorough bool
	wraps    int64
	// remote is set once it has only the Remote ways left. They go last, so that they slow no likelier search.
	remote bool
	// sparesRemote ends it before those.
	sparesRemote bool
}

func mostTrialsAStep(meters []Meter, work int) int {
	const mostTrialsAWrap = 5 // see trials.far
	return mostTrialsAWrap * max(work, len(meters))
}

// PayForStep makes a Step, and charges a station for it if it can afford the whole of it. That is decided before the
// trials, and the caller must not choose the frame by whether it matches either, or failures would go uncounted.
// Half of the bucket's opening balance stays for frames as they arrive.
func (b *Budget) PayForStep(now time.Duration, from Station, s *FarSearch, l *frame.Layout, data []byte, meters []Meter, work int) (_ Result, paid bool) {
	if l.HasOnlyMIC() {
		return s.Step(l, data, meters, work), false
	}
	work = int(math.Ceil(float64(work) * min(1, 16*b.part))) // so that the smallest shards open with enough for a step
	p := b.payer(now, from, l, farBucket, b.opening(farBucket)/2)
	r := s.Step(l, data, meters, work)
	if paid = p.allowance >= mostTrialsAStep(meters, work); paid {
		p.charge(r.Failed)
	}
	return r, paid
}

// Step goes on where the last step stopped, for about so many trials. The result
// is Starved if guesses are left.
func (s *FarSearch) Step(l *frame.Layout, data []byte, meters []Meter, work int) Result {
	t := trials{Counter: CounterOf(l, data), layout: l, data: data, meters: meters, allowance: math.MaxInt, thorough: s.Thorough}
	wraps, odds := max(1, work/max(1, len(meters))), Possible
	if s.remote {
		odds = Remote
	}
	t.lastWrap = s.wraps + int64(wraps)
	for range wraps {
		s.wraps++
		if t.far(s.wraps, odds) && s.wraps != int64(s.MostWraps) {
			continue
		}
		if t.OK || s.remote || s.sparesRemote || !slices.ContainsFunc(meters, func(m Meter) bool { return m.Odds.remote() }) {
			return t.Result
		}
		s.wraps, s.remote = 0, true
		break
	}
	t.Starved = true
	return t.Result
}
