package feed

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

func TestThoseWhoAskForTheOldestTogetherShareOneRead(t *testing.T) {
	readsFor := func(askers int) (reads int) {
		simulate(t, 1, func(p loop.Process, _ *rand.Rand) {
			disk := fake.New(1)
			t, f := seeded(1), packedOn(disk, p)
			defer f.Close()
			fill(f, 250)
			checkpoint(t, f)
			disk.Delay = func(op fake.Op, _ int) time.Duration {
				if op == fake.Read {
					reads++
				}
				return time.Millisecond
			}
			group, _ := loop.WithGroup(context.Background(), p)
			for range askers {
				group.Try(func() error { _, err := f.Oldest(); return err })
			}
			must(t, group.Wait())
		})
		return reads
	}
	if one, many := readsFor(1), readsFor(50); one == 0 || many != one {
		t.Errorf("one took %d reads, and fifty %d", one, many)
	}
}
