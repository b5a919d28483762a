package quorum

import (
	"iter"
	"math/bits"
	"slices"
	"testing"
)

// set has a bit for each node.
type set uint

func setOf(ids []NodeID) (s set) {
	for _, id := range ids {
		s |= 1 << (id - 1)
	}
	return s
}

func firstNodes(n int) set { return 1<<n - 1 }

func (s set) has(id NodeID) bool { return s>>(id-1)&1 == 1 }
func (s set) size() int          { return bits.OnesCount(uint(s)) }

func (s set) list() (ids []NodeID) {
	for ; s != 0; s &= s - 1 {
		ids = append(ids, NodeID(1+bits.TrailingZeros(uint(s))))
	}
	return ids
}

func (s set) subsets() iter.Seq[set] {
	return func(yield func(set) bool) {
		for sub := s; yield(sub) && sub != 0; {
			sub = (sub - 1) & s
		}
	}
}

// everyChange yields the memberships before, during and after each kind of joint change of up to MaxSize voters.
func everyChange(yield func([3]Members) bool) {
	for n := 1; n <= MaxSize; n++ {
		old := firstNodes(n)
		for next := range firstNodes(n + 1).subsets() {
			if next != old && next != 0 && (old&^next).size() <= 1 && next.size() <= MaxSize && !yield([3]Members{
				NewMembers(old.list(), nil, (next &^ old).list()), NewMembers(next.list(), old.list(), nil), NewMembers(next.list(), nil, (old &^ next).list()),
			}) {
				return
			}
		}
	}
}

// majorities returns every set that can commit.
func majorities(m *Members) []set {
	return slices.DeleteFunc(slices.Collect(setOf(m.All).subsets()), func(s set) bool { return !m.Majority(s.has) })
}

// A candidate's membership may be one step older or newer than that of a commit.
func TestEveryWinnerMeetsEveryCommitInAReplicaThatRemembersIt(t *testing.T) {
	for steps := range everyChange {
		for i, electing := range steps {
			for _, committing := range steps[max(0, i-1):min(3, i+2)] {
				commits, badDisks, wins := majorities(&committing), min(Tolerance(len(steps[0].Voters)), Tolerance(len(steps[2].Voters))), 0
				for granted := range setOf(electing.All).subsets() {
					for trusted := range granted.subsets() {
						if !electing.Elects(func(id NodeID) (Trust, bool) { return Weight(Fenced, trusted.has(id)), granted.has(id) }) {
							continue
						}
						wins++
						for _, holders := range commits {
							if holders&trusted == 0 && (holders&granted).size() <= badDisks {
								t.Fatalf("%v elect under %v with %v trusted, and may lack what %v committed under %v", granted.list(), electing, trusted.list(), holders.list(), committing)
							}
						}
					}
				}
				if wins == 0 || len(commits) == 0 {
					t.Fatalf("%v cannot elect, or %v cannot commit", electing, committing)
				}
			}
		}
	}
}

// elect has node 1 stand among so many voters.
func elect(voters int, own Proof, granted set, vote func(NodeID) Vote) bool {
	m, b := NewMembers(firstNodes(voters).list(), nil, nil), Ballot{Candidate: 1}
	for _, id := range granted.list() {
		b.Cast(&m, id, vote(id))
	}
	return b.Won(&m, own, 1)
}

func TestEveryBallotOfUpToFiveVoters(t *testing.T) {
	for voters, c := range map[int]struct {
		majority, blanks int
		pledges          bool
	}{1: {1, 1, true}, 2: {2, 1, true}, 3: {2, 1, true}, 4: {3, 1, false}, 5: {3, 2, false}} {
		all := firstNodes(voters)
		for some := range all.subsets() {
			check := func(what string, got, want bool) {
				if got != want {
					t.Errorf("of %d voters, %v are %s: won is %t", voters, some.list(), what, got)
				}
			}
			others := func(v Vote) func(NodeID) Vote {
				return func(id NodeID) Vote {
					if id == 1 {
						return Vote{Trust: v.Trust}
					}
					return v
				}
			}
			most := some.has(1) && some.size() >= c.majority
			check("trusted", elect(voters, Unproven, some, others(Vote{Trust: Trusted})), most)
			check("suspect", elect(voters, Unproven, some, others(Vote{})), some == all)
			check("vouched for", elect(voters, Certain, some, others(Vote{Proof: Certain, Newborn: true})), most)
			check("marked", elect(voters, ByPledge, some, others(Vote{Proof: ByPledge})), most && c.pledges || some == all)
			check("marked, and no witnesses", elect(voters, ByPledge, some, others(Vote{Proof: ByPledge, NamesAfter: 2})), some == all)
			check("the blank ones", elect(voters, Unproven, all, func(id NodeID) Vote { return Vote{Blank: some.has(id)} }), some.size() <= c.blanks)
			check("the newborn ones", elect(voters, Unproven, all, func(id NodeID) Vote { return Vote{Newborn: some.has(id)} }), some == 0)
		}
	}
}

func TestAWitnessVotedInEveryElectionThatCanAdmitAnotherLife(t *testing.T) {
	for steps := range everyChange {
		for _, m := range steps {
			for _, marked := range m.Electorate() {
				for granted := range setOf(m.All).subsets() {
					admits := m.Elects(func(id NodeID) (Trust, bool) { return Weight(Suspect, id != marked), granted.has(id) })
					if absent := First(m.All, func(id NodeID) bool { return id != marked && m.Witnesses(id, marked) && !granted.has(id) }); admits && absent != 0 {
						t.Errorf("under %v, node %d confirms the mark of node %d, which %v can admit", m, absent, marked, granted.list())
					}
				}
			}
		}
	}
}

func TestAWidenedMajorityMeetsEveryRealOne(t *testing.T) {
	all := firstNodes(MaxSize)
	for voters := range all.subsets() {
		for outgoing := range all.subsets() {
			for learners := range (all &^ voters &^ outgoing).subsets() {
				m := NewMembers(voters.list(), outgoing.list(), learners.list())
				if !m.Widens() {
					continue
				}
				for _, wide := range majorities(new(NewMembers(m.All, nil, nil))) {
					if m.Majority((^wide).has) {
						t.Errorf("%v can commit without %v", m, wide.list())
					}
				}
			}
		}
	}
}

func TestSurvivorsElectOnlyAllTogether(t *testing.T) {
	m, b := NewMembers([]NodeID{1, 2, 3}, nil, nil), Ballot{Candidate: 1, OfSurvivors: true}
	for _, id := range m.Voters {
		if b.Cast(&m, id, Vote{Trust: Trusted, Blank: true}); b.Won(&m, Certain, 0) != (id == 3) {
			t.Errorf("wrong after %d votes", id)
		}
	}
}
