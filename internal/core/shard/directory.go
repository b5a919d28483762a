package shard

import (
	"slices"

	"fernmoor.example/reweave/internal/control"
)

// listing is a row of the directory, which lists each session of a meter in
// the meter's home shard, since the sessions themselves lie wherever their
// addresses put them. The newest listing that is not struck is the current one.
//
//	| meter EUI (8) | address (4) | short session id (31 bits), struck (1 bit) |
type listing []byte

const (
	listingBytes = 16
	struckBit    = 1 << 31
)

func listingKey(row []byte) uint64 { return le.Uint64(row) }

func (l listing) struck() bool { return le.Uint32(l[12:])&struckBit != 0 }

func (l listing) ref() *control.SessionRef {
	return &control.SessionRef{DevEui: le.Uint64(l), DevAddr: le.Uint32(l[8:]), ShortId: le.Uint32(l[12:]) &^ struckBit}
}

// maxReplaced bounds the answer for a meter that has joined thousands of times.
// Each of its older sessions has been named that many times already.
const maxReplaced = 16

// enrol lists sessions. It names the newest of those that they replace even when
// it has listed them before, because the caller may have failed before it acted.
func (s *State) enrol(refs []*control.SessionRef) *control.Result {
	if s.directory.used()+len(refs) > maxSessions {
		return errFull
	}
	result := &control.Result{Standings: make([]control.Standing, len(refs))}
	var live []listing
	for i, ref := range refs {
		live = live[:0]
		for r := range s.directory.find(ref.DevEui) {
			if l := listing(s.directory.at(r)); !l.struck() {
				live = append(live, l)
			}
		}
		var buf [listingBytes]byte
		wanted := le.AppendUint32(le.AppendUint32(le.AppendUint64(buf[:0], ref.DevEui), ref.DevAddr), ref.ShortId)
		switch at := slices.IndexFunc(live, func(l listing) bool { return string(l) == string(wanted) }); {
		case at < 0:
			if len(live) > 0 {
				result.Standings[i] = control.Standing_STANDING_REKEYED
			}
			s.directory.add(wanted)
		case at == len(live)-1:
			result.Standings[i], live = control.Standing_STANDING_KNOWN, live[:at]
		default:
			result.Standings[i] = control.Standing_STANDING_SUPERSEDED
			continue
		}
		for _, l := range live[max(0, len(live)-maxReplaced):] {
			result.Refs = append(result.Refs, l.ref())
		}
	}
	return result
}

// list returns every session that the meters have had, and may strike them.
func (s *State) list(euis []uint64, strike bool) *control.Result {
	result := &control.Result{}
	for _, eui := range euis {
		registered := false
		for r := range s.directory.find(eui) {
			l := listing(s.directory.at(r))
			result.Refs = append(result.Refs, l.ref())
			if strike && !l.struck() {
				registered = true
				le.PutUint32(s.directory.edit(r)[12:], le.Uint32(l[12:])|struckBit)
			}
		}
		if registered {
			result.Struck = append(result.Struck, eui)
		}
	}
	return result
}
