package absence

import (
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/fitness"
	"fernmoor.example/reweave/internal/cluster/space"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// Following costs a node as much as leading, so one that stays slow without half of its leaders is in part absent. After as long
// as a silent node is given, it loses half of its replicas. It gets a quarter back once it has had no trouble for as long as a zone is
// given. In between it keeps what it has, and leaders make up the difference, so the copying ends.

// spell has when a node was last seen to be anything but slow, and anything but well.
type spell struct{ notSlow, notWell time.Duration }

// seePaces starts every spell afresh when the topology changes, since each node then has other work.
func (j *Judge) seePaces(changed bool) {
	for id, s := range j.seen {
		was := j.spells[id]
		if changed || !s.Here || 2*s.Relief.Weight() > fitness.FullWeight {
			was.notSlow = j.now
		}
		if changed || !s.Here || s.Relief.Steps > 0 {
			was.notWell = j.now
		}
		j.spells[id] = was
	}
}

// reshare returns a node's id with the quarters that it should be spared, or nil. It moves nothing while a node is away, or only to crowd another's memory.
func (j *Judge) reshare() *api.Node {
	for _, n := range j.top.Nodes {
		if n.State == active && !j.seen[n.Id].Here {
			return nil
		}
	}
	for _, n := range j.top.Nodes {
		share := topology.Share(n)
		switch s := j.spells[n.Id]; {
		case n.State != active:
		case j.now-s.notSlow >= j.deadAfter && len(topology.Active(j.top)) > topology.NodesNeeded(j.top):
			share = max(share/2, 1)
		case j.now-s.notWell >= ZonePatience*j.deadAfter:
			share = min(share+1, topology.FullShare)
		}
		if share == topology.Share(n) {
			continue
		}
		change := &api.Node{Id: n.Id, SparedQuarters: uint32(topology.FullShare - share)}
		j.spells[n.Id] = spell{j.now, j.now} // placing takes too long to try at every look
		if len(space.Overfilled(j.top, topology.Spare(j.top, n.Id, change.SparedQuarters), j.mostReplicas)) == 0 {
			return change
		}
	}
	return nil
}
