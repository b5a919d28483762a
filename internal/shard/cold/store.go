// Package cold has what a shard remembers, on disk, of the sessions that have left its memory: their keys
// and settings, the counters that they left open, and a few marks. It has the external ids of all meters too.
//
// Changes gather in memory, and every replica moves them to its archive at the same entry. Apply never
// reads the archive. The leader does, and recalls what a command needs into memory, through the log. These must stay true:
//
//  1. A name's value is the one in memory, if there is any, and otherwise the archive's last.
//  2. No key reaches the archive unencrypted. Each batch has a secret of its own, which only a shard's head
//     holds. So whatever protects a checkpoint, a snapshot or a backup protects the archive too.
//  3. Keys are stored only for a session that is not live, and counters only for an address and network key that no live session has.
//  4. A meter that has had keys here keeps a pointer to their address until a removal ends all its sessions there, and purges the archive.
package cold

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/store/archive"
)

var le = binary.LittleEndian

// SpillAfter is how long a change may wait in memory. A purge rewrites the whole archive, and must still come within a day of a removal.
const SpillAfter = 12 * time.Hour

// Archive is an archive.Map.
type Archive interface {
	Add([]archive.Record)
	Page(batches uint64, after archive.Record) ([]byte, error)
	Find(batches uint64, keys []uint32, visit func(archive.Record)) error
}

// In memory, a record's batch only says whether the archive has it.
const (
	changed uint64 = iota
	recalled
)

func wasRecalled(r archive.Record) bool { return r.Batch() == recalled }

// View reads the records in memory, and prepares searches of the archive.
type View struct {
	records
	archive Archive
	secrets
	count int

	dueAt       time.Duration // of the next spill, or 0 if there is nothing to do
	purging     bool          // the next batch calls for a purge
	purgeBefore uint64

	// These spare the searches that can find nothing.
	prefixes    [1 << frame.PrefixBits / 64]uint64
	anyErasure  bool
	lastErasure time.Duration

	anyID, anyRemoval bool

	// keysCameAt has the last AddKeys in each range, since the store was made or read. It is not stored, so no entry's effect may depend on it.
	keysCameAt [1 << frame.PrefixBits]time.Duration
}

// Store holds a shard's cold records.
type Store struct {
	View
	// sharing is held to change what Labels reads: the records, the secrets, the archive, anyID, split and the index.
	sharing    sync.RWMutex
	split      bool
	index      *labelIndex
	labelsRead atomic.Int64 // from the archive, since an index was last due
}

// New returns an empty one, whose archive is in memory.
func New() *Store { return &Store{View: View{records: records{}, archive: archive.NewMap(nil, "")}} }

// ArchiveInto gives it its archive, which must be as it was when the head was written.
func (s *Store) ArchiveInto(a Archive) {
	s.sharing.Lock()
	defer s.sharing.Unlock()
	s.archive, s.index = a, nil
}

// PurgeBefore returns what archive.Image needs.
func (v *View) PurgeBefore() uint64 { return v.purgeBefore }

// Deleted returns the names whose values the archive may still have, although they have been deleted since the last spill.
func (v *View) Deleted() map[archive.Name]bool {
	names := map[archive.Name]bool{}
	for _, all := range v.records {
		for _, r := range all {
			if len(r.Value()) == 0 {
				names[r.Name()] = true
			}
		}
	}
	return names
}

// Unspilled reports whether a spill will be due some time.
func (v *View) Unspilled() bool { return v.dueAt != 0 }

// SpillDue reports whether memory has so many records, or one that has waited for long enough.
func (v *View) SpillDue(most int, clock time.Duration) bool {
	return v.Unspilled() && (v.count >= most || clock >= v.dueAt)
}

// MayHave is false for an address of a range in which no session has ended.
func (v *View) MayHave(addr frame.DevAddr) bool {
	return v.prefixes[addr.Prefix()/64]>>(addr.Prefix()%64)&1 == 1
}

// LapsedBy returns a time after which no cold session in an address's range has lapsed, given one after which the store was not made or read.
func (v *View) LapsedBy(addr frame.DevAddr, loaded time.Duration) time.Duration {
	return max(loaded, v.keysCameAt[addr.Prefix()])
}

func (s *Store) hold(r archive.Record, clock time.Duration) {
	s.sharing.Lock()
	if s.put(r) {
		s.count++
	}
	s.sharing.Unlock()
	s.spillBy(clock + SpillAfter)
}

