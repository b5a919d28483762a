package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"fernmoor.example/reweave/internal/cluster/quorum"
)

// health is a leader's quorum.Health.
type health struct{ c *Core }

func (h health) Dead(id NodeID) bool      { return h.c.rollCall.dead(id) }
func (h health) Current(id NodeID) bool   { return h.c.rollCall.current(id, second) }
func (h health) Following(id NodeID) bool { return h.c.rollCall.working(id) && !h.c.peer(id).blank }
func (h health) Forfeits(id NodeID) bool {
	return h.c.reserve.forfeits(id) && !h.c.steward.forbearing()
}
func (h health) Abreast(id NodeID) bool {
	c, p := h.c, h.c.peer(id)
	return id == c.opts.ID || c.progress(id).Match >= c.members.id.Index || p.greeted != 0 && p.last.Index == 0
}

func (h health) Zone(id NodeID) string { return h.c.env.Zone(id) }

func (s *steward) view() quorum.View {
	c := s.core
	return quorum.View{Members: &c.members.Members, Placement: c.placement(), Leader: c.opts.ID, Health: health{c}}
}

// converge proposes the next step towards the placement, and returns false if there is none.
func (s *steward) converge() bool {
	var steps []*pb.ConfChangeSingle
	add := func(kind pb.ConfChangeType, id NodeID) {
		if id != 0 {
			steps = append(steps, &pb.ConfChangeSingle{Type: new(kind), NodeId: new(uint64(id))})
		}
	}
	next, transition := s.view().Next(), pb.ConfChangeTransitionAuto
	add(pb.ConfChangeAddNode, next.Promote)
	if add(pb.ConfChangeAddLearnerNode, next.Demote); len(steps) > 0 { // invariant 4
		transition = pb.ConfChangeTransitionJointExplicit
	}
	add(pb.ConfChangeAddLearnerNode, next.Add)
	if add(pb.ConfChangeRemoveNode, next.Remove); len(steps) > 0 {
		s.core.change(transition, steps...)
	}
	return len(steps) > 0
}

// change proposes a membership change; with no steps, the end of a joint one.
func (c *Core) change(transition pb.ConfChangeTransition, steps ...*pb.ConfChangeSingle) {
	c.changing = c.stir().ProposeConfChange(&pb.ConfChangeV2{Transition: &transition, Changes: steps}) == nil
}
