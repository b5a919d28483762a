package quorum

import (
	"cmp"
	"slices"
)

// Placement is where a group should be.
type Placement struct {
	// Nodes are the members wanted. The first Size of them that are not dead should vote.
	Nodes []NodeID
	Size  int
}

// Voters returns those that should vote while none is dead.
func (p Placement) Voters() []NodeID { return p.Nodes[:min(len(p.Nodes), p.Size)] }

// Health is what a leader knows of each node, itself included. It is asked only what a decision needs,
// which in a group that is where it should be is who is dead.
type Health interface {
	// Dead nodes should leave their votes to others. The leader never is.
	Dead(NodeID) bool
	// Current ones are Trusted, and hold all but the last commits with no gap.
	Current(NodeID) bool
	// Following ones answer the leader and are not blank, however far behind they are.
	Following(NodeID) bool
	// Abreast ones have stored the present membership, or have no log, and so no earlier one.
	Abreast(NodeID) bool
	// Forfeits says that a dead voter has been away for long enough to lose its vote to nobody.
	Forfeits(NodeID) bool
	// Zone names the nodes that may fail together.
	Zone(NodeID) string
}

// Change is one step of a membership. It adds a learner, or removes one, or else begins a joint
// change in which one learner gets a vote, one voter becomes a learner, or both. The zero value is no step.
type Change struct{ Add, Remove, Promote, Demote NodeID }

// View is all that the next change depends on. Its Members must not be joint.
type View struct {
	Members   *Members
	Placement Placement
	Leader    NodeID
	Health
}

// Wanted returns the nodes that should vote now.
func (v View) Wanted() []NodeID {
	return Placement{slices.DeleteFunc(slices.Clone(v.Placement.Nodes), v.Dead), v.Placement.Size}.Voters()
}

// Next returns one step towards the placement. There is none while the next is the leader's own demotion, which is for its successor.
// journal/order-of-changes.md has the reasons for its order.
func (v View) Next() Change {
	m := v.Members
	if absent := First(v.Placement.Nodes, func(id NodeID) bool { return !m.Has(id) }); absent != 0 {
		return Change{Add: absent}
	}
	wanted := v.Wanted()
	ready, leaving := v.newcomers(wanted), v.leaving(wanted)
	if in := First(ready, func(id NodeID) bool { return v.grows(id, wanted) }); in != 0 {
		return Change{Promote: in}
	}
	// Whatever the zones, a sound voter is better than a dead one, or than one that keeps the group at four.
	if len(ready) > 0 && (slices.ContainsFunc(leaving, v.Dead) || len(m.Voters) == MinSize+1 && !all(leaving, v.Current)) {
		return Change{Promote: ready[0], Demote: leaving[0]}
	}
	if swap := v.Exchange(ready, leaving); swap != (Change{}) {
		return swap
	}
	if out := First(leaving, func(id NodeID) bool { return v.spares(id, wanted) && v.commitsWithout(id) }); out != 0 {
		return Change{Demote: out}
	}
	return Change{Remove: First(m.Learners, func(id NodeID) bool { return !v.placed(id) })}
}

func (v View) placed(id NodeID) bool { return slices.Contains(v.Placement.Nodes, id) }

// newcomers returns the learners that may have a vote, from the zones with the fewest first. One that leaves the majority
// as it is can only help, however far behind. Any other would hold up commits, or take the place of a good voter.
func (v View) newcomers(wanted []NodeID) []NodeID {
	voters := v.Members.Voters
	free := Majority(len(voters)+1) == Majority(len(voters))
	ready := Every(wanted, func(id NodeID) bool {
		return !v.Members.Votes(id) && (v.Current(id) || free && v.grows(id, wanted) && v.Following(id))
	})
	votesBeside := func(id NodeID) int {
		return v.inZoneOf(id, voters) - v.inZoneOf(id, Every(voters, v.Dead))
	}
	slices.SortStableFunc(ready, func(a, b NodeID) int {
		return cmp.Or(votesBeside(a)-votesBeside(b), v.inZoneOf(b, wanted)-v.inZoneOf(a, wanted))
	})
	return ready
}

