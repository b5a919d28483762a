package registry

import (
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
)

// An accepted loss takes each shard back by its own number of calls. This tries every mix of them.
func TestAPutBringsBackADeviceWhateverALossHasUndone(t *testing.T) {
	const shards = 3
	_, layout := newCluster(shards)
	addrOutside := func(taken ...int) (addr uint32) {
		for addr = 1; slices.Contains(taken, layout.shardOf(addr)); {
			addr += 4099
		}
		return addr
	}
	home := layout.homeOf(1)
	oldAddr := addrOutside(home)
	newAddr := addrOutside(home, layout.shardOf(oldAddr))
	latest := func(g Registry) { mustPut(t, g, lean(newAddr, 2, 2)) }
	calls := []func(Registry){
		func(g Registry) { mustPut(t, g, lean(oldAddr, 1, 1)) },
		latest,
		func(g Registry) { mustRemove(t, g, true, 1) },
		latest,
	}
	const depths = 5
	for mix := range depths * depths * depths {
		kept := [shards]int{mix % depths, mix / depths % depths, mix / depths / depths}
		c, g := newCluster(shards)
		for number, count := range kept {
			past, then := newCluster(shards)
			for _, call := range calls[:count] {
				call(then)
			}
			c.states[number], c.archives[number], c.colds[number] = past.states[number], past.archives[number], past.colds[number]
			c.leaders[number] = past.leaders[number]
		}
		for number, count := range kept {
			if count < len(calls) {
				c.fork(t, number, 1)
				c.takeCensus(t, g, number)
			}
		}
		latest(g)
		stray := kept[home] == 1 && kept[layout.shardOf(oldAddr)] == 1 // which a census takes for the earlier session
		current := func(s *api.SessionInfo) bool {
			return s.DevAddr == newAddr && (s.State == api.SessionState_SESSION_STATE_CURRENT || stray)
		}
		if sessions := sessionsOf(t, g, 1); !slices.ContainsFunc(sessions, current) || c.hear(t, g, lean(newAddr, 2, 2), 1, 0) != 1 {
			t.Errorf("the home kept %d calls, the old session's shard %d and the new one's %d: %v", kept[home], kept[layout.shardOf(oldAddr)], kept[layout.shardOf(newAddr)], sessions)
		}
	}
}
