package topology

import (
	"fmt"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// maxBytes, about 70,000 revocations, fits an entry and a gRPC message.
const maxBytes = 3 << 20

// Next returns the topology that an encoded commandpb.Command makes, which is now itself if nothing changes.
func Next(now *api.Topology, body []byte) (*api.Topology, error) {
	var command commandpb.Command
	if err := command.UnmarshalVT(body); err != nil {
		return nil, err
	}
	if mark := command.GetMark(); mark != nil && mark.State == api.NodeState_NODE_STATE_UNSPECIFIED && Has(now, levels.WeighedWork) {
		return Spare(now, mark.Id, mark.SparedQuarters), nil
	} else if mark != nil {
		return Mark(now, mark.Id, mark.State), nil
	}
	if level := command.GetRaise(); level != 0 {
		return Raise(now, level), nil
	}
	if lengths := command.GetAddLengths(); lengths != nil {
		return AddLengths(now, lengths)
	}
	if sealed := command.GetSealed(); sealed != nil {
		return Seal(now, sealed.Parent, sealed.Children)
	}
	if change := command.GetChange(); change.GetSetBackups() != nil || change.GetBackedUp() != nil {
		return changeBackups(now, change)
	}
	if change := command.GetChange().GetAlarms(); change != nil && Has(now, levels.AlarmSettings) {
		return changeAlarms(now, change)
	}
	next, err := Apply(now, command.GetChange())
	if err == nil && next.SizeVT() > max(now.SizeVT(), maxBytes) {
		err = fmt.Errorf("the topology may take at most %d MB: revoke identities rather than single certificates", maxBytes>>20)
	}
	return next, err
}

// Peers lists the other nodes, whether or not they answer.
func Peers(top *api.Topology, self uint32) (ids []uint32) {
	for _, node := range top.Nodes {
		if node.Id != self && node.State != api.NodeState_NODE_STATE_REMOVED {
			ids = append(ids, node.Id)
		}
	}
	return ids
}

// LongestFormat is that of the longest reading in use, which sizes the memory for copies.
func LongestFormat(top *api.Topology) *frame.Format {
	return frame.FormatOf(slices.Max(Lengths(top)))
}

// BestSurvivor returns the node with a group's most complete log, or 0 if the
// group has a leader or no replica.
func BestSurvivor(cluster *api.ClusterStatus, group uint32) (node uint32) {
	var best []uint64
	for _, n := range cluster.Nodes {
		for _, r := range n.Replicas {
			switch log := []uint64{r.LastTerm, r.LastIndex}; {
			case r.Group != group:
			case r.Leader != 0:
				return 0
			case slices.Compare(log, best) > 0:
				node, best = n.Id, log
			}
		}
	}
	return node
}
