// Package quorum has the arithmetic of a replicated group: which votes win an election, and how its
// members change. It has no state but a Ballot's and a Roster's, and knows nothing of Raft's log.
// Package consensus states the invariants that these rules serve.
//
// Whatever safety rests on follows from Members, which the group's log decides. A Placement only says
// where to go next, since each node learns of it in its own time.
package quorum

import "slices"

// NodeID names a node. Ids start at 1; 0 means no node.
type NodeID uint32

// The bounds of a group's size, which is the number of voters that it should have.
const (
	// MinSize is also the only size that needs pledges, demotion or widening to outlast a second fault, and the only one that they are safe for.
	MinSize = 3
	MaxSize = 5
)

// Majority returns the fewest of so many voters that can commit.
func Majority(voters int) int { return voters/2 + 1 }

// Tolerance returns how many of them may be down, or have bad disks.
func Tolerance(voters int) int { return voters - Majority(voters) }

// Trust says how far a replica has come since it started. It only rises, for one boot. The numbers are part of the wire format.
type Trust uint8

const (
	// Suspect replicas may have forgotten votes and entries, and follow no leader.
	Suspect Trust = iota
	// Fenced replicas follow a leader that was elected after they started.
	Fenced
	// Trusted replicas hold an entry of such a leader on disk, and so all that
	// was committed before they started.
	Trusted
)

// Weight is the trust that a vote counts with, given whether its replica is shown to have forgotten nothing.
func Weight(trust Trust, intact bool) Trust {
	if intact {
		return Trusted
	}
	return trust
}

// Union keeps the order of first appearance.
func Union(lists ...[]NodeID) []NodeID {
	var out []NodeID
	for _, id := range slices.Concat(lists...) {
		if !slices.Contains(out, id) {
			out = append(out, id)
		}
	}
	return out
}

// First returns the first node for which ok holds, or 0.
func First(ids []NodeID, ok func(NodeID) bool) NodeID {
	if i := slices.IndexFunc(ids, ok); i >= 0 {
		return ids[i]
	}
	return 0
}

// Every returns all the nodes for which ok holds.
func Every(ids []NodeID, ok func(NodeID) bool) []NodeID {
	return slices.DeleteFunc(slices.Clone(ids), func(id NodeID) bool { return !ok(id) })
}
