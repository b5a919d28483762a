package sessions

import (
	"bytes"
	"maps"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// A frame cannot say which meter sent it, if two have one address and network key. So a put
// refuses such a session beside a live one, and joins its counters with those of ended ones.
// The first level did neither, so its data may hold live sessions in a key conflict. They deliver nothing.
// A twin that a network server uses is stored so too, since the earlier one may not be the true sender.

// SharingKeys returns the sessions of other meters that have an address and network key, each in order.
func (v *View) SharingKeys(eui uint64, addr frame.DevAddr, nwkSKey []byte) (live, ended []table.Row) {
	for r := range v.Find(addr) {
		switch m := v.At(r); {
		case m.EUI() == eui:
		case !m.Is(record.Ended):
			if bytes.Equal(m.NwkSKey(), nwkSKey) {
				live = append(live, r)
			}
		case m.ID() == record.SessionID(&api.Meter{DevEui: m.EUI(), DevAddr: uint32(addr), NwkSKey: nwkSKey}):
			ended = append(ended, r)
		}
	}
	slices.Sort(live)
	slices.Sort(ended)
	return live, ended
}

func (v *View) sharingKeysWith(r table.Row) (live, ended []table.Row) {
	m := v.At(r)
	return v.SharingKeys(m.EUI(), m.Addr(), m.NwkSKey())
}

// noteConflicts brings record.KeyConflict up to date for a live session and those that share its keys. It returns the ended ones.
func (s *Store) noteConflicts(r table.Row) (ended []table.Row) {
	live, ended := s.sharingKeysWith(r)
	s.markConflict(r, len(live) > 0)
	for _, other := range live {
		s.markConflict(other, true)
	}
	return ended
}

// NoteTwin must follow the Start of a session beside a live one with its address and network key.
func (s *Store) NoteTwin(r table.Row) { s.noteConflicts(r) }

func (s *Store) markConflict(r table.Row, conflict bool) {
	if s.At(r).Is(record.KeyConflict) != conflict {
		s.edit(r).Set(record.KeyConflict, conflict)
	}
	if conflict {
		s.conflicts[r] = true
	} else {
		delete(s.conflicts, r)
	}
}

// Conflict describes that of a meter with a session.
func Conflict(eui uint64, other record.Session) *api.KeyConflict {
	return &api.KeyConflict{DevEui: eui, DevAddr: uint32(other.Addr()), OtherDevEui: other.EUI()}
}

// Describe fills in its part of a shard's totals.
func (s *Store) Describe(t *api.ShardTotals) {
	t.Sessions, t.KeyConflicts = s.live-s.lapses.thawed(), uint64(len(s.conflicts))
	if len(s.conflicts) > 0 {
		first := slices.Min(slices.Collect(maps.Keys(s.conflicts)))
		live, _ := s.sharingKeysWith(first)
		t.KeyConflict = Conflict(s.At(first).EUI(), s.At(live[0]))
	}
}
