package sessions

import (
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// A pending session follows changes of its meter's formats, but must not lose one that its own frames need, since
// those may be older than the current session. Only a frame that leaves its header out proves a format.

// Proved are some formats that a session's frames have needed.
type Proved []otherFormat

// ProvedOf returns those of a live session. One that has a reading, and was not put as pending at the fourth level, may need all.
func ProvedOf(s *Store, r table.Row) (proved Proved) {
	m := s.At(r)
	for i, f := range s.Ways().formatsOf(nil, m) {
		if m.LastDay() > 0 && m.Unproved()&(1<<i) == 0 {
			proved = append(proved, f)
		}
	}
	return proved
}

// Unrefuted returns all the formats of a live session, since frames that are yet to come may need any.
func Unrefuted(s *Store, r table.Row) Proved { return s.Ways().formatsOf(nil, s.At(r)) }

// Outlast reports whether a session would still have them all after a Configure.
func (p Proved) Outlast(s *Store, r table.Row, meter *api.Meter, kind uint16, keepHeader bool) bool {
	trial := slices.Clone(s.At(r))
	configure(trial, meter, kind, keepHeader)
	left := s.Ways().formatsOf(nil, trial)
	return !slices.ContainsFunc(p, func(f otherFormat) bool { return !slices.Contains(left, f) })
}

// Beside returns settings that have these formats, and as many as fit of those that a Configure would give a session.
// The first stays the usual one. Of too many others, the oldest give way, so the latest correction always has room.
func (p Proved) Beside(s *Store, r table.Row, meter *api.Meter, kind uint16, keepHeader bool) *api.Meter {
	trial := slices.Clone(s.At(r))
	configure(trial, meter, kind, keepHeader)
	given := s.Ways().formatsOf(nil, trial)
	others := slices.DeleteFunc(slices.Clone(p[1:]), func(f otherFormat) bool { return slices.Contains(given, f) })
	given = slices.DeleteFunc(given, func(f otherFormat) bool { return f == p[0] })
	others = append(others, given[:min(len(given), MaxOtherFormats)]...)
	header := p[0].usual.Header()
	return &api.Meter{
		Profile: record.APIProfile(s.At(r).Profile()), Fport: uint32(header.Port), Confirmed: header.Confirmed, Adr: header.ADR,
		OtherFormats: listed(others[max(0, len(others)-MaxOtherFormats):]...),
	}
}

// AwaitRest marks a pending session's other formats as unproved.
func (p Proved) AwaitRest(s *Store, r table.Row) {
	var unproved byte
	for i, f := range s.Ways().formatsOf(nil, s.At(r)) {
		if !slices.Contains(p, f) {
			unproved |= 1 << i
		}
	}
	s.edit(r).SetUnproved(unproved)
}

// Prove takes a reading whose frame left its header out.
func Prove(s *Store, r table.Row, readingLen int, header record.Usual) {
	for i, f := range s.Ways().formatsOf(nil, s.At(r)) {
		if unproved := s.At(r).Unproved(); unproved&(1<<i) != 0 && int(f.readingLen) == readingLen && f.usual.Header() == header.Header() {
			s.edit(r).SetUnproved(unproved &^ (1 << i))
		}
	}
}
