package semtech

import (
	"slices"
	"time"
)

// LongestRoundTrip is how long an answer may take on a satellite link or a congested one.
const LongestRoundTrip = 4 * time.Second

// roundTrips measures how long a server takes to answer. A datagram that is sent again keeps its token, so its
// answer is timed from the first try. After a loss that is too long, which the median makes up for.
type roundTrips struct {
	asked  [256]question   // by the token's low byte
	latest []time.Duration // oldest first
	usual  time.Duration
}

type question struct {
	token    uint16
	at       time.Time
	answered bool
}

// open reports whether an answer with a token could still be one to this question.
func (q question) open(token uint16, now time.Time) bool {
	return q.token == token && now.Sub(q.at) <= LongestRoundTrip
}

func (r *roundTrips) sent(token uint16, now time.Time) {
	if q := &r.asked[byte(token)]; !q.open(q.token, now) {
		*q = question{token: token, at: now}
	}
}

func (r *roundTrips) answered(token uint16, now time.Time) {
	const remembered = 5
	q := &r.asked[byte(token)]
	if q.answered || !q.open(token, now) {
		return
	}
	r.latest = append(r.latest[max(0, len(r.latest)+1-remembered):], now.Sub(q.at))
	var sorted [remembered]time.Duration
	slices.Sort(sorted[:copy(sorted[:], r.latest)])
	r.usual, *q = sorted[(len(r.latest)-1)/2], question{}
	if token == probeToken { // the next one must not be timed by a late answer to those that followed this
		*q = question{token, now, true}
	}
}
