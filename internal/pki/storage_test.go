package pki

import (
	"errors"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/knownbug"
)

func TestACredentialThatIsIssuedAgainOpensTheDataOfTheStepBefore(t *testing.T) {
	a := must(NewAuthority())
	for range 2 * RotationSteps {
		stored := must(a.StorageKey(1))
		next, step, err := a.Rotate()
		a = must(ParseAuthority(must(must(next, err).MarshalText())))
		want := slices.Compact([]StorageKey{must(a.StorageKey(1)), stored})
		if got := must(a.ForRestore(1).Issue(NodeIdentity(1), nil, time.Hour)).StorageKeys(); !slices.Equal(got, want) {
			t.Errorf("after step %d, its %d storage keys are not the %d that it needs", step, len(got), len(want))
		}
	}
}

func TestACredentialThatIsIssuedAgainOpensItsDataAfterTheLastReleasesSecondStep(t *testing.T) {
	a := must(NewAuthority())
	stored := must(a.StorageKey(1))
	for range 2 {
		next, _, err := a.Rotate()
		a = must(next, err)
	}
	a.retired = nil // 94be405 writes no such block
	a = must(ParseAuthority(must(a.MarshalText())))
	knownbug.Expect(t, "reissue-after-step-two", func() error {
		if !slices.Contains(must(a.Issue(NodeIdentity(1), nil, time.Hour)).StorageKeys(), stored) {
			return errors.New("it lacks the storage key of its node's data")
		}
		return nil
	})
}
