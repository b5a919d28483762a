package cold

import (
	"bytes"
	"slices"

	"fernmoor.example/reweave/internal/store/archive"
)

// records has some, unencrypted, by their keys, and in order under each. A record is never changed in place.
type records map[uint32][]archive.Record

func placeOf(n []byte, all []archive.Record) (at int, has bool) {
	return slices.BinarySearchFunc(all, n, func(r archive.Record, n []byte) int { return bytes.Compare(r[:archive.NameBytes], n) })
}

func (rs records) find(n name) (value []byte, has bool) {
	for _, r := range rs[n.key()] {
		if name(r.Name()) == n {
			return r.Value(), true
		}
	}
	return nil, false
}

func (rs records) put(r archive.Record) (added bool) {
	all := rs[r.Key()]
	at, has := placeOf(r[:archive.NameBytes], all)
	if has {
		all[at] = r
	} else {
		rs[r.Key()] = slices.Insert(all, at, r)
	}
	return !has
}

// inOrder sorts plain numbers, and looks no key up, since an import's spill has a hundred thousand.
func (rs records) inOrder() []archive.Record {
	groups, places, count := make([][]archive.Record, 0, len(rs)), make([]uint64, 0, len(rs)), 0
	for key, group := range rs {
		places, groups, count = append(places, uint64(key)<<32|uint64(len(groups))), append(groups, group), count+len(group)
	}
	slices.Sort(places)
	all := make([]archive.Record, 0, count)
	for _, place := range places {
		all = append(all, groups[uint32(place)]...)
	}
	return all
}
