package secondpass

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/node/hosted"
	"fernmoor.example/reweave/internal/repair/unexplained"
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

func TestFewSearchesFollowAStormThatShedThemAll(t *testing.T) {
	const shed = 20
	searches := 0
	err := searchAll(t.Context(), make([]unexplained.Group, mostSeeds), func(context.Context, []unexplained.Group) (bool, error) {
		searches++
		return searches > shed, nil
	})
	if err != nil || searches > shed+5 {
		t.Errorf("%d searches followed: %v", searches-shed, err)
	}
}

// suspended is a process whose clock shows one time.
type suspended struct {
	loop.Process
	now time.Duration
}

func (p suspended) Now() time.Duration { return p.now }

func TestARoundOffersNothingThatItReadBeforeALongSuspension(t *testing.T) {
	for pause, want := range map[time.Duration]error{time.Hour: nil, hosted.PageLasts + time.Second: errStale} {
		r, offered := &round{Worker: &Worker{Node: Node{Process: suspended{loop.System, pause}}}}, false
		err := r.insist(t.Context(), func() (bool, error) {
			offered = true
			return true, nil
		})
		if !errors.Is(err, want) || offered != (want == nil) {
			t.Errorf("after %v it has offered: %v, with the error %v", pause, offered, err)
		}
	}
}
