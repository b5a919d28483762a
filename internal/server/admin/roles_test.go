package admin

import (
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/levels"
)

func TestALaterRoleIsNamedOnlyOnceEveryNodeKnowsIt(t *testing.T) {
	for identity, later := range map[string]bool{"viewer:desk": true, "admin:ann": false} {
		for _, change := range []*api.TopologyChange{
			{Change: &api.TopologyChange_Revoke{Revoke: &api.Revocation{Identity: identity}}},
			{Change: &api.TopologyChange_Recover{Recover: &api.RecoveryStep{Admit: []string{"consumer:c", identity}}}},
		} {
			for _, level := range []uint32{levels.Fourth, levels.Fifth} {
				if err := checkRoles(&api.Topology{Level: level}, change); (err != nil) != (later && level == levels.Fourth) {
					t.Errorf("%v at level %d: %v", change, level, err)
				}
			}
		}
	}
}
