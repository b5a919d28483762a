package hosted

import (
	"testing"

	"fernmoor.example/reweave/api"
)

func TestOnlyManyNewSessionsInACurrentReplicaAreAnImport(t *testing.T) {
	with := func(sessions uint64, current bool) *summary {
		return &summary{totals: &api.ShardTotals{Sessions: sessions}, current: current}
	}
	for name, c := range map[string]struct {
		was, now *summary
		want     bool
	}{
		"an import":      {with(1000, true), with(3000, true), true},
		"everyday joins": {with(1000, true), with(1010, true), false},
		"a removal":      {with(3000, true), with(1000, true), false},
		"a start":        {&summary{}, with(500_000, true), false},
		"catching up":    {with(1000, false), with(3000, true), false},
		"a snapshot":     {with(1000, true), with(3000, false), false},
	} {
		if got := c.now.showsImport(c.was); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}