// leaving returns the followers that should lose their votes, the least useful first. A dead one that is placed may yet return.
func (v View) leaving(wanted []NodeID) []NodeID {
	use := func(id NodeID) int {
		switch {
		case !v.placed(id) && (v.Dead(id) || !v.Following(id)):
			return 0
		case v.Dead(id):
			return 1
		case !v.Current(id):
			return 2
		}
		return 3
	}
	leaving := Every(v.Members.Voters, func(id NodeID) bool { return id != v.Leader && !slices.Contains(wanted, id) })
	slices.SortStableFunc(leaving, func(a, b NodeID) int { return use(a) - use(b) })
	return leaving
}

// grows says whether a learner may be one more voter.
func (v View) grows(id NodeID, wanted []NodeID) bool {
	voters := v.Members.Voters
	switch {
	case len(voters) >= v.Placement.Size:
		return false
	case len(voters) == MinSize:
		// Four outlive less than three or five, so the fifth must be able to follow at once.
		return all(voters, v.Current) && all(wanted, v.Current)
	case len(voters)+1 == MaxSize:
		// Two disks may then be bad. Those two and a replica that still knew only
		// the three voters of old would elect a leader that lacks all that came since.
		return v.Abreast(id) && all(voters, v.Abreast)
	}
	return true
}

// spares says whether a voter may go with nobody in its place.
func (v View) spares(out NodeID, wanted []NodeID) bool {
	voters := len(v.Members.Voters)
	complete := len(Every(wanted, v.Members.Votes)) == len(v.Placement.Voters())
	if v.Dead(out) {
		return complete || voters > v.Placement.Size && !v.placed(out) || v.shrinksFor(out)
	}
	// A leader that is leaving too would keep the group at four voters until it had a successor.
	return complete && all(wanted, v.Current) && (voters != MaxSize || slices.Contains(wanted, v.Leader))
}

// shrinksFor says whether a group of three should go on as two. Both then hold every commit, so either can restart.
func (v View) shrinksFor(dead NodeID) bool {
	return v.Placement.Size == MinSize && len(v.Members.Voters) >= MinSize && v.Forfeits(dead)
}

func (v View) commitsWithout(out NodeID) bool {
	current := Every(v.Members.Voters, func(id NodeID) bool { return id != out && v.Current(id) })
	return len(current) >= Majority(len(v.Members.Voters)-1)
}

// Exchange pairs a newcomer with a voter that is leaving, so that on the way the voters span no fewer zones than at either
// end, crowd none more, and rest on no other. There is no step if the right newcomer is not among those that are ready.
func (v View) Exchange(ready, leaving []NodeID) Change {
	if len(ready) == 0 {
		return Change{}
	}
	voters, placed := v.Members.Voters, v.Placement.Voters()
	from, to := v.spread(voters), v.spread(placed)
	for _, in := range ready {
		restsOnZone := func(ids []NodeID) bool { return v.inZoneOf(in, ids) > Tolerance(len(ids)) }
		for _, out := range leaving {
			next := slices.Clone(voters)
			next[slices.Index(next, out)] = in
			s := v.spread(next)
			if s.zones >= min(from.zones, to.zones) && s.crowd <= max(from.crowd, to.crowd) && (!restsOnZone(next) || restsOnZone(voters) || restsOnZone(placed)) {
				return Change{Promote: in, Demote: out}
			}
		}
	}
	return Change{}
}

// inZoneOf counts those of some nodes that are in a node's zone.
func (v View) inZoneOf(node NodeID, ids []NodeID) (n int) {
	for _, id := range ids {
		if v.Zone(id) == v.Zone(node) {
			n++
		}
	}
	return n
}

func all(ids []NodeID, ok func(NodeID) bool) bool {
	return !slices.ContainsFunc(ids, func(id NodeID) bool { return !ok(id) })
}

// spread is how many zones some nodes are in, and the most that share one.
type spread struct{ zones, crowd int }

func (v View) spread(ids []NodeID) (s spread) {
	in := map[string]int{}
	for _, id := range ids {
		in[v.Zone(id)]++
		s.crowd = max(s.crowd, in[v.Zone(id)])
	}
	s.zones = len(in)
	return s
}
