package kept

import (
	"errors"
	"testing"

	"fernmoor.example/reweave/internal/lab/knownbug"
)

func TestAFewMetersAmongStrangersAreNews(t *testing.T) {
	const strangers, leftOut = 1000 * 96, 10 * 96 // frames in a day
	if !(Expiry{Expiring: leftOut}).IsNews() || (Expiry{Expiring: strangers, Expired: strangers}).IsNews() {
		t.Fatal("the meters alone must be news, and the strangers alone must not")
	}
	knownbug.Expect(t, "L20-few-meters-among-strangers", func() error {
		if !(Expiry{Expiring: strangers + leftOut, Expired: strangers}).IsNews() {
			return errors.New("ten meters' frames expire with no alert")
		}
		return nil
	})
}
