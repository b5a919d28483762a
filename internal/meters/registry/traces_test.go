package registry

import (
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/derived"
)

func TestASessionThatHasJustJoinedInheritsATrace(t *testing.T) {
	for _, c := range []struct {
		next    uint32
		pending bool
		want    int
	}{{0, false, 2}, {7, false, 2}, {0, true, 2}, {mostSinceJoin + 1, false, 1}} {
		cluster, g := newCluster(3)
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
			traces, _ := derived.Of(s).Traces()
			got += traces
		}
		if got != c.want {
			t.Errorf("%+v: there are %d traces", c, got)
		}
	}
}
