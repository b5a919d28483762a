package api

import "slices"

// History returns the name of the cluster's own history, which is 0 until a restore or an accepted loss.
func (t *Topology) History() uint64 {
	if all := t.GetHistories(); len(all) > 0 {
		return all[len(all)-1].GetName()
	}
	return 0
}

// HistoryAt returns the name of the history that one of this cluster's offsets belongs to.
func (t *Topology) HistoryAt(offset uint64) uint64 {
	for _, h := range slices.Backward(t.GetHistories()) {
		if h.GetEra() <= offset>>EraShift {
			return h.GetName()
		}
	}
	return 0
}

// Descends reports whether a history is the cluster's own, or led to it.
func (t *Topology) Descends(from uint64) bool {
	return from == 0 || slices.ContainsFunc(t.GetHistories(), func(h *History) bool { return h.GetName() == from })
}

// Shares reports whether a cursor is of a history that this cluster descends from. Any other says nothing of what its holder has had.
func (t *Topology) Shares(offset, history uint64) bool {
	if history == 0 {
		return t.HistoryAt(offset) == 0
	}
	return t.Descends(history)
}
