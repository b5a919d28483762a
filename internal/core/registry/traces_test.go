package registry

import (
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/levels"
)

func TestASessionThatHasJustJoinedInheritsATrace(t *testing.T) {
	for _, c := range []struct {
		level   levels.Level
		next    uint32
		pending bool
		want    int
	}{{levels.Newest, 0, false, 2}, {levels.Newest, 7, false, 2}, {levels.Newest, 0, true, 2}, {levels.Newest, mostSinceJoin + 1, false, 1}, {levels.Fourth, 0, false, 1}} {
		cluster, g := newClusterAt(c.level, 3)
		for join := range uint32(2) {
			m := joined(1, join)
			m.Profile, m.Fport, m.NextFcnt, m.Pending = api.Profile_PROFILE_LEAN, 1, join*c.next, join == 1 && c.pending
			if _, err := g.PutMeters(t.Context(), &api.PutMetersRequest{Meters: []*api.Meter{m}}); err != nil {
				t.Fatal(err)
			}
			if join == 0 {
				cluster.hear(t, g, m, 1, 0, 1)
			}
		}
		got := 0
		for _, s := range cluster.states {
			traces, _ := s.Traces()
			got += traces
		}
		if got != c.want {
			t.Errorf("%+v: there are %d traces", c, got)
		}
	}
}
