package quorum

import (
	"flag"
	"slices"
	"testing"

	"fernmoor.example/reweave/internal/lab/long"
)

// The model visits every order in which voters can vote, store entries and lose their disks, with any delay of any message.
// Ballot decides who wins. journal/two-bad-disks.md says what it leaves out, and why that hides nothing.

var (
	modelElections = flag.Int("elections", 3, "how many the model may begin, up to 4")
	modelTerms     = flag.Uint("terms", 2, "its highest term, up to 3")
)

const mostElections = 4

// voter is a set of fields. Each winner makes one entry, so a log is named by its last term.
type voter uint16

type field struct{ shift, width uint8 }

var (
	termField, logField = field{0, 2}, field{2, 2}
	// spent: it can give no vote in its term. bad: it has forgotten, and is not Trusted again.
	// preVoted: some life of it has let the highest term be passed.
	spent, bad, preVoted = field{4, 1}, field{5, 1}, field{6, 1}
)

// predates says that this life, which is bad, began before an election.
func predates(e int) field { return field{7 + 2*uint8(e), 1} }

// part says that an election has counted the vote of some life. Once it is won, it says that some life has stored the winner's entry.
func part(e int) field { return field{8 + 2*uint8(e), 1} }

func (v voter) get(f field) uint8 { return uint8(v >> f.shift & (1<<f.width - 1)) }
func (v voter) is(f field) bool   { return v.get(f) != 0 }
func (v voter) with(f field, value uint8) voter {
	return v&^((1<<f.width-1)<<f.shift) | voter(value)<<f.shift
}

// election has no candidate, who would be one more voter. Its log has a bit for each term.
type election struct {
	term, last, log uint8
	// It is decided at the start whether it seeks every vote, or only Trusted ones.
	unanimous, won bool
}

type state struct {
	voters    [MaxSize]voter
	elections [mostElections]election
	highest   uint8
}

type model struct {
	voters, badDisks int
	// Each of these breaks a rule.
	preVoteSpendsNothing, newbornsCount bool

	needs         map[bool]int // by unanimous
	countsNewborn bool
	seen          map[state]struct{}
	open          []state
	breach        string
}

// run returns how a promise can be broken, or "".
func (m *model) run() string {
	m.needs = map[bool]int{false: m.votesToWin(Vote{Trust: Trusted}), true: m.votesToWin(Vote{})}
	m.countsNewborn, m.seen = m.votesToWin(Vote{Newborn: !m.newbornsCount}) > 0, map[state]struct{}{}
	for m.reach(state{highest: 1}); len(m.open) > 0 && m.breach == ""; {
		s := m.open[0]
		m.open = m.open[1:]
		m.campaign(s)
		for i := range m.voters {
			m.preVote(s, i)
			m.forget(s, i)
			for e, election := range s.elections {
				if election.won {
					m.store(s, i, e)
				} else if election.term > 0 {
					m.vote(s, i, e)
				}
			}
		}
	}
	return m.breach
}

func (m *model) reach(s state) {
	m.openTerm(&s)
	m.sort(&s)
	if _, ok := m.seen[s]; ok {
		return
	}
	m.seen[s], m.open = struct{}{}, append(m.open, s)
	for e, a := range s.elections {
		for f, b := range s.elections {
			switch {
			case e == f || !a.won || !b.won:
			case a.term == b.term:
				m.breach = "two leaders"
			case a.term < b.term && b.log>>a.term&1 == 0 && m.count(s, part(e)) >= Majority(m.voters):
				m.breach = "a lost commit"
			}
		}
	}
}

// sort gives one form to states that differ only in names.
func (m *model) sort(s *state) {
	rank := func(e election) int { return int(e.term)<<8 | int(e.log)<<2 | bit(e.won)<<1 | bit(e.unanimous) }
	for next := range s.elections {
		for e := next; e > 0 && rank(s.elections[e]) > rank(s.elections[e-1]); e-- {
			s.elections[e], s.elections[e-1] = s.elections[e-1], s.elections[e]
			a, b := field{predates(e).shift, 2}, field{predates(e - 1).shift, 2}
			for i, v := range s.voters {
				s.voters[i] = v.with(a, v.get(b)).with(b, v.get(a))
			}
		}
	}
	slices.Sort(s.voters[:m.voters])
}

func bit(on bool) int {
	if on {
		return 1
	}
	return 0
}

func (m *model) count(s state, f field) (n int) {
	for _, v := range s.voters[:m.voters] {
		n += int(min(v.get(f), 1))
	}
	return n
}

func (m *model) clear(s *state, f field) {
	for i := range m.voters {
		s.voters[i] = s.voters[i].with(f, 0)
	}
}

