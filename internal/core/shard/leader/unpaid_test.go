package leader

import "testing"

// The pause after a Retry grows with the frames that wait.
func TestDueAddressesGetATurnBetweenTwoOfAReview(t *testing.T) {
	k := &retries{term: &term{}, retry: &Retry{reviews: 1, end: 20_000_000}}
	k.unpaid.review.wanted = true
	k.reviewFrames(0, k.retry)
	if k.unpaid.nextReview(k.retryFrom, Limits{}.orUsual()) != nil {
		t.Error("the next turn is the review's again")
	}
}
