package quorum

import (
	"slices"
	"testing"
)

type condition uint8

const (
	current condition = iota
	following
	empty
	dead
	forfeit
	conditions
)

const universe = MaxSize + 1

type health struct {
	of    [mostNodes + 1]condition
	zones [mostNodes + 1]string
}

func (h *health) Dead(id NodeID) bool      { return h.of[id] >= dead }
func (h *health) Current(id NodeID) bool   { return h.of[id] == current }
func (h *health) Following(id NodeID) bool { return h.of[id] <= following }
func (h *health) Abreast(id NodeID) bool   { return h.of[id] < dead }
func (h *health) Forfeits(id NodeID) bool  { return h.of[id] == forfeit }
func (h *health) Zone(id NodeID) string    { return h.zones[id] }

// advance counts through the conditions of the nodes from 2 on, and returns false once it has come round.
func (h *health) advance(last int) bool {
	for id := 2; id <= last; id++ {
		if h.of[id] = (h.of[id] + 1) % conditions; h.of[id] != 0 {
			return true
		}
	}
	return false
}

// everyView yields each membership and placement of six nodes, but for their names. Node 1 leads.
func everyView(yield func(View) bool) {
	for members := 1; members <= universe; members++ {
		for voters := 1; voters <= min(members, MaxSize); voters++ {
			m := NewMembers(firstNodes(voters).list(), nil, (firstNodes(members) &^ firstNodes(voters)).list())
			for placed := range firstNodes(min(members+1, universe)).subsets() {
				backwards := placed.list()
				slices.Reverse(backwards)
				for _, p := range []Placement{{placed.list(), MinSize}, {placed.list(), MaxSize}, {backwards, MinSize}, {backwards, MaxSize}} {
					if placed != 0 && !yield(View{Members: &m, Placement: p, Leader: 1}) {
						return
					}
				}
			}
		}
	}
}

// fault says which rule a change breaks, if any.
func fault(v View, h *health, c Change) string {
	m, placed, size := v.Members, setOf(v.Placement.Nodes), v.Placement.Size
	voters, unreplaced := len(m.Voters), c.Demote != 0 && c.Promote == 0
	switch {
	case c.Add != 0 && (c != Change{Add: c.Add} || m.Has(c.Add) || !placed.has(c.Add)):
		return "only a placed node is added, and alone"
	case c.Remove != 0 && (c != Change{Remove: c.Remove} || !slices.Contains(m.Learners, c.Remove) || placed.has(c.Remove)):
		return "only a learner that is not placed is removed, and alone"
	case c.Promote != 0 && (!slices.Contains(m.Learners, c.Promote) || !slices.Contains(v.Wanted(), c.Promote)):
		return "only a wanted learner is promoted"
	case c.Demote != 0 && (!m.Votes(c.Demote) || c.Demote == v.Leader || slices.Contains(v.Wanted(), c.Demote)):
		return "only an unwanted follower is demoted" // so no step undoes another
	case c.Promote != 0 && c.Demote == 0 && voters >= size:
		return "the voters do not grow past the size"
	case c.Promote != 0 && c.Demote == 0 && voters+1 == MaxSize && First(m.Voters, h.Dead) != 0:
		return "no fifth vote is given while a voter may know only of three"
	case c.Promote != 0 && h.of[c.Promote] != current && (h.of[c.Promote] != following || c.Demote != 0 || voters%2 == 1):
		return "no new voter is blank, or holds up a commit"
	case unreplaced && len(Every(m.Voters, func(id NodeID) bool { return id != c.Demote && h.Current(id) })) < Majority(voters-1):
		return "those that are left can commit"
	case unreplaced && !h.Dead(c.Demote) && !all(v.Wanted(), h.Current):
		return "a live voter stays until all that should vote are current"
	case unreplaced && voters <= len(v.Placement.Voters()) && (size != 3 || voters != 3 || h.of[c.Demote] != forfeit):
		return "only a group of three falls below its size, and only for a voter that is long gone"
	}
	return ""
}

func TestEveryNextChangeKeepsTheRules(t *testing.T) {
	h := new(health)
	for v := range everyView {
		if testing.Short() && len(v.Members.All) == universe {
			break
		}
		v.Health = h
		for more := true; more; more = h.advance(len(v.Members.All)) {
			c := v.Next()
			if rule := fault(v, h, c); rule != "" {
				t.Fatalf("%+v for %v, placed %v, in health %v, but %s", c, v.Members, v.Placement, h.of, rule)
			}
			if c == (Change{}) && First(v.Members.Voters, h.Dead) != 0 && First(v.Wanted(), func(id NodeID) bool { return !v.Members.Votes(id) && h.Current(id) }) != 0 {
				t.Fatalf("%v, placed %v, in health %v, leave a dead voter beside a spare", v.Members, v.Placement, h.of)
			}
		}
	}
}

func after(m *Members, c Change) *Members {
	edit := func(ids, in []NodeID, out ...NodeID) []NodeID {
		return Every(Union(ids, in), func(id NodeID) bool { return id != 0 && !slices.Contains(out, id) })
	}
	return new(NewMembers(edit(m.Voters, []NodeID{c.Promote}, c.Demote), nil, edit(m.Learners, []NodeID{c.Add, c.Demote}, c.Promote, c.Remove)))
}

func TestEveryHealthyGroupReachesItsPlacement(t *testing.T) {
	for v := range everyView {
		v.Health = new(health)
		began, wanted := v.Members, setOf(v.Placement.Voters())
		for range 4 * universe {
			c := v.Next()
			if heir := First(v.Members.Voters, func(id NodeID) bool { return id != v.Leader }); c == (Change{}) && !wanted.has(v.Leader) && heir != 0 {
				v.Leader = First(v.Members.Voters, wanted.has)
			}
			v.Members = after(v.Members, c)
		}
		if setOf(v.Members.Voters) != wanted || setOf(v.Members.All) != setOf(v.Placement.Nodes) {
			t.Fatalf("%v, placed %v, ends as %v", began, v.Placement, v.Members)
		}
	}
}

func TestANewcomerTakesTheVoteOfItsOwnZone(t *testing.T) {
	h := &health{zones: [mostNodes + 1]string{1: "a", 2: "b", 3: "c", 4: "b", 5: "c", 6: "a"}}
	h.of[4] = empty
	v := View{new(NewMembers([]NodeID{1, 2, 3}, nil, []NodeID{4, 5, 6})), Placement{[]NodeID{6, 4, 5}, MinSize}, 1, h}
	if c := v.Next(); c != (Change{Promote: 5, Demote: 3}) {
		t.Errorf("got %+v", c)
	}
}
