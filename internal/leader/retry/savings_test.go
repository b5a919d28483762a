package retry

import (
	"testing"

	"fernmoor.example/reweave/frame"
)

type idleLeader struct{ Leader }

func (idleLeader) Steps() (written, applied uint64) { return 0, 0 }

// The pause after a Round grows with the frames that wait.
func TestDueAddressesGetATurnBetweenTwoOfAReview(t *testing.T) {
	all := &jobs{leader: idleLeader{}, limits: Limits{}.orUsual(), byAddr: map[frame.DevAddr]*job{}}
	k := &rounds{jobs: all, savings: &savings{jobs: all, review: review{wanted: true}}, current: &Round{reviews: 1, end: 20_000_000}}
	k.endForSavings(k.current)
	if all.now = k.nextAt; k.savings.nextRound() != nil {
		t.Error("the next turn is the review's again")
	}
}
