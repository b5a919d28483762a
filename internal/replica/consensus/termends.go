package consensus

import "slices"

// A replica hears of a commit only after it has stored the entry, so it returns with some that it cannot tell from
// those which a later leader overruled. They may be the last good copy of what they give, and a leader that has cut its log cannot
// compare them. So every replica remembers where the terms ended, and an Offer or a Skip says so of the one that the follower names.
//
// One is enough. A leader proposes nothing until its first entry is committed, and that news is stored
// with the proposal. So the proposals past a replica's commit index are all of the same term as the entry there.

// mostTermEnds bounds the elections that a replica may miss, and still be told.
const mostTermEnds = 1024

// termEnds are the last committed entries of earlier terms, oldest first. Some may be missing. It is immutable.
type termEnds []EntryID

func (ends termEnds) with(end EntryID) termEnds {
	return append(slices.Clip(ends[max(0, len(ends)+1-mostTermEnds):]), end)
}

// termInDoubt is the term of the proposals that this replica has, and does not know to be committed.
func (c *Core) termInDoubt() uint64 { return c.log.id(min(c.commit, c.log.lastIndex())).Term }

// endOf returns the last entry of a term that is known to be committed. Its index is 0 if none is.
func (c *Core) endOf(term uint64) EntryID {
	if term == c.applied.Term {
		return c.applied
	}
	if i := slices.IndexFunc(c.termEnds, func(end EntryID) bool { return end.Term == term }); i >= 0 {
		return c.termEnds[i]
	}
	return EntryID{Term: term}
}

// committedBy returns what the commit index may be, given the end of a term.
func (c *Core) committedBy(end EntryID) uint64 {
	commit := c.commit
	for commit < min(end.Index, c.log.lastIndex()) && c.log.id(commit+1).Term == end.Term {
		commit++
	}
	return commit
}

// appliesFirst says whether the log has committed entries that the machine is still to apply. The snapshot or the skip
// that m brings would drop them, and if the leader's side files are damaged, they may be the last copy of what those had.
func (c *Core) appliesFirst(leader NodeID, m *Message) bool {
	if c.gap != nil || c.receiving {
		return false
	}
	end, commit := m.Config, c.committedBy(m.Config)
	if commit > c.commit {
		c.step(leader, &Message{Kind: Heartbeat, Term: m.Term, Commit: commit})
		return true
	}
	outdated := end.Term != 0 && end.Term != c.termInDoubt() && commit < c.log.lastIndex()
	return outdated || c.applied.Index < commit
}
