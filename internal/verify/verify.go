// Package verify decides which meter sent a frame, and with which full counter,
// by trying tags. Every failed trial was a chance of a wrong delivery, so the
// package also holds the Budget that limits them. It has no I/O and no clock.
package verify

import (
	"iter"
	"math"
	"slices"
	"sort"

	"fernmoor.example/reweave/frame"
)

// Meter is one of the meters registered at a frame's address. A meter whose
// frames may be read in several ways is listed once for each, with one ID.
type Meter struct {
	Session *frame.Session
	Next    uint32 // one more than the highest counter delivered or imported
	// Shift, if set, says that the frame is likelier to follow Next+Shift, as in a backlog. An Expected way then gets that guess first.
	Shift int32

	// Odds are those of its sending such a frame in the Session's profile and form.
	Odds Odds

	// ID names the meter in a Match.
	ID uint32
	// Unproven says that no frame has borne out its keys and counter since they were imported.
	Unproven bool
	// CounterUnknown says that Next is 0 only for want of a figure.
	CounterUnknown bool
	// Overdue says that it is a plain meter whose counter may well have run on unheard.
	Overdue bool
	// Current says that it is likely to pass its next counters soon. Only then may its failures get a refund.
	Current bool
	// FellSilent says that it has been silent for hours since a kept frame came, and was not Overdue then.
	// Every frame that is so must get a Resolver's look, whether it matches or not.
	FellSilent bool
	// Gaps knows the counters below Next. If it is nil, all are used.
	Gaps Gaps
}

// Odds say how many guesses a way of reading a frame is worth. Each gets its trials only after the likelier ones.
type Odds uint8

const (
	// Expected gets them all.
	Expected Odds = iota
	// Possible gets the Window, and a FarSearch.
	Possible
	// Remote gets the Window only if its counter is Near, so seven foreign frames in eight cost it nothing.
	// A FarSearch makes up for the rest.
	Remote
	// OtherVersion is a likelier way, but for the frame's version. It is Remote, except that it gets the whole Window:
	// no network server's list names the version, and a list's counters may be a day old.
	OtherVersion
)

func (o Odds) remote() bool { return o >= Remote }

// worth reports whether a meter gets a trial in the Window around next.
func (m *Meter) worth(c Counter, next uint32) bool { return m.Odds != Remote || c.IsNear(next) }

// Gaps says which counters a meter may still deliver, of those that it has passed.
type Gaps interface {
	Open(meter, fcnt uint32) bool
	// Matching lists those that an intact frame may have, newest first.
	Matching(meter uint32, l *frame.Layout, data []byte, limit int) []uint32
	// UsedByOther reports whether a counter is known to have been delivered with another plain frame than this.
	UsedByOther(meter, fcnt uint32, data []byte) bool
	// Unconfirmed returns the highest of a meter's counters that a Resolution has left so.
	Unconfirmed(meter uint32) (fcnt uint32, ok bool)
}

// open reports whether a frame with this counter would be delivered.
func (m *Meter) open(fcnt uint32) bool {
	return fcnt >= m.Next || m.Gaps != nil && m.Gaps.Open(m.ID, fcnt)
}

// Reach says which counters are guessed. A frame carries only the low bits.
type Reach uint8

const (
	// Near tries a meter only if the frame's counter bits fall just around
	// Next. Seven wrong candidates in eight fail that test, and cost no trial.
	Near Reach = iota
	// Window tries, for each meter, the one counter from Behind below Next
	// upwards that has the frame's counter bits. It includes Near.
	Window
	// Far tries the counters outside Window, likeliest first: jumps ahead, a
	// reboot to a small counter, and old frames.
	Far
)

const (
	// Behind is how far below Next the Window starts: half of what a frame's
	// counter bits can count. For a plain frame that is 32,768.
	Behind = 128

	nearAhead, nearBehind = 28, 4
	// beyondDistances is more than any Distance of a frame with a tag.
	beyondDistances = 8 * Behind
)

// Result is the outcome of trying a frame.
type Result struct {
	OK      bool
	Meter   int    // index of the sender, if OK
	FCnt    uint32 // the full counter, if OK. It may be old or already delivered.
	Failed  int    // tag trials that failed
	Starved bool   // the allowance ran out with guesses left to try
	// Unconfirmed says that a frame matched, and that this is not enough.
	Unconfirmed bool
	// Undecided says that a plain frame had a guess which nobody paid for. It does not tell whether that matched, so a verdict may show it.
	Undecided bool
	// Receipt, unless it is 0, should be kept with a plain frame that has failed.
	Receipt Receipt
	// Behind says that some guesses at unused counters went unpaid, and that a Resolver should make them.
	Behind bool
	// OnlyMIC says that a failed trial matched so far, and has set Meter and FCnt. It must choose no work that is paid for.
	OnlyMIC bool
}

