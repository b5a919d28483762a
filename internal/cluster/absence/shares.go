package absence

import (
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/fitness"
	"fernmoor.example/reweave/internal/cluster/space"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// Following costs a node as much as leading, so one that can lead nothing is in part absent. After as long as a silent node is given, it keeps
// only the replicas that its speed can carry, and loses a quarter at least. It gets a quarter back for each wellFor such times without trouble, as far as its
// speed allows. Copying costs the others too, so that wait doubles each time that it must give some up again. Leaders make up the difference.

// spell is what is remembered of a node's pace.
type spell struct {
	// When it was last seen to be anything but slow, and anything but well.
	notSlow, notWell time.Duration
	// lacks is the part of the usual speed that it has lately been short of.
	lacks float64
	// regained says that the last change of its share was a gain, and relapses counts the losses that followed one.
	regained bool
	relapses int
}

// wellFor outlasts the usual pause between a busy host's spells. mostRelapses makes the longest wait about a day, by default.
const wellFor, mostRelapses = 5, 8

func (j *Judge) seePaces(before *api.Topology, passed time.Duration) {
	var speeds []float64
	for _, s := range j.seen {
		if s.Speed > 0 {
			speeds = append(speeds, s.Speed)
		}
	}
	slices.Sort(speeds)
	for id, s := range j.seen {
		was, known := j.spells[id]
		if s.Speed > 0 {
			was.lacks += (1 - s.Speed/speeds[len(speeds)/2] - was.lacks) * min(4*passed.Seconds()/j.deadAfter.Seconds(), 1)
		}
		afresh := !known || !s.Here
		if known && before != j.top {
			switch gain := topology.Share(topology.Find(j.top, id)) - topology.Share(topology.Find(before, id)); {
			case gain > 0:
				afresh, was.regained = true, true
			case gain < 0 && was.regained:
				afresh, was.regained, was.relapses = true, false, min(was.relapses+1, mostRelapses)
			case gain < 0:
				afresh = true
			}
		}
		if afresh || s.Relief.Weight() > 0 {
			was.notSlow = j.now
		}
		if afresh || s.Relief.Steps > 0 {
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
		s := j.spells[n.Id]
		share, carried := topology.Share(n), int(topology.FullShare*fitness.PartCarried(1-s.lacks))
		switch {
		case n.State != active:
		case j.now-s.notSlow >= j.deadAfter && len(topology.Active(j.top)) > topology.NodesNeeded(j.top):
			share = max(min(share-1, carried), 1)
		case j.now-s.notWell >= (wellFor*j.deadAfter)<<s.relapses && share < carried:
			share++
		}
		if share == topology.Share(n) {
			continue
		}
		change := &api.Node{Id: n.Id, SparedQuarters: uint32(topology.FullShare - share)}
		s.notSlow, s.notWell = j.now, j.now // placing takes too long to try at every look
		j.spells[n.Id] = s
		if len(space.Overfilled(j.top, topology.Spare(j.top, n.Id, change.SparedQuarters), j.mostReplicas)) == 0 {
			return change
		}
	}
	return nil
}
