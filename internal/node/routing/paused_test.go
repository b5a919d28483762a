package routing

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
)

type setClocks struct {
	loop.Process
	awake, lost time.Duration
}

func (p *setClocks) Awake() time.Duration { return p.awake }
func (p *setClocks) Now() time.Duration   { return p.awake + p.lost }

func TestAGoBetweenPassesOnNothingThatWaitedOutItsPause(t *testing.T) {
	r, got := leading()
	for i, c := range []struct {
		awake, lost time.Duration
		passed      int
	}{{time.Second, time.Second, 1}, {time.Second, time.Minute, 1}, {time.Second + timing.Store, time.Minute, 2}} {
		r.cfg.Process = &setClocks{loop.System, c.awake, c.lost}
		if r.receive(Request{router: r, From: 1, Kind: Store}, 0); len(*got) != c.passed {
			t.Errorf("it has passed on %d of %d", len(*got), i+1)
		}
	}
}