// Try looks for the sender of an intact frame among the meters at its address,
// likeliest guess first across all of them. At most allowance trials fail.
func Try(l *frame.Layout, data []byte, meters []Meter, reach Reach, allowance int) Result {
	t := trials{Counter: CounterOf(l, data), layout: l, data: data, meters: meters, allowance: allowance}
	if reach == Far {
		for wrap := int64(1); t.far(wrap, Expected); {
			wrap++
		}
	} else {
		t.window(reach)
	}
	return t.Result
}

type trials struct {
	Result
	Counter
	layout    *frame.Layout
	data      []byte
	meters    []Meter
	allowance int
	gaps      [][]uint32 // by meter, once Far needs them
	thorough  bool       // see FarSearch
	lastWrap  int64      // if it is known, gaps need go no further
}

// try makes one trial, if fcnt is a counter at all, and reports whether the
// search is over.
func (t *trials) try(meter int, fcnt int64) bool {
	switch {
	case fcnt < 0 || fcnt > math.MaxUint32:
	case t.Failed >= t.allowance:
		t.Starved = true
	default:
		match := t.layout.Match(t.data, t.meters[meter].Session, uint32(fcnt))
		if t.OK = match == frame.WholeTag; !t.OK {
			t.Failed++
		}
		if match != frame.NoMatch {
			t.OnlyMIC, t.Meter, t.FCnt = !t.OK, meter, uint32(fcnt)
		}
	}
	return t.OK || t.Starved
}

// Counter is what an intact frame says of its counter: that it is low, modulo wrap.
type Counter struct{ low, wrap int64 }

// CounterOf returns an intact frame's.
func CounterOf(l *frame.Layout, data []byte) Counter { return CounterIn(l, l.Counter(data)) }

// CounterIn is CounterOf for a caller that has read the frame's bits already.
func CounterIn(l *frame.Layout, low uint32) Counter { return Counter{int64(low), 1 << l.CounterBits()} }

// guess returns a meter's counter in the Window.
func (c Counter) guess(next uint32) int64 {
	start := max(0, int64(next)-c.wrap/2)
	return start + (c.low-start)&(c.wrap-1)
}

// nearest yields those of some rising next counters that lie closest to a guess, on either side. So they give
// every guess that the others do, with its least Distance, and are at most two for each wrap.
func (c Counter) nearest(nexts []uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for rest := nexts; len(rest) > 0; {
			guess := c.guess(rest[0])
			end := sort.Search(len(rest), func(i int) bool { return c.guess(rest[i]) > guess })
			above := sort.Search(end, func(i int) bool { return int64(rest[i]) > guess })
			if above > 0 && !yield(rest[above-1]) || above < end && !yield(rest[above]) {
				return
			}
			rest = rest[end:]
		}
	}
}

// Below yields the counters with these bits that lie at most so far below next, the highest first.
func (c Counter) Below(next, depth uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for back := (int64(next)-1-c.low)&(c.wrap-1) + 1; back <= int64(min(next, depth)); back += c.wrap {
			if !yield(next - uint32(back)) {
				return
			}
		}
	}
}

// IsNear reports whether Near may try a meter with this Next.
func (c Counter) IsNear(next uint32) bool {
	gap := c.guess(next) - int64(next)
	return gap >= -nearBehind && gap < nearAhead
}

// Distance ranks a meter by its Next. The least is tried first, and of equals the earlier.
func (c Counter) Distance(next uint32) int {
	gap := int(c.guess(next) - int64(next))
	return max(gap, -4*gap-3) // frames are lost more often than they come late
}

// window tries the meters in order of how far the guess is from the expected
// counter, so that on a shared address the right one nearly always comes first.
func (t *trials) window(reach Reach) {
	type choice struct {
		distance, meter int
		next            uint32
	}
	choices := make([]choice, 0, 64) // a crowded address, with each meter in its several ways
	for i := range t.meters {
		m := &t.meters[i]
		near := m.Odds == Expected && t.IsNear(m.Next) && m.Session.Profile == t.layout.SentBy(m.Session).Profile()
		if shifted := m.Next + uint32(m.Shift); m.Shift != 0 && m.Odds == Expected {
			if choices = append(choices, choice{t.Distance(shifted), i, shifted}); t.guess(shifted) == t.guess(m.Next) {
				continue
			}
		}
		if near || reach != Near && m.worth(t.Counter, m.Next) {
			choices = append(choices, choice{int(m.Odds)*beyondDistances + t.Distance(m.Next), i, m.Next})
		}
	}
	slices.SortStableFunc(choices, func(a, b choice) int { return a.distance - b.distance })
	for _, c := range choices {
		if m := &t.meters[c.meter]; t.layout.HasForm(t.data, m.Session) && t.try(c.meter, t.guess(c.next)) {
			return
		}
	}
}