// campaign begins an election in any term that pre-votes have opened, for any log that there has been.
func (m *model) campaign(s state) {
	e := slices.Index(s.elections[:*modelElections], election{})
	if e < 0 {
		return
	}
	for i, v := range s.voters[:m.voters] {
		s.voters[i] = v.with(predates(e), v.get(bad))
	}
	begin := func(term, last, log uint8) {
		for _, unanimous := range []bool{false, true} {
			s.elections[e] = election{term: term, last: last, log: log, unanimous: unanimous}
			for i := range m.voters { // to begin any sooner than its first vote would only admit fewer lives
				m.vote(s, i, e)
			}
		}
	}
	for term := uint8(1); term <= s.highest; term++ {
		begin(term, 0, 0)
		for _, earlier := range s.elections[:e] {
			if earlier.won && earlier.term < term {
				begin(term, earlier.term, earlier.log|1<<earlier.term)
			}
		}
	}
}

// preVote has a voter store the highest term, so that the next may begin.
func (m *model) preVote(s state, i int) {
	if v := s.voters[i]; uint(s.highest) < *modelTerms && !v.is(preVoted) {
		s.voters[i] = v.with(termField, s.highest).with(spent, uint8(bit(!m.preVoteSpendsNothing)))
		m.reach(s)
	}
}

// openTerm needs only a majority that has ever stored the one before, whoever asked, and Trusted or not.
func (m *model) openTerm(s *state) {
	if uint(s.highest) == *modelTerms {
		return
	}
	for i, v := range s.voters {
		if v.get(termField) == s.highest {
			s.voters[i] = v.with(preVoted, 1)
		}
	}
	if m.count(*s, preVoted) >= Majority(m.voters) {
		s.highest++
		m.clear(s, preVoted)
	}
}

func (m *model) vote(s state, i, e int) {
	v, asked := s.voters[i], s.elections[e]
	if asked.term < v.get(termField)+v.get(spent) || asked.last < v.get(logField) {
		return
	}
	if v.is(part(e)) || v.is(bad) && (!asked.unanimous || !v.is(predates(e)) && !m.countsNewborn) {
		return // a vote that does not count only binds its voter
	}
	s.voters[i] = v.with(termField, asked.term).with(spent, 1).with(part(e), 1)
	if m.count(s, part(e)) == m.needs[asked.unanimous] {
		s.elections[e].won, s.elections[e].unanimous = true, false
		m.clear(&s, part(e))
	}
	m.reach(s)
}

// votesToWin asks Ballot how many such votes it takes, and returns 0 if none suffice.
func (m *model) votesToWin(v Vote) int {
	for n := 1; n <= m.voters; n++ {
		if elect(m.voters, Unproven, firstNodes(n), func(NodeID) Vote { return v }) {
			return n
		}
	}
	return 0
}

// store takes a winner's entry, even from one that has long been deposed.
func (m *model) store(s state, i, e int) {
	v, term := s.voters[i], s.elections[e].term
	fenced := !v.is(bad)
	for f, admitting := range s.elections {
		fenced = fenced || admitting.won && admitting.term <= term && v.is(predates(f))
		v = v.with(predates(f), 0)
	}
	counts := uint(term) < *modelTerms // or else no later winner can lack it
	if fenced && term >= v.get(termField) && (v.is(bad) || counts && !v.is(part(e))) {
		s.voters[i] = v.with(termField, term).with(logField, term).with(spent, 1).with(bad, 0).with(part(e), uint8(bit(counts)))
		m.reach(s)
	}
}

// forget puts back the oldest disk, which allows all that a newer one would.
func (m *model) forget(s state, i int) {
	v := s.voters[i]
	if !v.is(termField) || !v.is(bad) && m.count(s, bad) == m.badDisks {
		return
	}
	for e := range s.elections {
		v = v.with(predates(e), 0)
	}
	s.voters[i] = v.with(termField, 0).with(logField, 0).with(spent, 0).with(bad, 1)
	m.reach(s)
}

func TestEveryOrderOfVotesAndBadDisks(t *testing.T) {
	for name, c := range map[string]struct {
		model
		want string
	}{
		"three with one bad disk":               {model{voters: 3, badDisks: 1}, ""},
		"five with two":                         {model{voters: 5, badDisks: 2}, ""},
		"five with three":                       {model{voters: 5, badDisks: 3}, "two leaders"},
		"a pre-vote that leaves its term open":  {model{voters: 5, badDisks: 1, preVoteSpendsNothing: true}, "a lost commit"},
		"a vote from a life that came too late": {model{voters: 5, badDisks: 2, newbornsCount: true}, "two leaders"},
	} {
		t.Run(name, func(t *testing.T) {
			if c.voters > MinSize {
				long.Skip(t)
			}
			if got := c.run(); got != c.want {
				t.Errorf("the model finds %q, want %q", got, c.want)
			}
			t.Log(len(c.seen), "states")
		})
	}
}