func (s *Store) spillBy(clock time.Duration) {
	if s.dueAt == 0 {
		s.dueAt = clock
	}
}

// set gives a name a value, or deletes it.
func (s *Store) set(n name, value []byte, clock time.Duration) {
	if addr, has := n.addr(); has {
		s.prefixes[addr.Prefix()/64] |= 1 << (addr.Prefix() % 64)
	}
	s.hold(archive.Named(archive.Name(n), changed, value), clock)
}

// Recall takes records that the leader has read. Those in memory are newer.
func (s *Store) Recall(r *commandpb.Recall, clock time.Duration) {
	if r.GetBatches() != s.Batches() {
		return
	}
	for stored := range archive.Map.Records(r.GetRecords()) {
		if _, has := s.find(name(stored.Name())); !has && stored.Batch() < s.Batches() {
			s.hold(s.decrypt(stored), clock)
		}
	}
}

// Spill empties the memory into the archive.
func (s *Store) Spill() {
	batch := slices.DeleteFunc(s.inOrder(), wasRecalled)
	s.sharing.Lock()
	defer s.sharing.Unlock()
	s.noteSpill(batch)
	if len(batch) > 0 || s.purging {
		s.secrets = s.with(batch)
		s.encrypt(batch)
		s.archive.Add(batch)
	}
	if s.purging {
		s.purgeBefore = s.Batches()
	}
	s.records, s.count, s.dueAt, s.purging = records{}, 0, 0, false
}

// Split moves all into two new stores. Each must be given the whole archive, and soon purges the other's keys from
// its copy, where no removal would reach them.
func (s *Store) Split(whole codec.Range, clock time.Duration, lower, upper *Store) {
	all := s.inOrder()
	for side, half := range [...]*Store{codec.Lower: lower, codec.Upper: upper} {
		half.secrets, half.prefixes, half.anyErasure, half.lastErasure = s.secrets, s.prefixes, s.anyErasure, s.lastErasure
		half.dueAt, half.purgeBefore, half.purging, half.anyID = s.dueAt, s.purgeBefore, s.purging || s.Batches() > 0, s.anyID
		if half.anyRemoval = s.anyRemoval; half.purging {
			half.spillBy(clock + SpillAfter)
		}
		for _, r := range all {
			if Belongs(whole.Half(codec.Side(side)), r) {
				half.hold(r, clock)
			}
		}
	}
	s.sharing.Lock()
	defer s.sharing.Unlock()
	s.View, s.split, s.index = View{records: records{}, archive: s.archive}, true, nil
}

// AppendHead appends nothing for a store that has never had a record, and otherwise:
//
//	| next spill (8) | last erasure (8) | purge before (8) | prefixes (16) | flags (8) | secrets | the records in memory |
//
// The secrets are a counted list, each | key (32) | end of its batches (8) |.
func (s *Store) AppendHead(head []byte) []byte {
	if s.prefixes == [len(s.prefixes)]uint64{} && !s.anyErasure && !s.anyID && !s.anyRemoval {
		return head
	}
	var flags uint64
	for i, flag := range s.flags() {
		if *flag {
			flags |= 1 << i
		}
	}
	head = codec.AppendWords(head, uint64(s.dueAt), uint64(s.lastErasure), s.purgeBefore, s.prefixes[0], s.prefixes[1], flags)
	head = codec.AppendWords(head, uint64(len(s.secrets)))
	for _, one := range s.secrets {
		head = codec.AppendWords(append(head, one.key[:]...), one.end)
	}
	for _, r := range s.inOrder() {
		head = append(head, r...)
	}
	return head
}

func (s *Store) flags() []*bool { return []*bool{&s.purging, &s.anyErasure, &s.anyID, &s.anyRemoval} }

// ReadHead reads what AppendHead wrote.
func (s *Store) ReadHead(c *codec.Cursor) {
	var flags uint64
	s.dueAt, s.lastErasure = time.Duration(c.U64()), time.Duration(c.U64())
	c.Words(&s.purgeBefore, &s.prefixes[0], &s.prefixes[1], &flags)
	for i, flag := range s.flags() {
		*flag = flags>>i&1 == 1
	}
	c.Counted(func() { s.secrets = append(s.secrets, secret{[32]byte(c.Take(32)), c.U64()}) })
	for r := range archive.Map.Records(c.Data) {
		s.hold(slices.Clone(c.Take(len(r))), 0)
	}
}
