package shard

import (
	"cmp"
	"slices"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/store/archive"
)

// Tombstones are for good, so they cannot all stay in memory. Every replica spills
// them to its archive, at the same entry. Apply never reads that. The leader does, before
// it takes a command that asks about tombstones, and puts what it finds in the command.
// Those of later burials are still in memory, unless a spill has come between, and then the command is Stale.

// Archive takes the tombstones that a State spills, and keeps them.
type Archive interface{ Add([]archive.Record) }

// SpillInto gives a State its archive, which must be as it was when the State's image was captured.
func (s *State) SpillInto(a Archive) { s.archive = a }

// HasSpilled reports whether the archive has anything.
func (s *State) HasSpilled() bool { return s.spills > 0 }

// Stale is the very result of a command that did nothing, and needs a new Inquiry.
var Stale = failure(codes.Unavailable, "ended sessions were archived during this call: try again")

func (s *State) spill() {
	records := make([]archive.Record, 0, s.tombstones.used())
	for r := range row(s.tombstones.rows) {
		if t := s.tombstones.at(r); !isFree(t) {
			records = append(records, archive.Record(t))
			s.tombstones.remove(r)
		}
	}
	s.archive.Add(records)
	s.spills++
}

func asksAboutTombstones(c *control.Command) bool { return c.GetPut() != nil || c.GetDescribe() != nil }

func (s *State) exhume(found *control.Exhumed) {
	if s.exhumed.rows > 0 {
		s.exhumed = newTombstones()
	}
	for t := range slices.Chunk(found.GetTombstones(), tombstoneBytes) {
		if len(t) == tombstoneBytes && !isFree(t) {
			s.exhumed.add(t)
		}
	}
}

// Inquiry is what a command must know of the archive.
type Inquiry struct {
	command []byte
	spills  uint64
	sought  []sought
}

// sought is a session that is not live.
type sought struct {
	addr, shortID uint32
	print         keyPrint // only of a put
	found         tombstone
}

// Inquire returns nil if an encoded command is ready for Execute.
func (l *Leader) Inquire(encoded []byte) *Inquiry {
	s := l.state
	var command control.Command
	if !s.HasSpilled() || command.UnmarshalVT(encoded) != nil || !asksAboutTombstones(&command) || command.Exhumed != nil {
		return nil
	}
	q := &Inquiry{command: encoded, spills: s.spills}
	for _, m := range command.GetPut().GetMeters() {
		id := SessionID(m)
		if r, stored := s.rowOf(m, id); !stored || session(s.sessions.at(r)).is(flagEnded) {
			q.sought = append(q.sought, sought{addr: m.DevAddr, shortID: ShortID(id), print: printOf(frame.DevAddr(m.DevAddr), m.NwkSKey)})
		}
	}
	for _, ref := range command.GetDescribe().GetRefs() {
		if _, stored := s.lookUp(ref); !stored {
			q.sought = append(q.sought, sought{addr: ref.DevAddr, shortID: ref.ShortId})
		}
	}
	return q
}

// Finder reads an archive: see archive.Archive.Find.
type Finder interface {
	Find(batches uint64, keys []uint32, visit func(*archive.Record)) error
}

// Answer returns the command, ready for Execute. It may run on any goroutine.
func (q *Inquiry) Answer(from Finder) ([]byte, error) {
	slices.SortFunc(q.sought, func(a, b sought) int { return cmp.Compare(a.addr, b.addr) })
	addrs := make([]uint32, len(q.sought))
	for i, one := range q.sought {
		addrs[i] = one.addr
	}
	first := 0 // of those at the last tombstone's address
	err := from.Find(q.spills, slices.Compact(slices.Clone(addrs)), func(r *archive.Record) {
		addr := le.Uint32(r[:])
		if addrs[first] != addr {
			first, _ = slices.BinarySearch(addrs, addr)
		}
		for i := first; i < len(addrs) && addrs[i] == addr; i++ {
			q.sought[i].consider(r[:])
		}
	})
	if err != nil {
		return nil, err
	}
	exhumed := &control.Exhumed{Spills: q.spills}
	for _, one := range q.sought {
		exhumed.Tombstones = append(exhumed.Tombstones, one.found...)
	}
	// Two encoded messages, one after the other, are read as one.
	return slices.Concat(q.command, control.Encode(&control.Command{Exhumed: exhumed})), nil
}

// consider joins the tombstones of a key that was buried more than once. They keep the session's own id, if one has it.
func (one *sought) consider(t tombstone) {
	own := t.shortID() == one.shortID
	if t.print() != one.print && (one.print != keyPrint{} || !own) {
		return
	}
	if one.found == nil || own {
		one.found, t = slices.Clone(t), one.found
	}
	if t != nil {
		one.found.absorb(t)
	}
}
