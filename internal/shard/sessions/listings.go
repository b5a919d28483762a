package sessions

import (
	"iter"
	"slices"

	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// All yields every listing, whether or not it is struck, and the dividers too.
func (s *Directory) All() iter.Seq[*commandpb.SessionRef] {
	return func(yield func(*commandpb.SessionRef) bool) {
		for r := range table.Row(s.rows.Rows()) {
			if row := s.rows.At(r); !table.IsFree(row) && !yield(listing(row).ref()) {
				return
			}
		}
	}
}

// Regain lists those of some sessions that it lacks. Nothing says in which order they came, so they are
// struck: a removal ends them, and a put takes them for new, as it would if they were not listed.
func (s *Directory) Regain(refs []*commandpb.SessionRef) (fitted bool) {
	for _, ref := range refs {
		l := listingOf(ref)
		struck := l
		le.PutUint32(struck[12:], ref.ShortId|struckBit)
		if all := s.listings(ref.DevEui); slices.Contains(all, l) || slices.Contains(all, struck) {
			continue
		}
		if s.rows.Used() >= Most {
			return false
		}
		r := s.rollOf(ref.DevEui)
		r.struck = append([]listing{struck}, r.struck...)
		s.setRoll(ref.DevEui, r)
	}
	return true
}

// StruckBesideOthers returns those of some regained sessions that are only struck, though their meters have a current one.
func (s *Directory) StruckBesideOthers(refs []*commandpb.SessionRef) []*commandpb.SessionRef {
	return slices.DeleteFunc(slices.Clone(refs), func(ref *commandpb.SessionRef) bool {
		r := s.rollOf(ref.DevEui)
		return len(r.confirmed) == 0 || slices.Contains(r.confirmed, listingOf(ref)) || slices.Contains(r.pending, listingOf(ref))
	})
}

// NeedsListing is false for a row that points to another, and for an ended one that is never freed.
// A restore adds those, with no settings, only to close counters.
func NeedsListing(m record.Session) bool {
	return m.Live() || !m.Is(record.Moved) && le.Uint64(m[freeAt:]) != 0
}
