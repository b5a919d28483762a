package predict

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// After an outage, the first meters that are heard again show how far the others' counters have run. The
// index has no entries there, so it is filled afresh, with some for those gaps too.

// A leap is a gap that many of a kind's readings have lately had.
type leap struct {
	gap   int
	share float64
}

const (
	// leastLeap is the first gap for which a meter may have no entry.
	leastLeap = 3
	// Gaps are judged once there are leapsToJudge, and those beyond leapsKept are only counted.
	leapsToJudge, leapsKept = 64, 1024
	// A gap is a leap if it has leapShare of the readings. The entries of the likeliest leapProbes are made.
	leapShare, leapProbes = 0.04, 4
	// leapFits is for how many calls of Fit a leap's entries are of use: an hour.
	leapFits = 3600
)

// leaps watches the gaps of one kind.
type leaps struct {
	current atomic.Pointer[[]leap] // the likeliest first

	mu    sync.Mutex
	gaps  []int
	count int

	// These are Fit's.
	readings int         // since the gaps were last judged
	fits     int         // in all
	seenAt   map[int]int // by gap: the last fit at which it was a leap
	until    int         // the fit at which the current ones end
}

func (ls *leaps) note(gap int) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.count++; len(ls.gaps) < leapsKept {
		ls.gaps = append(ls.gaps, gap)
	}
}

// tick takes the number of readings since the last call, and reports whether there is a new leap.
// One that lasts, as in a fleet that is seldom heard, is new only once. Nor is one that shrinks, since
// that is a backlog moving the traces up towards the same counters.
func (ls *leaps) tick(readings int) (news bool) {
	if ls.fits, ls.readings = ls.fits+1, ls.readings+readings; ls.fits >= ls.until {
		ls.current.Store(nil)
	}
	found := ls.judge()
	if len(found) == 0 {
		return false
	}
	if ls.seenAt == nil {
		ls.seenAt = map[int]int{}
	}
	maps.DeleteFunc(ls.seenAt, func(_, at int) bool { return ls.fits-at > leapFits })
	for _, l := range found {
		news = news || ls.seenAt[l.gap] == 0 && ls.seenAt[l.gap+1] == 0 && 2*l.share > found[0].share
	}
	for _, l := range found {
		ls.seenAt[l.gap] = ls.fits
	}
	if news {
		if len(found) == 1 {
			found = append(found, leap{found[0].gap - 1, found[0].share})
		}
		ls.until = ls.fits + leapFits
		ls.current.Store(&found)
	}
	return news
}

func (ls *leaps) judge() (found []leap) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.count < leapsToJudge {
		if float64(ls.readings)*leapShare > leapsKept { // or a long calm would hide the next leap
			ls.gaps, ls.count, ls.readings = nil, 0, 0
		}
		return nil
	}
	shares := map[int]float64{}
	for _, gap := range ls.gaps {
		shares[gap] += float64(ls.count) / float64(len(ls.gaps)) / float64(max(ls.readings, ls.count))
	}
	ls.gaps, ls.count, ls.readings = nil, 0, 0
	for gap, share := range shares {
		if share >= leapShare {
			found = append(found, leap{gap, share})
		}
	}
	slices.SortFunc(found, func(a, b leap) int { return cmp.Or(cmp.Compare(b.share, a.share), a.gap-b.gap) })
	return found[:min(len(found), leapProbes)]
}

// likeliest returns the current ones.
func (ls *leaps) likeliest() []leap {
	if current := ls.current.Load(); current != nil {
		return *current
	}
	return nil
}

// Leaping reports whether a refill gives some meters entries for a leap, beside their usual ones.
func (ms *Models) Leaping() bool {
	for _, l := range *ms.learners.Load() {
		if l.leaps.likeliest() != nil {
			return true
		}
	}
	return false
}
