package consensus

import (
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// entryLog knows the term and place of every entry after base, and holds the newest in memory.
type entryLog struct {
	base EntryID
	// slots[i] is entry base.Index+1+i. Positions never fall.
	slots []slot
	// tail is the last entries. It includes all that are not durable yet.
	tail      []*pb.Entry
	tailBytes int
}

type slot struct {
	term uint64
	at   Position
}

func (l *entryLog) slot(index uint64) slot { return l.slots[index-l.base.Index-1] }

func (l *entryLog) lastIndex() uint64 { return l.base.Index + uint64(len(l.slots)) }

func (l *entryLog) last() EntryID { return l.id(l.lastIndex()) }

// id needs an index from base to the last.
func (l *entryLog) id(index uint64) EntryID {
	if index == l.base.Index {
		return l.base
	}
	return EntryID{l.slot(index).term, index}
}

func (l *entryLog) holds(id EntryID) bool {
	return id.Index >= l.base.Index && id.Index <= l.lastIndex() && l.id(id.Index) == id
}

// index makes the log end as r says, without keeping r's entries.
func (l *entryLog) index(r *Record, at Position) {
	if !l.holds(r.Prev) {
		*l = entryLog{base: r.Prev}
	}
	keep := max(0, len(l.tail)-int(l.lastIndex()-r.Prev.Index))
	l.tailBytes -= payloadBytes(l.tail[keep:])
	l.tail = l.tail[:keep]
	l.slots = l.slots[:r.Prev.Index-l.base.Index]
	for _, e := range r.Entries {
		l.slots = append(l.slots, slot{e.GetTerm(), at})
	}
}

func (l *entryLog) append(r *Record, at Position) {
	l.index(r, at)
	l.tail = append(l.tail, r.Entries...)
	l.tailBytes += payloadBytes(r.Entries)
}

// evict shrinks the tail towards budget, but keeps what is after upTo or not durable.
func (l *entryLog) evict(budget int, upTo uint64, durable Position) {
	for l.tailBytes > budget {
		if i := l.tail[0].GetIndex(); i > upTo || l.slot(i).at >= durable {
			return
		}
		l.popTail()
	}
}

func (l *entryLog) popTail() {
	l.tailBytes -= payloadBytes(l.tail[:1])
	l.tail[0] = nil
	l.tail = l.tail[1:]
}

// forget drops the entries up to and including index.
func (l *entryLog) forget(index uint64) {
	base := l.id(index)
	l.base, l.slots = base, l.slots[index-l.base.Index:]
	for len(l.tail) > len(l.slots) {
		l.popTail()
	}
}

// payloadBytes adds a charge for each entry, so that tiny ones are bounded too.
func payloadBytes(entries []*pb.Entry) int {
	const overhead = 128
	n := 0
	for _, e := range entries {
		n += overhead + len(e.Data)
	}
	return n
}

// Released tells the core that the records before oldest are gone.
func (c *Core) Released(oldest Position) {
	l := &c.log
	n := sort.Search(len(l.slots), func(i int) bool { return l.slots[i].at >= oldest })
	l.forget(min(l.base.Index+uint64(n), max(c.Point().Applied.Index, l.base.Index)))
}

// Proposals returns about a message's worth of those after one applied entry and up to another, and the index that it has come to.
func (c *Core) Proposals(after, upTo uint64) (proposals [][]byte, reached uint64, err error) {
	entries, err := storage{c}.Entries(after+1, upTo+1, maxAppendBytes)
	for _, e := range entries {
		if e.GetType() == pb.EntryNormal && len(e.Data) > 0 {
			proposals = append(proposals, e.Data)
		}
	}
	return proposals, after + uint64(len(entries)), err
}

// storage shows the core's log to Raft. Entries count as stored once they are
// queued for the disk: what waits for the fsync is every promise about them.
type storage struct{ *Core }

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	hard := &pb.HardState{Term: new(s.Promises.Term), Vote: new(uint64(s.Vote)), Commit: new(s.commit)}
	return hard, pb.EnsureConfState(s.members.conf), nil
}

func (s storage) FirstIndex() (uint64, error) { return s.log.base.Index + 1, nil }

func (s storage) LastIndex() (uint64, error) { return s.log.lastIndex(), nil }

func (s storage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.log.base.Index:
		return 0, raft.ErrCompacted
	case index > s.log.lastIndex():
		return 0, raft.ErrUnavailable
	}
	return s.log.id(index).Term, nil
}

// Snapshot only has to name an index: the state travels on a stream of its own.
func (s storage) Snapshot() (*pb.Snapshot, error) {
	if s.gap != nil || s.applier.loading {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(s.applied.Index), Term: new(s.applied.Term)}}, nil
}

func (s storage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	l := &s.log
	if lo <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	tailStart := l.lastIndex() + 1 - uint64(len(l.tail))
	var entries, run []*pb.Entry
	var size uint64
	for i := lo; i < hi; i, run = i+1, run[1:] {
		if i >= tailStart {
			run = l.tail[i-tailStart:]
		} else if len(run) == 0 || l.slot(i).at != l.slot(i-1).at {
			var err error
			run, err = s.readBack(i)
			if err != nil {
				return nil, err
			}
		}
		size += uint64(payloadBytes(run[:1]))
		if size > maxSize && len(entries) > 0 {
			break
		}
		entries = append(entries, run[0])
	}
	return entries, nil
}

// readBack returns entry index and those after it in the same record. An applied
// entry that cannot be read counts as compacted, and a snapshot stands in for it.
func (s storage) readBack(index uint64) ([]*pb.Entry, error) {
	r, err := s.env.Read(s.log.slot(index).at)
	want := s.log.id(index)
	if i := slices.IndexFunc(r.Entries, func(e *pb.Entry) bool { return idOf(e) == want }); err == nil && i >= 0 {
		return r.Entries[i:], nil
	}
	if index <= s.applied.Index {
		return nil, raft.ErrCompacted
	}
	return nil, fmt.Errorf("reading entry %d back from the log: %w", index, err)
}
