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
type listing [listingBytes]byte

const (
	listingBytes = 16
	struckBit    = 1 << 31
)

func listingKey(row []byte) uint64 { return le.Uint64(row) }

// listings returns a meter's listings, oldest first, in memory that lasts until the next call.
func (s *State) listings(eui uint64) []listing {
	s.listed = s.listed[:0]
	for _, r := range s.listingRows(eui) {
		s.listed = append(s.listed, listing(s.directory.at(r)))
	}
	return s.listed
}

func listingOf(ref *control.SessionRef) (l listing) {
	le.AppendUint32(le.AppendUint32(le.AppendUint64(l[:0], ref.DevEui), ref.DevAddr), ref.ShortId)
	return l
}

func (l listing) struck() bool { return le.Uint32(l[12:])&struckBit != 0 }

func (l listing) ref() *control.SessionRef {
	return &control.SessionRef{DevEui: le.Uint64(l[:]), DevAddr: le.Uint32(l[8:]), ShortId: le.Uint32(l[12:]) &^ struckBit}
}

// listingRows returns a meter's rows in the order of their numbers, which is that of its listings.
func (s *State) listingRows(eui uint64) []row {
	s.listedRows = slices.AppendSeq(s.listedRows[:0], s.directory.find(eui))
	slices.Sort(s.listedRows)
	return s.listedRows
}

// setListings replaces a meter's listings, of which there is at most one more than before.
func (s *State) setListings(eui uint64, all []listing) {
	rows := s.listingRows(eui)
	if len(all) > len(rows) {
		s.directory.add(all[len(all)-1][:])
		rows = s.listingRows(eui)
	}
	for i, r := range rows {
		if i >= len(all) {
			s.directory.remove(r)
		} else if listing(s.directory.at(r)) != all[i] {
			copy(s.directory.edit(r), all[i][:])
		}
	}
}

const (
	// maxReplaced bounds the answer for a meter that has joined thousands of times.
	// Each of its older sessions has been named that many times already.
	maxReplaced = 16
	// maxStruck is how many of a removed meter's sessions stay listed when it is added again.
	maxStruck = 4
)

// enrol lists sessions. It names the newest of those that they replace even when
// it has listed them before, because the caller may have failed before it acted.
func (s *State) enrol(refs []*control.SessionRef) *control.Result {
	if s.directory.used()+len(refs) > maxSessions {
		return errFull
	}
	result := &control.Result{Standings: make([]control.Standing, len(refs))}
	for i, ref := range refs {
		all, wanted := s.listings(ref.DevEui), listingOf(ref)
		struck := 0 // which come first
		for struck < len(all) && all[struck].struck() {
			struck++
		}
		live := all[struck:]
		switch at := slices.Index(live, wanted); {
		case at < 0:
			if len(live) > 0 {
				result.Standings[i] = control.Standing_STANDING_REKEYED
			}
			if s.modern() {
				all = all[max(0, struck-maxStruck):]
			}
			s.setListings(ref.DevEui, append(all, wanted))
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

// unlist forgets sessions that were refused, or are buried.
func (s *State) unlist(refs []*control.SessionRef) *control.Result {
	for _, ref := range refs {
		s.setListings(ref.DevEui, slices.DeleteFunc(s.listings(ref.DevEui), func(l listing) bool { return l == listingOf(ref) }))
	}
	return &control.Result{}
}

// list returns the meters' sessions, and may strike them.
func (s *State) list(euis []uint64, strike bool) *control.Result {
	result := &control.Result{}
	for _, eui := range euis {
		all, registered := s.listings(eui), false
		for i, l := range all {
			result.Refs = append(result.Refs, l.ref())
			registered = registered || !l.struck()
			le.PutUint32(all[i][12:], le.Uint32(l[12:])|struckBit)
		}
		if strike && registered {
			s.setListings(eui, all)
			result.Struck = append(result.Struck, eui)
		}
	}
	return result
}
