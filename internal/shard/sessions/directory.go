package sessions

import (
	"fmt"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// listing is a row of the directory, which lists each session of a meter in
// the meter's home shard, since the sessions themselves lie wherever their
// addresses put them. A meter's listings make up its roll.
//
//	| meter EUI (8) | address (4) | short session id (31 bits), struck (1 bit) |
type listing [listingBytes]byte

const (
	listingBytes = 16
	struckBit    = ^record.ShortIDBits
)

// Directory lists the sessions of the meters whose home a shard is. A struck session stays listed until its row
// is freed, since an erasure needs its address.
type Directory struct {
	rows table.Packed
	// dividers is their number, once counted is set. It is not stored.
	dividers   uint64
	counted    bool
	listed     []listing   // scratch
	listedRows []table.Row // scratch
	added      listing     // scratch
}

// NewDirectory returns an empty one.
func NewDirectory() *Directory {
	return &Directory{rows: table.NewPacked(listingBytes, table.First8Bytes)}
}

// Table returns the one that an image holds.
func (s *Directory) Table() *table.Table { return s.rows.Table }

// Check returns an error unless each meter's struck listings come first, and it has at most one divider.
func (s *Directory) Check() error {
	for r := range table.Row(s.rows.Rows()) {
		if table.IsFree(s.rows.At(r)) {
			continue
		}
		eui := table.First8Bytes(s.rows.At(r))
		roll := s.rollOf(eui)
		if slices.ContainsFunc(slices.Concat(roll.confirmed, roll.pending), func(l listing) bool { return l.struck() || l == dividerOf(eui) }) {
			return fmt.Errorf("the listings of meter %s are out of order", frame.EUI64(eui))
		}
	}
	return s.rows.Check()
}

// listings returns a meter's listings, oldest first, in memory that lasts until the next call.
func (s *Directory) listings(eui uint64) []listing {
	s.listed = s.listed[:0]
	for _, r := range s.listingRows(eui) {
		s.listed = append(s.listed, listing(s.rows.At(r)))
	}
	return s.listed
}

func listingOf(ref *commandpb.SessionRef) (l listing) {
	le.AppendUint32(le.AppendUint32(le.AppendUint64(l[:0], ref.DevEui), ref.DevAddr), ref.ShortId)
	return l
}

func (l listing) struck() bool { return le.Uint32(l[12:])&struckBit != 0 }

func (l listing) asStruck() listing {
	le.PutUint32(l[12:], le.Uint32(l[12:])|struckBit)
	return l
}

func (l listing) ref() *commandpb.SessionRef {
	return &commandpb.SessionRef{DevEui: le.Uint64(l[:]), DevAddr: le.Uint32(l[8:]), ShortId: le.Uint32(l[12:]) &^ struckBit}
}

// listingRows returns a meter's rows in the order of their numbers, which is that of its listings.
func (s *Directory) listingRows(eui uint64) []table.Row {
	s.listedRows = s.listedRows[:0]
	for r := range s.rows.Find(eui) {
		s.listedRows = append(s.listedRows, r)
	}
	if len(s.listedRows) > 1 {
		slices.Sort(s.listedRows)
	}
	return s.listedRows
}

// roll is a meter's listings, each part oldest first. They are stored in this order,
// with a divider, a listing of no address and id 1, before any that are pending.
//
// A pending session is one that a network server has offered in a join, and has yet
// to see used. The meter may send under it or under the current one, so neither
// replaces the other. Only a later pending session, or its own promotion, ends that.
type roll struct {
	struck    []listing // of a meter that was removed
	confirmed []listing // the last is the current one
	pending   []listing // the last has replaced the others
}

// dividerOf is never all zeros, which is a free row.
func dividerOf(eui uint64) listing { return listingOf(&commandpb.SessionRef{DevEui: eui, ShortId: 1}) }

func (s *Directory) isDivider(r table.Row) bool {
	row := s.rows.At(r)
	return listing(row) == dividerOf(table.First8Bytes(row))
}

// Pending returns how many meters have a pending session. It must not be called before the table is loaded.
func (s *Directory) Pending() uint64 {
	if !s.counted {
		s.dividers, s.counted = 0, true
		for r := range table.Row(s.rows.Rows()) {
			if s.isDivider(r) {
				s.dividers++
			}
		}
	}
	return s.dividers
}

// rollOf returns a roll whose memory lasts until the next call.
func (s *Directory) rollOf(eui uint64) (r roll) {
	all, struck := s.listings(eui), 0
	for struck < len(all) && all[struck].struck() {
		struck++
	}
	r.struck, r.confirmed = all[:struck], all[struck:]
	if at := slices.Index(r.confirmed, dividerOf(eui)); at >= 0 {
		r.confirmed, r.pending = r.confirmed[:at], slices.Clone(r.confirmed[at+1:])
	}
	return r
}

func (s *Directory) setRoll(eui uint64, r roll) {
	all := r.stored(eui)
	if len(r.pending) > 0 {
		s.dividers++
	}
	rows := s.listingRows(eui)
	if slices.ContainsFunc(rows, s.isDivider) {
		s.dividers--
	}
	if len(all) > len(rows) {
		for _, l := range all[len(rows):] {
			s.rows.Add(l[:])
		}
		rows = s.listingRows(eui)
	}
	s.fill(rows, all)
}

// stored returns a roll's listings in the order of their rows. It may overwrite what follows the struck ones in memory.
func (r roll) stored(eui uint64) []listing {
	all := append(r.struck, r.confirmed...)
	if len(r.pending) > 0 {
		all = append(append(all, dividerOf(eui)), r.pending...)
	}
	return all
}

// fill frees the rows that are left over.
func (s *Directory) fill(rows []table.Row, all []listing) {
	for i, r := range rows {
		if i >= len(all) {
			s.rows.Remove(r)
		} else if listing(s.rows.At(r)) != all[i] {
			copy(s.rows.Edit(r), all[i][:])
		}
	}
}

// maxReplaced bounds the answer for a meter that has joined thousands of times.
// Each of its older sessions has been named that many times already.
const maxReplaced = 16

// Enrol lists sessions. It names the newest of those that they replace even when
// it has listed them before, because the caller may have failed before it acted.
func (s *Directory) Enrol(refs []*commandpb.SessionRef) *commandpb.Result {
	if s.rows.Used()+len(refs) > Most {
		return ErrFull
	}
	alone := make([]bool, len(refs))
	result := &commandpb.Result{Standings: make([]commandpb.Standing, len(refs)), Alone: alone}
	for i, ref := range refs {
		table.WarmAhead(s.rows.Table, refs, i, (*commandpb.SessionRef).GetDevEui)
		if !ref.Pending && !table.Has(s.rows.Table, ref.DevEui) {
			s.added = listingOf(ref)
			s.rows.Add(s.added[:])
			result.Standings[i], alone[i] = commandpb.Standing_STANDING_ADDED, true
			continue
		}
		r := s.rollOf(ref.DevEui)
		standing, replaced := r.enter(listingOf(ref), ref.Pending)
		result.Standings[i], alone[i] = standing, !ref.Pending && len(r.confirmed) == 1 && len(r.struck)+len(r.pending) == 0
		if standing == commandpb.Standing_STANDING_SUPERSEDED {
			continue
		}
		for _, l := range replaced[max(0, len(replaced)-maxReplaced):] {
			result.Refs = append(result.Refs, l.ref())
		}
		if len(r.confirmed) > 0 && len(r.pending) > 0 {
			result.Beside = append(result.Beside, r.beside(listingOf(ref)).ref())
		}
		if standing != commandpb.Standing_STANDING_KNOWN {
			s.setRoll(ref.DevEui, r)
		}
	}
	return result
}

// NotAlone returns the meters of those sessions that are not all of their rolls.
func (s *Directory) NotAlone(refs []*commandpb.SessionRef) (euis []uint64) {
	for i, ref := range refs {
		table.WarmAhead(s.rows.Table, refs, i, (*commandpb.SessionRef).GetDevEui)
		if all := s.listings(ref.DevEui); len(all) != 1 || all[0] != listingOf(ref) {
			euis = append(euis, ref.DevEui)
		}
	}
	return euis
}

// enter lists a session, and returns those that it replaces.
func (r *roll) enter(l listing, pending bool) (_ commandpb.Standing, replaced []listing) {
	confirmedAt, pendingAt := slices.Index(r.confirmed, l), slices.Index(r.pending, l)
	switch {
	case confirmedAt >= 0:
		return standingAt(r.confirmed, confirmedAt), r.confirmed[:confirmedAt]
	case pending && pendingAt >= 0:
		return standingAt(r.pending, pendingAt), r.pending[:pendingAt]
	case pending:
		r.pending = append(r.pending, l)
		return commandpb.Standing_STANDING_PENDING, r.pending[:len(r.pending)-1]
	case pendingAt >= 0:
		r.confirmed, r.pending = append(r.confirmed, r.pending[:pendingAt]...), r.pending[pendingAt+1:]
	case len(r.confirmed) == 0:
		r.confirmed = append(r.confirmed, l)
		return commandpb.Standing_STANDING_ADDED, nil
	}
	r.confirmed = append(r.confirmed, l)
	return commandpb.Standing_STANDING_REKEYED, r.confirmed[:len(r.confirmed)-1]
}

func standingAt(listings []listing, at int) commandpb.Standing {
	if at == len(listings)-1 {
		return commandpb.Standing_STANDING_KNOWN
	}
	return commandpb.Standing_STANDING_SUPERSEDED
}

// beside returns the other one of a roll's current and pending sessions.
func (r *roll) beside(l listing) listing {
	if current := r.confirmed[len(r.confirmed)-1]; l != current {
		return current
	}
	return r.pending[len(r.pending)-1]
}

// shrinkRolls lets edit take listings from the rolls of some references, or move them within one. It reads and writes
// a roll once for each run of its meter's references, since a meter that keeps asking to join has thousands.
// Rows are freed after each edit, in the order that replicas of every release free them.
func (s *Directory) shrinkRolls(refs []*commandpb.SessionRef, edit func(*roll, listing)) *commandpb.Result {
	for len(refs) > 0 {
		eui := refs[0].DevEui
		r := s.rollOf(eui)
		r.struck, r.confirmed = slices.Clone(r.struck), slices.Clone(r.confirmed)
		rows, divided := slices.Clone(s.listingRows(eui)), len(r.pending) > 0
		for ; len(refs) > 0 && refs[0].DevEui == eui; refs = refs[1:] {
			edit(&r, listingOf(refs[0]))
			needed := len(r.struck) + len(r.confirmed) + len(r.pending) + min(len(r.pending), 1)
			for _, row := range rows[needed:] {
				s.rows.Remove(row)
			}
			rows = rows[:needed]
		}
		if divided && len(r.pending) == 0 {
			s.dividers--
		}
		s.fill(rows, r.stored(eui))
	}
	return &commandpb.Result{}
}

// without edits in place.
func without(all []listing, l listing) []listing {
	for at := slices.Index(all, l); at >= 0; at = slices.Index(all, l) {
		all = slices.Delete(all, at, at+1)
	}
	return all
}

// Unlist forgets sessions that were refused, or whose rows have been freed.
func (s *Directory) Unlist(refs []*commandpb.SessionRef) *commandpb.Result {
	return s.shrinkRolls(refs, func(r *roll, l listing) { r.confirmed, r.pending = without(r.confirmed, l), without(r.pending, l) })
}

// Forget unlists sessions where they are struck. One that has been added again stays listed.
func (s *Directory) Forget(refs []*commandpb.SessionRef) *commandpb.Result {
	return s.shrinkRolls(refs, func(r *roll, l listing) { r.struck = without(r.struck, l.asStruck()) })
}

// Relist makes struck sessions their meters' oldest confirmed ones, unless a meter has been removed again.
func (s *Directory) Relist(refs []*commandpb.SessionRef) *commandpb.Result {
	refs = slices.Clone(refs)
	slices.Reverse(refs)
	return s.shrinkRolls(refs, func(r *roll, l listing) {
		if slices.Contains(r.struck, l.asStruck()) && len(r.confirmed) > 0 && !slices.Contains(r.confirmed, l) && !slices.Contains(r.pending, l) {
			r.struck, r.confirmed = without(r.struck, l.asStruck()), slices.Insert(r.confirmed, 0, l)
		}
	})
}

// Struck returns the sessions of removed meters in one of so many parts of the directory.
func (s *Directory) Struck(part, parts int) (refs []*commandpb.SessionRef) {
	const stripe = 64 // rows, so that a part does not change as the directory grows
	for first := part * stripe; first < s.rows.Rows(); first += parts * stripe {
		for r := first; r < min(first+stripe, s.rows.Rows()); r++ {
			if l := listing(s.rows.At(table.Row(r))); l.struck() {
				refs = append(refs, l.ref())
			}
		}
	}
	return refs
}

// List returns the meters' sessions, and may strike them.
func (s *Directory) List(euis []uint64, strike bool) *commandpb.Result {
	result := &commandpb.Result{Refs: make([]*commandpb.SessionRef, 0, len(euis))}
	var all []listing
	for at, eui := range euis {
		table.WarmAhead(s.rows.Table, euis, at, func(eui uint64) uint64 { return eui })
		if !table.Has(s.rows.Table, eui) {
			continue
		}
		r := s.rollOf(eui)
		all = append(append(append(all[:0], r.struck...), r.confirmed...), r.pending...)
		for i, l := range all {
			ref := l.ref()
			ref.Pending = i >= len(all)-len(r.pending)
			result.Refs = append(result.Refs, ref)
			all[i] = l.asStruck()
		}
		if strike && len(all) > len(r.struck) {
			s.setRoll(eui, roll{struck: lastOfEach(all)})
			result.Struck = append(result.Struck, eui)
		}
	}
	return result
}

// lastOfEach keeps a meter that is removed and added again and again from filling the directory.
func lastOfEach(all []listing) []listing {
	seen := make(map[listing]bool, len(all))
	slices.Reverse(all)
	all = slices.DeleteFunc(all, func(l listing) bool {
		again := seen[l]
		seen[l] = true
		return again
	})
	slices.Reverse(all)
	return all
}
