package unexplained

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"fernmoor.example/reweave/internal/shard/record"
)

// span is the times from one up to another, both included, in Unix ms.
type span struct{ from, to int64 }

// The times of a backlog from an agent of release 0.5 are good to 5 s. Those that are only guesses get more.
const slack, guessSlack = 8 * time.Second, time.Hour

// heardWithin returns when a report's transmission may have been on the air.
func heardWithin(r record.Report) span {
	by := slack.Milliseconds()
	if r.TimeUncertain() {
		by = guessSlack.Milliseconds()
	}
	return span{r.UnixMs() - by, r.UnixMs() + by}
}

func (s span) meets(other span) bool { return s.from <= other.to && other.from <= s.to }

// times is a set of spans. Only after merged are they in order and apart, as meets needs them.
type times []span

func (t times) with(s span) times {
	if n := len(t); n > 0 && t[n-1].meets(s) {
		t[n-1] = span{min(t[n-1].from, s.from), max(t[n-1].to, s.to)}
		return t
	}
	return append(t, s)
}

// merged returns at most so many spans that cover them all.
func (t times) merged(most int) times {
	slices.SortFunc(t, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for gap := uint64(0); ; gap = 2*gap + 1 {
		var fewer times
		for _, s := range t {
			if n := len(fewer); n > 0 && (s.from <= fewer[n-1].to || uint64(s.from-fewer[n-1].to) <= gap) {
				fewer[n-1].to = max(fewer[n-1].to, s.to)
			} else {
				fewer = append(fewer, s)
			}
		}
		if t = fewer; len(t) <= most {
			return t
		}
	}
}

func (t times) meets(s span) bool {
	at := sort.Search(len(t), func(i int) bool { return t[i].to >= s.from })
	return at < len(t) && t[at].meets(s)
}

func (t times) flat() (ends []int64) {
	for _, s := range t {
		ends = append(ends, s.from, s.to)
	}
	return ends
}

func timesOf(ends []int64) (t times) {
	for ; len(ends) >= 2; ends = ends[2:] {
		t = append(t, span{ends[0], ends[1]})
	}
	return t
}
