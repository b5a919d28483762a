package replica

import (
	"encoding/binary"
	"maps"
	"slices"

	"fernmoor.example/reweave/internal/replica/consensus"
)

// Marks holds a few bytes for each group where they outlive the process, and are
// never restored with the disk. A replica that its mark vouches for can vote at once.
type Marks interface {
	// Load returns what Store was last given, or nil.
	Load(group uint32) []byte
	// Store copies mark. If it cannot, the mark before must be lost too.
	Store(group uint32, mark []byte)
}

// noMark is stored for a group that has been started here, and has no mark. No release can parse it.
var noMark = []byte{0}

// markBirth gives a child its first mark, unless it has been started on this machine before.
func (h *Host) markBirth(id GroupID, m *consensus.Mark) {
	if marks := h.cfg.Marks; marks != nil && m != nil && len(marks.Load(uint32(id))) == 0 {
		marks.Store(uint32(id), m.AppendTo(nil))
	}
}

// noticeOldDisk tells every group if the log ends before any group's mark. An idle
// one may have lost nothing, but no part of a restored disk should count as current.
func (h *Host) noticeOldDisk() {
	if h.cfg.Marks == nil {
		return
	}
	var stored, marked consensus.Position
	groups := slices.Sorted(maps.Keys(h.resting))
	for _, id := range groups {
		if m, err := consensus.ParseMark(h.cfg.Marks.Load(uint32(id))); err == nil {
			marked = max(marked, m.At)
		}
		stored = max(stored, h.resting[id].Newest)
	}
	if stored < marked {
		h.cfg.Logger.Warn("the log is older than the one that this machine last ran on; what is missing will come from the other replicas")
		for _, id := range groups {
			h.cfg.Marks.Store(uint32(id), new(consensus.Mark).AppendTo(nil))
		}
	}
}

// mark returns nil unless the group has one that this release can read.
func (g *Group) mark() *consensus.Mark {
	marks := g.host.cfg.Marks
	if marks == nil {
		return nil
	}
	m, err := consensus.ParseMark(marks.Load(uint32(g.id)))
	if err != nil {
		marks.Store(uint32(g.id), noMark) // it would not be renewed
		return nil
	}
	return &m
}

func (w world) Keep(m *consensus.Mark) {
	marks := w.host.cfg.Marks
	if marks == nil {
		return
	}
	if m == nil {
		marks.Store(uint32(w.id), noMark)
		return
	}
	w.scratch = m.AppendTo(w.scratch[:0])
	marks.Store(uint32(w.id), w.scratch)
}

// absenteeSlots is added to a group's number to give the place of its absentee. No group has so high a number.
const absenteeSlots = 1 << 14

func (g *Group) absentee() consensus.Absentee {
	if marks := g.host.cfg.Marks; marks != nil {
		a, _ := binary.Uvarint(marks.Load(absenteeSlots + uint32(g.id))) // 0 if there is none
		return consensus.Absentee(a)
	}
	return 0
}

func (w world) KeepAbsentee(a consensus.Absentee) {
	if marks := w.host.cfg.Marks; marks != nil {
		marks.Store(absenteeSlots+uint32(w.id), binary.AppendUvarint(nil, uint64(a)))
	}
}
