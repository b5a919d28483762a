package quorum

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"fernmoor.example/reweave/internal/lab/knownbug"
)

const (
	mostNodes   = 7
	mostUnsound = 3
)

// seat is what a node is in a change. One that is neither placed nor a voter has none.
type seat struct {
	votes, placed bool
	zone          string
	condition     condition
}

// lagging is health in which a node that is behind has yet to store the membership.
type lagging struct{ *health }

func (h lagging) Abreast(id NodeID) bool { return h.of[id] == current || h.of[id] == empty }

func viewOf(seats []seat, leader int) View {
	h, v := new(health), View{Leader: NodeID(leader + 1)}
	var voters, learners []NodeID
	for i, p := range seats {
		id := NodeID(i + 1)
		h.of[id], h.zones[id] = p.condition, p.zone
		if p.votes {
			voters = append(voters, id)
		} else {
			learners = append(learners, id)
		}
		if p.placed {
			v.Placement.Nodes = append(v.Placement.Nodes, id)
		}
	}
	v.Members, v.Placement.Size, v.Health = new(NewMembers(voters, nil, learners)), len(v.Placement.Nodes), lagging{h}
	return v
}

// everyState yields each group that can commit, with its nodes numbered both ways. Its leader is in zone a.
func everyState(yield func(View) bool) {
	var kinds []seat
	for _, zone := range []string{"a", "b", "c"} {
		for _, c := range []condition{current, following, empty, dead} {
			kinds = append(kinds, seat{true, true, zone, c}, seat{true, false, zone, c}, seat{false, true, zone, c})
		}
	}
	var extend func(seats, kinds []seat) bool
	extend = func(seats, kinds []seat) bool {
		count := func(is func(seat) bool) (n int) {
			for _, p := range seats {
				if is(p) {
					n++
				}
			}
			return n
		}
		voters, placed := count(func(p seat) bool { return p.votes }), count(func(p seat) bool { return p.placed })
		if len(seats) > mostNodes || max(voters, placed) > MaxSize || count(func(p seat) bool { return p.condition != current }) > mostUnsound {
			return true
		}
		if (placed == MinSize || placed == MaxSize) && count(func(p seat) bool { return p.votes && p.condition == current }) >= Majority(voters) {
			backwards := slices.Clone(seats)
			if slices.Reverse(backwards); !yield(viewOf(seats, 0)) || !yield(viewOf(backwards, len(seats)-1)) {
				return false
			}
		}
		for i, kind := range kinds {
			if !extend(append(seats, kind), kinds[i:]) {
				return false
			}
		}
		return true
	}
	_ = extend([]seat{{true, true, "a", current}}, kinds) && extend([]seat{{true, false, "a", current}}, kinds)
}

// spare counts the sound voters beyond a majority. It is negative if they cannot commit.
func spare(voters []NodeID, sound func(NodeID) bool) int {
	return len(Every(voters, sound)) - Majority(len(voters))
}

func (v View) alive(id NodeID) bool { return !v.Dead(id) }

// lostZone returns one that the view's voters and its placement outlive, and the next voters do not. A node that
// is behind counts in the placement, since it will catch up. It counts among the voters only while their number stays.
func lostZone(v View, next []NodeID) string {
	for _, zone := range []string{"a", "b", "c"} {
		outlives := func(voters []NodeID, sound func(NodeID) bool) bool {
			alone := len(voters) == 1 // it acknowledges nothing
			return !alone && spare(voters, func(id NodeID) bool { return sound(id) && v.Zone(id) != zone }) >= 0
		}
		lostBy := func(sound func(NodeID) bool) bool { return outlives(v.Members.Voters, sound) && !outlives(next, sound) }
		if outlives(v.Placement.Nodes, v.alive) && lostBy(v.Current) && (len(next) != len(v.Members.Voters) || lostBy(v.alive)) {
			return zone
		}
	}
	return ""
}

func judgeStep(v View, c Change) error {
	next := v
	next.Members = after(v.Members, c)
	if c.Promote != 0 && !slices.Contains(v.Wanted(), c.Promote) || slices.Contains(v.Wanted(), c.Demote) {
		return errors.New("leads away from the placement, so the change may not end")
	}
	if spare(next.Members.Voters, v.Current) < min(spare(v.Members.Voters, v.Current), spare(v.Placement.Nodes, v.alive)) {
		return errors.New("outlives fewer nodes")
	}
	if barred := First(v.Members.Voters, func(id NodeID) bool { return v.Dead(id) && !v.placed(id) }); barred != 0 && v.placed(c.Demote) {
		return fmt.Errorf("leaves the vote to node %d, which will not return", barred)
	}
	if lostZone(v, next.Members.Voters) != "" && len(next.Members.Voters) == MinSize+1 && all(next.Members.Voters, v.Current) {
		next.Members = after(next.Members, next.Next()) // see TestNoStepRestsOnOneSite
	}
	if zone := lostZone(v, next.Members.Voters); zone != "" {
		return fmt.Errorf("rests on zone %s", zone)
	}
	return nil
}

func judgeRest(v View) error {
	switch there := setOf(v.Members.Voters) == setOf(v.Placement.Nodes); {
	case there, !all(v.Placement.Nodes, v.Current):
		return nil
	case !v.placed(v.Leader) && slices.ContainsFunc(v.Members.Voters, v.placed):
		return nil // it hands over to that voter
	}
	return errors.New("waits, though every placed node is current")
}

func TestEveryChangeEndsAndOutlivesWhatBothLayoutsDo(t *testing.T) {
	t.Parallel()
	states, faults := 0, map[string]bool{}
	for v := range everyState {
		if testing.Short() && len(v.Members.All) == mostNodes {
			continue
		}
		states++
		c := v.Next()
		err := judgeStep(v, c)
		if c == (Change{}) {
			err = judgeRest(v)
		}
		if err != nil && !faults[err.Error()] {
			faults[err.Error()] = true
			t.Errorf("%+v %v: voters %v, led by %d, placed %v, in health %v", c, err, v.Members.Voters, v.Leader, v.Placement.Nodes, *v.Health.(lagging).health)
		}
	}
	t.Log(states, "states")
}

// Voters change one at a time, and of four in three sites, two share one.
func TestNoStepRestsOnOneSite(t *testing.T) {
	knownbug.Expect(t, "four-voters-rest-on-a-site", func() error {
		v := viewOf([]seat{{true, true, "a", current}, {true, true, "b", current}, {true, true, "c", current}, {false, true, "a", current}, {false, true, "b", current}}, 0)
		if zone := lostZone(v, after(v.Members, v.Next()).Voters); zone != "" {
			return fmt.Errorf("the group stops if site %s fails before its next step", zone)
		}
		return nil
	})
}
