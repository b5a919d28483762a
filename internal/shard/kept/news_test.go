package kept

import (
	"errors"
	"testing"

	"fernmoor.example/reweave/internal/lab/knownbug"
)

func TestAFewMetersAmongStrangersAreNews(t *testing.T) {
	const leftOut = 10 * 96 // frames in a day
	const strangers, fewer = 8 * leftOut, 5 * leftOut
	if !(Expiry{Expiring: leftOut}).IsNews() || (Expiry{Expiring: strangers, Expired: strangers}).IsNews() {
		t.Fatal("the meters alone must be news, and the strangers alone must not")
	}
	if !(Expiry{Expiring: fewer + leftOut, Expired: fewer}).IsNews() {
		t.Fatal("they must be news among five times as many")
	}
	knownbug.Expect(t, "L20-few-meters-among-strangers", func() error {
		if !(Expiry{Expiring: strangers + leftOut, Expired: strangers}).IsNews() {
			return errors.New("ten meters' frames expire with no alert")
		}
		return nil
	})
}
