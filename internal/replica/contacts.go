package replica

import (
	"slices"
	"sync"
	"sync/atomic"

	"fernmoor.example/reweave/internal/replica/consensus"
)

// contacts follows each peer's traffic, over all groups.
type contacts struct {
	byNode sync.Map // of *contact
}

type contact struct {
	consensus.Contact // the ticker's own
	heard, silent     atomic.Bool
}

func (cs *contacts) hear(node NodeID) {
	c, known := cs.byNode.Load(node)
	if !known {
		c, _ = cs.byNode.LoadOrStore(node, new(contact))
	}
	c.(*contact).heard.Store(true)
}

// forget is for a process that is gone, whose absence says nothing of the next one's pace.
func (cs *contacts) forget(node NodeID) { cs.byNode.Delete(node) }

func (cs *contacts) tick(groups []*Group) {
	cs.byNode.Range(func(node, value any) bool {
		c := value.(*contact)
		expected := slices.ContainsFunc(groups, func(g *Group) bool { return g.expects(node.(NodeID)) })
		c.Tick(c.heard.Swap(false), expected)
		c.silent.Store(c.Silent())
		return true
	})
}

// expects says whether a peer leads this replica or is led by it, so that heartbeats pass between them.
func (g *Group) expects(peer NodeID) bool {
	s := g.status.Load()
	return s.Leader == peer || s.Leading && (slices.Contains(s.Voters, peer) || slices.Contains(s.Learners, peer))
}

func (w world) Silent(node NodeID) bool {
	c, known := w.host.contacts.byNode.Load(node)
	return !known || c.(*contact).silent.Load()
}
