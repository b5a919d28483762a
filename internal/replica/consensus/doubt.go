package consensus

import (
	"math"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"fernmoor.example/reweave/internal/cluster/quorum"
)

// The entries after a survivor's commit index are in doubt. The missing replicas may have committed them, so they must
// be kept. Or they may have committed others in their place, and shown those to readers. So a machine that numbers
// what it shows must hear of the loss before it applies them, and the new lineage proposes them anew, after its fork.

// settleDoubts commits what another survivor knows to be committed. It says whether the machine has applied all that is.
// A survivor that is set aside may have begun a child from such an entry, which must begin alike here.
func (s *survivor) settleDoubts() bool {
	c := s.core
	if c.opts.Fork == nil {
		return true
	}
	known := c.commit
	for _, p := range c.peers {
		if c.log.holds(p.last) {
			known = max(known, min(p.commit, p.last.Index))
		}
	}
	if known > c.commit {
		c.commit = known
		c.restartRaft()
	}
	c.drain()
	return c.commit == c.log.lastIndex() || !c.applier.loading && c.applied.Index == c.commit
}

// inDoubt returns the entries that the missing replicas may have replaced.
func (s *survivor) inDoubt() []*pb.Entry {
	c := s.core
	entries, err := storage{c}.Entries(c.commit+1, c.log.lastIndex()+1, math.MaxUint64)
	if err != nil {
		panic(err) // as Raft would, once they were committed
	}
	changes := slices.ContainsFunc(entries, func(e *pb.Entry) bool { return e.GetType() != pb.EntryNormal })
	if !changes && !s.outvotable() && !s.ledPairToTheEnd() {
		return nil
	}
	return entries
}

// outvotable says whether enough voters may have taken a later leader's entries in place of this replica's last.
// If not, an early fork would only make readers get those twice.
func (s *survivor) outvotable() bool {
	c := s.core
	m, last := c.Point().members, c.log.last()
	others := quorum.Every(m.Voters, func(id NodeID) bool { return id != c.opts.ID })
	strayed := len(quorum.Every(others, func(id NodeID) bool {
		p := c.peer(id) // a log that ends sooner may be on an old disk
		return c.fetcher.reached[id] != last && (p.greeted < s.forceBegan || p.last.Index < c.commit || !c.log.holds(p.last))
	}))
	followed := c.Term == last.Term && c.Vote != c.opts.ID || c.ledTerm == last.Term && c.lastLeader != c.opts.ID
	if followed { // its leader had those entries too, and votes for no log without them
		strayed = min(strayed, len(others)-1)
	}
	return m.Joint() || strayed >= quorum.Majority(len(m.Voters))
}

// ledPairToTheEnd says whether this start of the replica led two voters, and has committed in the term of its last entry. It then knows
// that it showed nobody the later entries, so an early fork repeats none. The other voter cannot have gone on alone, unless an operator
// vouched for it, which this replica would not have heard. A stored commit index may lag, so an earlier start's says no such thing.
func (s *survivor) ledPairToTheEnd() bool {
	c := s.core
	term := c.log.last().Term
	return len(c.Point().members.Voters) == 2 && c.lastLeader == c.opts.ID && c.ledTerm == term && c.log.id(c.commit).Term == term
}

// carryOver returns the last entry that a new lineage keeps in its place, and the proposals that are to follow its decree.
func (s *survivor) carryOver(lineage uint64) (kept EntryID, proposals [][]byte) {
	c := s.core
	if c.opts.Fork == nil {
		return c.log.last(), nil
	}
	for _, e := range s.inDoubt() {
		if e.GetType() == pb.EntryNormal && len(e.Data) > 0 {
			proposals = append(proposals, e.Data)
		}
	}
	if len(proposals) > 0 {
		if fork := c.opts.Fork(lineage); fork != nil {
			return c.log.id(c.commit), slices.Insert(proposals, 0, fork)
		}
	}
	return c.log.last(), nil
}
