package replica

import (
	"encoding/binary"
	"maps"
	"slices"

	"fernmoor.example/reweave/internal/replica/consensus"
)

// Pledges holds a few bytes for each group where they outlive the process, and are
// never restored with the disk. A replica that its pledge vouches for can vote at once.
type Pledges interface {
	// Load returns what Store was last given, or nil.
	Load(group uint32) []byte
	// Store copies pledge. If it cannot, the pledge before must be lost too.
	Store(group uint32, pledge []byte)
}

// noPledge is stored for a group that has been started here, and has no pledge. No release can parse it.
var noPledge = []byte{0}

// pledgeBirth gives a child its first pledge, unless it has been started on this machine before.
func (h *Host) pledgeBirth(id GroupID, m *consensus.Pledge) {
	if pledges := h.cfg.Pledges; pledges != nil && m != nil && len(pledges.Load(uint32(id))) == 0 {
		pledges.Store(uint32(id), m.AppendTo(nil))
	}
}

// noticeOldDisk tells every group if the log ends before any group's pledge. An idle
// one may have lost nothing, but no part of a restored disk should count as current.
func (h *Host) noticeOldDisk() {
	if h.cfg.Pledges == nil {
		return
	}
	var stored, pledged consensus.Position
	groups := slices.Sorted(maps.Keys(h.resting))
	for _, id := range groups {
		if m, err := consensus.ParsePledge(h.cfg.Pledges.Load(uint32(id))); err == nil {
			pledged = max(pledged, m.At)
		}
		stored = max(stored, h.resting[id].Newest)
	}
	if stored < pledged {
		h.cfg.Logger.Warn("the log is older than the one that this machine last ran on; what is missing will come from the other replicas")
		for _, id := range groups {
			h.cfg.Pledges.Store(uint32(id), new(consensus.Pledge).AppendTo(nil))
		}
	}
}

// pledge returns nil unless the group has one that this release can read.
func (g *Group) pledge() *consensus.Pledge {
	pledges := g.host.cfg.Pledges
	if pledges == nil {
		return nil
	}
	m, err := consensus.ParsePledge(pledges.Load(uint32(g.id)))
	if err != nil {
		pledges.Store(uint32(g.id), noPledge) // it would not be renewed
		return nil
	}
	return &m
}

func (w world) Keep(m *consensus.Pledge) {
	pledges := w.host.cfg.Pledges
	if pledges == nil {
		return
	}
	if m == nil {
		pledges.Store(uint32(w.id), noPledge)
		return
	}
	w.scratch = m.AppendTo(w.scratch[:0])
	pledges.Store(uint32(w.id), w.scratch)
}

// absenteeSlots is added to a group's number to give the place of its absentee. No group has so high a number.
const absenteeSlots = 1 << 14

func (g *Group) absentee() consensus.Absentee {
	if pledges := g.host.cfg.Pledges; pledges != nil {
		a, _ := binary.Uvarint(pledges.Load(absenteeSlots + uint32(g.id))) // 0 if there is none
		return consensus.Absentee(a)
	}
	return 0
}

func (w world) KeepAbsentee(a consensus.Absentee) {
	if pledges := w.host.cfg.Pledges; pledges != nil {
		pledges.Store(absenteeSlots+uint32(w.id), binary.AppendUvarint(nil, uint64(a)))
	}
}
