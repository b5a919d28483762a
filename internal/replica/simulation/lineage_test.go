package simulation

import "fernmoor.example/reweave/internal/replica/consensus"

// ancestry works out, from the records that replicas write, what a Force may lose.
type ancestry struct {
	// before gives each entry's predecessor, which is the same in every log that holds it.
	before map[consensus.EntryID]consensus.EntryID
	// inherited holds, by lineage, the entries that its survivor had when it was forced.
	inherited map[uint64]map[consensus.EntryID]bool
}

func (a *ancestry) noteRecord(r *consensus.Record) {
	prev := r.Prev
	for _, e := range r.Entries {
		entry := consensus.EntryID{Term: e.GetTerm(), Index: e.GetIndex()}
		if lineage := consensus.Lineage(entry.Term); lineage != consensus.Lineage(prev.Term) && a.inherited[lineage] == nil {
			a.inherited[lineage] = map[consensus.EntryID]bool{}
			for held := prev; held.Index > 0; held = a.before[held] {
				a.inherited[lineage][held] = true
			}
		}
		a.before[entry], prev = prev, entry
	}
}

// branch names the history that a term belongs to. Unless the run means to lose
// writes, there is only one, whether or not it is forced.
func (w *world) branch(term uint64) uint64 {
	if !w.forced {
		return 0
	}
	return consensus.Lineage(term)
}

// owes says whether a leader in term must hold an entry that was acknowledged:
// it came after the leader's Force, or the survivor of that Force held it.
func (w *world) owes(term uint64, entry consensus.EntryID) bool {
	return w.branch(entry.Term) == w.branch(term) || w.inherited[w.branch(term)][entry]
}
