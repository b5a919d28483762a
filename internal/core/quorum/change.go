package quorum

import "slices"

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
func (v View) Next() Change {
	m, placed := v.Members, v.Placement.Nodes
	if absent := First(placed, func(id NodeID) bool { return !m.Has(id) }); absent != 0 {
		return Change{Add: absent}
	}
	wanted := v.Wanted()
	ready := Every(wanted, v.ready)
	leaving := Every(m.Voters, func(id NodeID) bool { return id != v.Leader && !slices.Contains(wanted, id) })
	dead := First(m.Voters, v.Dead)
	switch {
	case len(ready) == 0:
	case v.grows(ready[0]):
		return Change{Promote: ready[0]}
	case dead != 0:
		return Change{Promote: ready[0], Demote: dead}
	default:
		if swap := v.Exchange(ready, leaving); swap != (Change{}) {
			return swap
		}
	}
	out := dead
	if out == 0 && len(leaving) > 0 {
		out = leaving[0]
	}
	if out != 0 && (v.complete(wanted) || out == dead && v.shrinksFor(dead)) && v.commitsWithout(out) {
		return Change{Demote: out}
	}
	return Change{Remove: First(m.Learners, func(id NodeID) bool { return !slices.Contains(placed, id) })}
}

// ready says whether a learner may have a vote. One that leaves the majority as it is can only help, however far behind.
// Any other would hold up commits, or take the place of a good voter.
func (v View) ready(id NodeID) bool {
	voters := len(v.Members.Voters)
	free := Majority(voters+1) == Majority(voters)
	return !v.Members.Votes(id) && (v.Current(id) || free && v.grows(id) && v.Following(id))
}

// grows says whether a learner may be one more voter. With the fifth, two disks may be bad. Those two and a
// replica that still knew only the three voters of old would elect a leader that lacks all that came since.
func (v View) grows(id NodeID) bool {
	voters := v.Members.Voters
	behind := func(id NodeID) bool { return !v.Abreast(id) }
	return len(voters) < v.Placement.Size && (len(voters)+1 < MaxSize || !behind(id) && !slices.ContainsFunc(voters, behind))
}

// complete says whether the group has all the voters that it is meant to.
func (v View) complete(wanted []NodeID) bool {
	return len(Every(wanted, v.Members.Votes)) == len(v.Placement.Voters())
}

// shrinksFor says whether a group of three should go on as two. Both then hold every commit, so either can restart.
func (v View) shrinksFor(dead NodeID) bool {
	return v.Placement.Size == MinSize && len(v.Members.Voters) >= MinSize && v.Forfeits(dead)
}

func (v View) commitsWithout(out NodeID) bool {
	return !slices.ContainsFunc(v.Members.Voters, func(id NodeID) bool { return id != out && !v.Current(id) })
}

// Exchange pairs a newcomer with a sound voter that is leaving, so that on the way the voters span no fewer zones than
// at either end, and crowd none more. There is no step if the right newcomer is not among those that are ready.
func (v View) Exchange(ready, leaving []NodeID) Change {
	voters := v.Members.Voters
	from, to := v.spread(voters), v.spread(v.Placement.Voters())
	for _, in := range ready {
		for _, out := range leaving {
			next := slices.Clone(voters)
			next[slices.Index(next, out)] = in
			if s := v.spread(next); s.zones >= min(from.zones, to.zones) && s.crowd <= max(from.crowd, to.crowd) {
				return Change{Promote: in, Demote: out}
			}
		}
	}
	return Change{}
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
