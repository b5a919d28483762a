package secondpass

import (
	"context"
	"math/rand/v2"
	"testing"

	"fernmoor.example/reweave/internal/core/unexplained"
)

func TestEveryGroupIsSearchedThoughSomeSearchesAreAlwaysShed(t *testing.T) {
	const oneIn = 500
	random, groups := rand.New(rand.NewPCG(1, 2)), make([]unexplained.Group, 10_000)
	done, offered := 0, 0
	err := searchAll(t.Context(), groups, func(_ context.Context, some []unexplained.Group) (bool, error) {
		if offered += len(some); &some[0] != &groups[done] {
			t.Fatalf("group %d was passed over", done)
		}
		for range some {
			if random.IntN(oneIn) == 0 {
				return false, nil
			}
		}
		done += len(some)
		return true, nil
	})
	if err != nil || done != len(groups) || offered > 8*len(groups) {
		t.Errorf("%d of %d groups were searched, in %d offers: %v", done, len(groups), offered, err)
	}
}
