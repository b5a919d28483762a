// Package kept has the intact frames that no session has verified, and the addresses to try again.
//
// A kept frame was acknowledged, so it must not be lost. These must stay true:
//
//  1. A frame stops waiting only by Resolve, which needs a receipt for that very frame, by Expire, or by Erase.
//     So an attempt that fails, or that is never made, changes nothing.
//  2. Added = Waiting + Delivered + Duplicates + Expired. Every change asserts it.
//  3. Every frame that waits lies in the feed, from Floor on.
//  4. An address stays due until an entry says that its frames have been tried.
package kept

import (
	"cmp"
	"encoding/binary"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/counters"
	"fernmoor.example/reweave/internal/shard/invariant"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

var le = binary.LittleEndian

// For is how long a frame waits for a session that verifies it.
const For = 72 * time.Hour

// Counts says what has become of a shard's kept frames. Copies of one that come close together count once.
type Counts struct {
	Added      uint64
	Waiting    uint64
	Delivered  uint64 // became readings
	Duplicates uint64 // had counters that got their readings from other frames
	Expired    uint64 // waited for all of their time
	Dropped    uint64 // found no room, and so were never added
}

// View reads a shard's kept frames.
//
// They lie in a feed of their own, each as | address (4) | report | sources |, and take up to two
// bits of memory each. The Store only appends to that feed. Its leader reads it.
//
// Only a frame that was rebuilt has sources, which are the damaged reports that it came from. Its own report is the last of them, with the rebuilt bytes.
type View struct {
	upgradedAt uint64 // see NoteUpgrade

	counts     Counts
	first, end uint64  // the oldest frame that waits, and the feed's end
	gone       Offsets // the frames from first on that wait no more
	rebuilt    Offsets // those that wait, and have sources
	movedEnd   uint64  // the offset after the last frame that was moved
	stretches  []stretch
	oldest     time.Duration     // no stretch in which a frame waits is older; it is not stored, since 0 will do
	appended   uint64            // bytes, ever
	byStation  map[uint64]uint64 // about each one's part of the bytes that the stretches take
	byRange    Ranges            // and each address range's
	expired    hourly
	sorting    sorting

	// due[0] has the position firstDue. A leader removes addresses once it has
	// tried them, so a new one goes on from there.
	due      []Due
	firstDue uint64
	owed     Due // the oldest stamp among them
	// changes counts the changes to sessions, by a hash of the address. It shows
	// that a frame was tried with a session that changed before the frame was stored.
	changes     [256]uint32
	unconfirmed map[table.Row]unconfirmed
	shutOut     ShutOut

	// plainRisk is what verify.Budget.AppendPlain last gave, at plainRiskAt, and then AppendCharges.
	plainRisk   []byte
	plainRiskAt time.Duration
}

// Store holds them.
type Store struct {
	View
	// Feed takes the frames. A Store that will never be read can do without.
	Feed record.Feed
	// StretchFrames, unless it is 0, stands for stretchFrames.
	StretchFrames int
	record        []byte // scratch
}

// New returns an empty store.
func New() *Store {
	return &Store{View: View{byStation: map[uint64]uint64{}, unconfirmed: map[table.Row]unconfirmed{}, shutOut: ShutOut{}}}
}

// Counts returns the totals.
func (v *View) Counts() Counts { return v.counts }

// Shown returns the counts for users, in which a rebuilt frame counts only once its tag has held. Until then it may be no meter's.
func Shown(v *View) Counts {
	c, guesses := v.counts, v.rebuilt.count(v.first, v.end)
	c.Added, c.Waiting = c.Added-guesses, c.Waiting-guesses
	return c
}

// Floor returns the offset before which the feed may be trimmed.
func (v *View) Floor() uint64 { return v.first }

// End returns the offset of the next frame to be added.
func (v *View) End() uint64 { return v.end }

// Waits reports whether a frame does.
func (v *View) Waits(offset uint64) bool {
	return offset >= v.first && offset < v.end && !v.gone.Has(offset)
}

// Gone returns a copy of the offsets from Floor on that wait no more.
func (v *View) Gone() Offsets { return v.gone.clone() }

// MovedSince reports whether any frame has changed its offset since End returned end.
func (v *View) MovedSince(end uint64) bool { return v.movedEnd > end }

// Parse reads a record of the feed.
func Parse(stored []byte) (frame.DevAddr, record.Report) {
	return frame.DevAddr(le.Uint32(stored)), record.NextReport(&codec.Cursor{Data: stored[4:]})
}

// Sources returns those of a record of the feed.
func Sources(stored []byte) []byte {
	c := codec.Cursor{Data: stored[4:]}
	record.NextReport(&c)
	return c.Data
}

// Add keeps a frame. Whether there is room must be asked before, since it never refuses.
func (s *Store) Add(addr frame.DevAddr, r record.Report, clock time.Duration) {
	s.AddWithSources(addr, r, nil, clock)
}

// AddWithSources is Add for a frame that may have been rebuilt.
func (s *Store) AddWithSources(addr frame.DevAddr, r record.Report, sources []byte, clock time.Duration) {
	s.append(addr, r, sources, clock, StretchTime)
	s.counts.Added++
	s.counts.assertSum()
}

// CountDropped notes that a frame found no room.
func (s *Store) CountDropped() { s.counts.Dropped++ }

// Resolve ends the wait of a frame whose counter has a reading.
func (s *Store) Resolve(offset uint64, receipt counters.Receipt) {
	invariant.Assert(receipt.IsFor(offset), "a kept frame is removed without its receipt")
	s.remove(offset)
	if receipt.First() {
		s.counts.Delivered++
	} else {
		s.counts.Duplicates++
	}
	s.counts.assertSum()
}

// Erase ends the wait of a frame that has proved to be an erased meter's. It counts as expired.
func (s *Store) Erase(offset uint64) {
	s.counts.giveUp(s.rebuilt.Has(offset))
	s.remove(offset)
	s.counts.assertSum()
}

// giveUp counts a frame as expired, or as never added if it was rebuilt.
func (c *Counts) giveUp(rebuilt bool) {
	if rebuilt {
		c.Added--
	} else {
		c.Expired++
	}
}

// Move takes a frame to the feed's end, if it waits, so that the room before it can be given back. It keeps its time.
func (s *Store) Move(offset uint64, addr frame.DevAddr, r record.Report, sources []byte) {
	s.move(offset, addr, r, sources, s.AddedAt(offset), 1)
}

// Renew is Move, and begins the frame's wait afresh.
func Renew(s *Store, offset uint64, addr frame.DevAddr, r record.Report, sources []byte, clock time.Duration) {
	s.move(offset, addr, r, sources, clock, StretchTime)
}

func (s *Store) move(offset uint64, addr frame.DevAddr, r record.Report, sources []byte, came, within time.Duration) {
	if s.Waits(offset) {
		s.remove(offset)
		s.append(addr, r, sources, came, within)
		s.movedEnd = s.end
		s.counts.assertSum()
	}
}

func (c Counts) addUp() bool { return c.Added == c.Waiting+c.Delivered+c.Duplicates+c.Expired }

func (c Counts) assertSum() {
	invariant.Assert(c.addUp(), "the totals of kept frames do not add up")
}

// append puts a frame in the last stretch if it came within some time of that one's, and otherwise in a new one.
func (s *Store) append(addr frame.DevAddr, r record.Report, sources []byte, came, within time.Duration) {
	n, most := len(s.stretches), uint64(cmp.Or(s.StretchFrames, stretchFrames))
	if n == 0 || came < s.stretches[n-1].at || came-s.stretches[n-1].at >= within || s.end-s.stretches[n-1].offset >= most {
		s.stretches = append(s.stretches, stretch{s.end, s.appended, came})
	}
	s.oldest = min(s.oldest, s.stretches[len(s.stretches)-1].at)
	if s.Feed != nil {
		s.record = append(append(le.AppendUint32(s.record[:0], uint32(addr)), r...), sources...)
		s.Feed.Append(s.record)
	}
	if len(sources) > 0 {
		s.rebuilt.Add(s.end)
	}
	size := SizeOf(r) + uint64(len(sources))
	s.end, s.counts.Waiting, s.appended = s.end+1, s.counts.Waiting+1, s.appended+size
	s.byStation[r.Station()] += size
	s.byRange[addr.Prefix()] += size
	s.sortNewest(addr)
}

func (s *Store) remove(offset uint64) {
	invariant.Assert(s.Waits(offset), "a kept frame is removed twice")
	s.gone.Add(offset)
	s.rebuilt.remove(offset)
	s.counts.Waiting--
	if offset == s.first {
		s.raiseFloor()
	}
	if s.counts.Waiting == 0 {
		clear(s.shutOut)
	}
}

// raiseFloor moves first to the next frame that waits. Whose frames it has passed is
// not known here, so all stations' parts shrink alike.
func (s *Store) raiseFloor() {
	for s.first < s.end && s.gone.Has(s.first) {
		s.first++
	}
	s.gone.forgetBefore(s.first)
	s.rebuilt.forgetBefore(s.first)
	before := s.stretchBytes()
	for len(s.stretches) > 0 && s.endOf(0) <= s.first {
		s.stretches = s.stretches[1:]
	}
	if s.stretchBytes() == before {
		return
	}
	s.byRange.scale(s.stretchBytes(), before)
	for station, bytes := range s.byStation {
		s.byStation[station] = shareOf(bytes, s.stretchBytes(), before)
		if s.byStation[station] == 0 {
			delete(s.byStation, station)
		}
	}
}
