package secondpass

import (
	"slices"
	"time"
)

// A worker that has caught up rests ten times as long as it worked. So where keys come all day, its rounds
// grow until they take a tenth of its time.
const restFactor, longestRest = 10, 5 * time.Minute

// rests paces a worker's rounds. Readings still wait after one has failed, and its cause, such as an election, is usually
// over by then. So the next follows at once, and only rounds that keep failing are slowed to that tenth.
type rests struct {
	afterFailure time.Duration // the factor for the next
}

// after returns the rest that a round has earned.
func (s *rests) after(r *round, err error) time.Duration {
	factor := time.Duration(restFactor)
	if err != nil {
		factor, s.afterFailure = s.afterFailure, min(2*s.afterFailure+1, restFactor)
	} else if s.afterFailure = 0; slices.ContainsFunc(r.owed, func(o *owed) bool { return !o.done && !o.held }) {
		return 0
	}
	return min(factor*r.worked, longestRest)
}
