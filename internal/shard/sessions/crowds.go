package sessions

import (
	"bytes"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// LargestCrowd is the most meters that any shard has at one address. Each put and each frame there looks at them all.
const LargestCrowd = 1024

// CrowdedOut reports whether a session's address has no room for its meter. One that has a live session there can always get
// new keys. One that has only a row there has the limit for those that return.
func CrowdedOut(s *Store, o record.Origin, most, mostOnReturn int) bool {
	others := map[uint64]bool{}
	for r := range s.Find(o.Addr) {
		switch m := s.At(r); {
		case m.EUI() == o.EUI && m.Live():
			return false
		case m.EUI() == o.EUI:
			most = mostOnReturn
		case m.Live():
			others[m.EUI()] = true
		}
	}
	return len(others) >= most
}

// MostCrowded returns the address that the most meters share, of some rows that include all at theirs.
func MostCrowded(s *Store, rows []table.Row) (addr frame.DevAddr, meters int) {
	euis := map[frame.DevAddr][]uint64{}
	for _, r := range rows {
		if m := s.At(r); m.Live() && !slices.Contains(euis[m.Addr()], m.EUI()) {
			if euis[m.Addr()] = append(euis[m.Addr()], m.EUI()); len(euis[m.Addr()]) > meters {
				addr, meters = m.Addr(), meters+1
			}
		}
	}
	return addr, meters
}

// IsStranger reports whether an address has fewer than so many sessions, all live, and none with a meter's EUI or network key.
func IsStranger(s *Store, m *api.Meter, most int) bool {
	for r := range s.Find(frame.DevAddr(m.DevAddr)) {
		other := s.At(r)
		if most--; !other.Live() || other.EUI() == m.DevEui || bytes.Equal(other.NwkSKey(), m.NwkSKey) {
			return false
		}
	}
	return most > 0
}
