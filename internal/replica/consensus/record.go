package consensus

import (
	"math"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// EntryID names a log entry. The zero value comes before the first.
type EntryID struct{ Term, Index uint64 }

// Before orders the ends of two logs as Raft's elections do.
func (a EntryID) Before(b EntryID) bool {
	return a.Term < b.Term || a.Term == b.Term && a.Index < b.Index
}

func idOf(e *pb.Entry) EntryID { return EntryID{e.GetTerm(), e.GetIndex()} }

// Position is where a record lies in the node's log. Later records lie higher.
type Position uint64

// Promises is what a replica must remember besides its entries.
type Promises struct {
	Term uint64
	Vote NodeID
	// Floor stands in for a log that the replica lacks: it votes for none that ends
	// earlier. It is where a dropped log ended, what an unusable one had committed,
	// where an overruling lineage began, or the change that the replica joined after.
	Floor EntryID
}

// Record is one atomic write. It restates everything but the earlier entries,
// so replay can begin at any record and can tell when one is missing. On disk
// it is the format version and then the fields in this order, as varints. One with
// a Gap is gapVersion, the length of that point, the point, and then a record without.
type Record struct {
	Promises
	// Commit travels with the entries, so that a log which holds a membership
	// change always knows that the one before it was committed.
	Commit uint64
	// Dropped is set in a tombstone.
	Dropped bool
	// The log now ends with Prev and then Entries.
	Prev    EntryID
	Entries []*pb.Entry
	// Gap, if set, is where the log goes on after entries that the replica has skipped.
	Gap *Point
}

const gapVersion = 2

// OpensTerm says whether r has the empty entry with which a leader begins.
func (r *Record) OpensTerm() bool {
	return slices.ContainsFunc(r.Entries, func(e *pb.Entry) bool { return e.GetType() == pb.EntryNormal && len(e.Data) == 0 })
}

// AppendTo appends the stored form of r to b.
func (r *Record) AppendTo(b []byte) []byte {
	if r.Gap != nil {
		gap := r.Gap.AppendTo(nil)
		b = append(appendNumbers(b, gapVersion, uint64(len(gap))), gap...)
	}
	b = appendNumbers(b, formatVersion, r.Term, uint64(r.Vote), r.Floor.Term, r.Floor.Index,
		r.Commit, bit(r.Dropped), r.Prev.Term, r.Prev.Index)
	return appendEntries(b, r.Entries)
}

// ParseRecord reads a record whose entries then alias b.
func ParseRecord(b []byte) (Record, error) {
	var gap *Point
	if d := (decoder{rest: b}); d.number() == gapVersion {
		p, err := ParsePoint(d.bytes())
		if err != nil {
			return Record{}, err
		}
		b, gap = d.rest, &p
	}
	d := newDecoder(b)
	r := Record{
		Promises: Promises{Term: d.number(), Vote: NodeID(d.atMost(math.MaxUint32)), Floor: d.id()},
		Commit:   d.number(), Dropped: d.atMost(1) == 1, Prev: d.id(), Gap: gap,
	}
	r.Entries = d.entries(r.Prev.Index)
	return r, d.finish()
}

// Genesis is the first record of a new group, the same on all its members.
func Genesis(voters []NodeID, learners ...NodeID) Record {
	first := decree(EntryID{1, 1}, voters, learners)
	return Record{Promises: Promises{Term: 1}, Commit: 1, Entries: []*pb.Entry{first}}
}

// Point is the place in the log that a checkpoint or snapshot stands for.
// The zero value stands for the empty machine.
type Point struct {
	Applied  EntryID
	members  membership
	termEnds termEnds
}

// endsVersion opens a Point that has termEnds. Their count and they follow, and then a Point without.
const endsVersion = 2

// AppendTo appends the stored form of p to b.
func (p Point) AppendTo(b []byte) []byte {
	if len(p.termEnds) > 0 {
		b = appendNumbers(b, endsVersion, uint64(len(p.termEnds)))
		for _, end := range p.termEnds {
			b = appendNumbers(b, end.Term, end.Index)
		}
	}
	conf := mustMarshal(p.members.conf)
	b = appendNumbers(b, formatVersion, p.Applied.Term, p.Applied.Index, p.members.id.Term, p.members.id.Index, uint64(len(conf)))
	return append(b, conf...)
}

// ParsePoint reads what Point.AppendTo wrote.
func ParsePoint(b []byte) (Point, error) {
	var ends termEnds
	if d := (decoder{rest: b}); d.number() == endsVersion {
		for range d.atMost(mostTermEnds) {
			ends = append(ends, d.id())
		}
		if b = d.rest; d.err != nil {
			return Point{}, d.err
		}
	}
	d := newDecoder(b)
	applied, changed, raw := d.id(), d.id(), d.bytes()
	if err := d.finish(); err != nil {
		return Point{}, err
	}
	conf := new(pb.ConfState)
	if err := proto.Unmarshal(raw, conf); err != nil {
		return Point{}, err
	}
	return Point{applied, newMembership(changed, conf), ends}, nil
}

// Stored is a replica's state as rebuilt from its records. The zero value is an empty disk.
type Stored struct {
	Promises
	Dropped bool
	// Newest is the position of the last record.
	Newest Position
	// Writer is the Options.Process of whoever wrote that, or 0 if it is not known.
	Writer uint32
	commit uint64
	log    entryLog
	gap    *Point
	shelf  *shelf
}

// Replay takes in the next record. If records before it were released or
// damaged, the log starts afresh where this one begins.
func (s *Stored) Replay(r *Record, at Position) {
	s.reach(r.Prev)
	s.shelf = s.shelf.after(r)
	s.Promises, s.Dropped, s.commit, s.gap, s.Newest = r.Promises, r.Dropped, r.Commit, r.Gap, at
	s.Writer = 0
	s.log.index(r, at)
}

// Tombstone is the record that replaces s when the replica is dropped.
func (s *Stored) Tombstone() Record {
	r := Record{Promises: s.Promises, Dropped: true}
	r.raiseFloor(s.log.last())
	return r
}

func (p *Promises) raiseFloor(to EntryID) {
	if p.Floor.Before(to) {
		p.Floor = to
	}
}

// blank says whether the replica has no memory by which to judge a candidate. A Floor that
// names only a lineage is none: any replica of the group, however old, can teach it that.
func (s *Stored) blank() bool { return s.log.lastIndex() == 0 && s.Floor.Index == 0 }

// Replayable says whether an empty machine is all that the replica needs: its log begins at the beginning, or it was dropped.
func (s *Stored) Replayable() bool {
	return s.Dropped || s.log.base.Index == 0 && s.log.lastIndex() > 0
}

// Needs returns the position of the oldest record that a start from p would read.
func (s *Stored) Needs(p Point) Position {
	if s.shelf != nil {
		return s.shelf.oldest
	}
	if p, _ = s.resumes(p); s.log.holds(p.Applied) && p.Applied != s.log.last() {
		return s.log.slot(p.Applied.Index + 1).at
	}
	return s.Newest
}

// rebase joins the log to the state at p. A log that does not run through p
// is too old, belongs to a lost branch, or lacks records; all are useless.
func (s *Stored) rebase(p Point) {
	if !s.log.holds(p.Applied) {
		if s.log.base.Index <= s.commit && s.commit <= s.log.lastIndex() {
			s.raiseFloor(s.log.id(s.commit))
		}
		s.log, s.commit = entryLog{base: p.Applied}, 0
	}
	s.commit = max(s.commit, p.Applied.Index)
	if s.Term < p.Applied.Term {
		s.Term, s.Vote = p.Applied.Term, 0
	}
}

func mustMarshal(m proto.Message) []byte {
	b, err := proto.Marshal(m)
	if err != nil {
		panic(err) // Raft's messages have no field that can be invalid
	}
	return b
}
