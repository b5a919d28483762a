// Package route decides where a node sends each request for a group's leader, and
// when it sends one again. It guides requests, and is never relied on for safety.
package route

import "fernmoor.example/reweave/internal/cluster/peerpb"

// Leader is who is thought to lead a group. Node is 0 if none is known.
type Leader struct {
	Node uint32
	Term uint64
	// Settled says that the group's members are just those of its placement.
	Settled bool
}

// Leaders follows, for each group, the claim with the highest term. Claims are by node.
// The result ends with the last group that is claimed, of at most so many.
func Leaders(groups int, claims map[uint32][]*peerpb.Lead) (leaders []Leader) {
	for node, leads := range claims {
		for _, lead := range leads {
			if uint64(lead.Group) >= uint64(groups) {
				continue
			}
			leaders = append(leaders, make([]Leader, max(0, int(lead.Group)+1-len(leaders)))...)
			if lead.Term > leaders[lead.Group].Term {
				leaders[lead.Group] = Leader{node, lead.Term, lead.Settled}
			}
		}
	}
	return leaders
}

// Way leads to a node, over a link that has lost nothing while Epoch stays the same.
// Term is that of the leader, or 0 if the node is to pass the request on.
type Way struct {
	Node, Epoch uint32
	Term        uint64
}

// Ways are the way to a group's leader, and the detour to take while that one is silent, if any.
type Ways struct {
	Direct, Detour Way
	// Sealed says that the group's children have taken over its meters.
	Sealed bool
}

// Of returns the one that a request takes.
func (w Ways) Of(p Policy) Way {
	if p.Direct || p.Command || w.Detour.Node == 0 {
		return w.Direct
	}
	return w.Detour
}
