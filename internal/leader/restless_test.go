package leader

import (
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
)

func TestOnlyAFloodsReadingsAreKeptFromTheDrift(t *testing.T) {
	for name, sent := range map[string]struct {
		meters     int
		every, age time.Duration
		ignored    bool
	}{
		"five flooding meters":        {5, time.Millisecond, time.Second, true},
		"five meters' backlog":        {5, time.Millisecond, time.Hour, false},
		"a backlog with no times":     {1000, time.Millisecond, 0, false},
		"as fast as a radio can send": {1, 200 * time.Millisecond, time.Second, false},
	} {
		var r restless
		var clock time.Duration
		hear := func(addr int) bool {
			return r.hear(frame.NwkAddr(addr), -40, clock, func() time.Duration { return sent.age })
		}
		for i := range 20_000 {
			clock += sent.every
			if ignored := hear(1 + i%sent.meters); i > 2000 && ignored != sent.ignored {
				t.Fatalf("%s: reading %d is ignored: %t", name, i, ignored)
			}
			if i%10 == 0 && hear(10_000+i) {
				t.Fatalf("%s: another meter's reading is ignored", name)
			}
		}
		if clock += 2 * time.Minute; hear(1) {
			t.Errorf("%s: a meter is still ignored two minutes later", name)
		}
	}
}
