package pki

import (
	"slices"
	"testing"
	"time"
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
