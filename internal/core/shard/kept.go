package shard

import (
	"maps"
	"math/bits"
	"slices"
	"sort"
	"time"

	"fernmoor.example/reweave/frame"
)

const (
	// KeepFor is how long an intact frame that no session verified waits for one that does.
	KeepFor = 72 * time.Hour
	// Kept frames expire, and count against the disk, in stretches of at most this long and this many.
	stretchTime, stretchFrames = 5 * time.Minute, 4096
)

// kept is the intact frames that no session has verified. They lie in a feed of
// their own, each as | address (4) | report |, and take one bit of memory each.
// The State only appends to that feed. Its leader reads it, in a Retry.
type kept struct {
	feed       Feed
	first, end uint64 // the oldest frame that waits, and the feed's end
	settled    bitmap // the frames from first on that wait no more
	stretches  []keptStretch
	appended   uint64            // bytes, ever
	byStation  map[uint64]uint64 // about each one's part of the bytes that the stretches take
	KeptCounts

	// due is the addresses whose frames are worth trying again, and due[0] has the
	// position firstDue. A leader removes them once it has, so a new one goes on from there.
	due      []dueAddr
	firstDue uint64
	// changes counts the changes to sessions, by a hash of the address. It shows
	// that a frame was tried with a session that changed before the frame was stored.
	changes [256]uint32
	arrears map[row]arrears
	doubts  map[row]doubt
	expired hourly
	// stepped counts the bytes of the steps that this replica has applied. It is not stored.
	stepped uint64

	// plainBuckets is what verify.Budget.AppendPlain last gave, at plainAt, and then AppendCharges.
	plainBuckets []byte
	plainAt      time.Duration
}

// KeptCounts says what has become of a shard's kept frames. Copies of one that
// come close together count once.
type KeptCounts struct {
	Waiting   uint64
	Delivered uint64 // became readings
	Expired   uint64 // waited for KeepFor
	Dropped   uint64 // found no room
}

// keptStretch is the kept frames from an offset up to the next stretch.
type keptStretch struct {
	offset, appended uint64
	at               time.Duration
}

// dueAddr is an address, perhaps with a flag.
type dueAddr uint64

const (
	// dueInHand says that the leader which wrote it has the work in hand.
	dueInHand dueAddr = 1 << (32 + iota)
	// dueChanged says that its frames have yet to be tried with a session as it is now.
	dueChanged
	// dueAdvanced says that kept plain frames were delivered there, so that others may now be expected.
	dueAdvanced
	// duePut says that a change to a session made it due, and no frame did.
	duePut
)

// bitmap is a set of offsets, none below base.
type bitmap struct {
	base  uint64 // a multiple of 64
	words []uint64
}

func (b *bitmap) has(offset uint64) bool {
	i := (offset - b.base) / 64
	return i < uint64(len(b.words)) && b.words[i]>>(offset%64)&1 == 1
}

func (b *bitmap) add(offset uint64) {
	i := (offset - b.base) / 64
	for i >= uint64(len(b.words)) {
		b.words = append(b.words, 0)
	}
	b.words[i] |= 1 << (offset % 64)
}

func (b *bitmap) forgetBefore(offset uint64) {
	b.words, b.base = b.words[min((offset-b.base)/64, uint64(len(b.words))):], offset&^63
}

// KeepIn gives a new State the feed for its kept frames. One that will never lead can do without.
func (s *State) KeepIn(feed Feed) { s.kept.feed = feed }

// Kept describes a shard's kept frames.
type Kept struct {
	KeptCounts
	Expiry     Expiry
	First, End uint64 // offsets in their feed; those before First are not needed
	Bytes      uint64 // from First on
	// Oldest is how long the first has waited.
	Oldest time.Duration
	// Heaviest is the station with the largest part of Bytes, which is HeaviestBytes.
	Heaviest, HeaviestBytes uint64
}

// Claimed returns the least room in which the heaviest station may keep more.
func (k Kept) Claimed() uint64 { return k.Bytes + k.HeaviestBytes }

// Kept returns how the kept frames stand.
func (s *State) Kept() Kept {
	k := &s.kept
	all := Kept{KeptCounts: k.KeptCounts, Expiry: k.expiry(s.clock), First: k.first, End: k.end, Bytes: k.bytes()}
	if len(k.stretches) > 0 {
		all.Oldest = s.clock - k.stretches[0].at
	}
	for station, bytes := range k.byStation {
		if bytes > all.HeaviestBytes || bytes == all.HeaviestBytes && station < all.Heaviest {
			all.Heaviest, all.HeaviestBytes = station, bytes
		}
	}
	return all
}

// HasKept reports whether the feed of kept frames has ever had a record.
func (s *State) HasKept() bool { return s.kept.end > 0 }

func (k *kept) bytes() uint64 {
	if len(k.stretches) == 0 {
		return 0
	}
	return k.appended - k.stretches[0].appended
}

func keptBytes(r Report) uint64 {
	const lengthAndAddress = 2 + 4
	return lengthAndAddress + uint64(len(r))
}

func (s *State) appendKept(addr frame.DevAddr, r Report) {
	k := &s.kept
	if n := len(k.stretches); n == 0 || s.clock-k.stretches[n-1].at >= stretchTime || k.end-k.stretches[n-1].offset >= stretchFrames {
		k.stretches = append(k.stretches, keptStretch{k.end, k.appended, s.clock})
	}
	if k.byStation == nil {
		k.byStation = map[uint64]uint64{}
	}
	if k.feed != nil {
		s.record = append(le.AppendUint32(s.record[:0], uint32(addr)), r...)
		k.feed.Append(s.record)
	}
	k.end, k.Waiting, k.appended = k.end+1, k.Waiting+1, k.appended+keptBytes(r)
	k.byStation[r.Station()] += keptBytes(r)
}

func (k *kept) waits(offset uint64) bool {
	return offset >= k.first && offset < k.end && !k.settled.has(offset)
}

// settle ends a frame's wait, and reports whether it was waiting.
func (k *kept) settle(offset uint64) bool {
	if !k.waits(offset) {
		return false
	}
	k.settled.add(offset)
	k.Waiting--
	if offset == k.first {
		k.advance()
	}
	return true
}

// stretchTimeOf returns a time at most stretchTime before a frame that waits was kept.
func (k *kept) stretchTimeOf(offset uint64) time.Duration {
	after := sort.Search(len(k.stretches), func(i int) bool { return k.stretches[i].offset > offset })
	if after == 0 {
		return 0
	}
	return k.stretches[after-1].at
}

// endOfFirstStretch needs there to be one.
func (k *kept) endOfFirstStretch() uint64 {
	if len(k.stretches) > 1 {
		return k.stretches[1].offset
	}
	return k.end
}

// advance moves first to the next frame that waits. Whose frames it has passed is
// not known here, so all stations' parts shrink alike.
func (k *kept) advance() {
	for k.first < k.end && k.settled.has(k.first) {
		k.first++
	}
	k.settled.forgetBefore(k.first)
	before := k.bytes()
	for len(k.stretches) > 0 && k.endOfFirstStretch() <= k.first {
		k.stretches = k.stretches[1:]
	}
	if k.bytes() == before {
		return
	}
	for station, bytes := range k.byStation {
		hi, lo := bits.Mul64(bytes, k.bytes())
		k.byStation[station], _ = bits.Div64(hi, lo, before)
		if k.byStation[station] == 0 {
			delete(k.byStation, station)
		}
	}
}

func (k *kept) expiresBy(clock time.Duration) bool {
	return len(k.stretches) > 0 && k.stretches[0].at+stretchTime+KeepFor <= clock
}

func (k *kept) expire(clock time.Duration) {
	for k.expiresBy(clock) {
		for offset, end := k.first, k.endOfFirstStretch(); offset < end; offset++ {
			if k.settle(offset) {
				k.Expired++
				k.expired.add(clock)
			}
		}
	}
}

// sessionChanged says that a session may now verify frames that it did not.
func (k *kept) sessionChanged(addr frame.DevAddr) {
	*k.changesAt(addr)++
	k.retry(dueAddr(addr) | dueChanged | duePut)
}

func (k *kept) changesAt(addr frame.DevAddr) *uint32 {
	return &k.changes[Spread(uint64(addr)|4<<32, len(k.changes))]
}

func (k *kept) retry(addr dueAddr) {
	if k.Waiting > 0 {
		k.due = append(k.due, addr)
	}
}

func (k *kept) dueEnd() uint64 { return k.firstDue + uint64(len(k.due)) }

// An opKept is a step (1) and its fields, after their length (4):
//
//	keptAdd      what is due: nothing 0, in hand 1, a retry 2 (1) | changes, as the leader saw it (4) | report
//	keptDrop     nothing: a frame found no room
//	keptMove     offset (8) | report, which goes to the feed's end
//	keptDeliver  offset (8) | proof | report
//	keptDue      dueAddr (8)
//	keptRetried  the position before which due addresses are done (8)
//	keptBuckets   plain's buckets, to the end
//	keptSettled  an address (4) that is dueAdvanced
//	keptCharges  what has been charged since keptBuckets, to the end
//	keptDoubt    session row (4) | counter (4)
//	keptOwing    session row (4), whose arrears are to last
const (
	keptAdd byte = iota + 1
	keptDrop
	keptMove
	keptDeliver
	keptDue
	keptRetried
	keptBuckets
	keptSettled
	keptCharges
	keptDoubt
	keptOwing
)

// follows is what is due once a frame has been kept.
type follows byte

const (
	followsNothing follows = iota
	followsSearch
	followsRetry
)

func (s *State) applyKept(body []byte) (ok bool) {
	k, c := &s.kept, cursor{data: body}
	k.stepped += uint64(len(body))
	switch c.u8() {
	case keptAdd:
		return s.addKept(&c)
	case keptDrop:
		k.Dropped++
	case keptMove:
		offset, r := c.u64(), c.report()
		layout := r.Layout(s.format)
		if c.short || layout == nil {
			return false
		}
		if k.settle(offset) {
			s.appendKept(layout.Addr(r.Frame()), r)
		}
	case keptDeliver:
		offset, p, r := c.u64(), c.proof(), c.report()
		layout, before := r.Layout(s.format), s.readingsEnd()
		if c.short || !s.fits(p, layout) {
			return false
		}
		p.session = s.present(p.session)
		switch {
		case !session(s.sessions.at(p.session)).usable():
			return true
		case s.owes(p.session, p.fcnt):
			s.deliverOwed(p, layout, r)
		default:
			s.deliver(p, layout, r.Frame(), r, false)
		}
		k.settle(offset)
		k.Delivered += s.readingsEnd() - before
	case keptSettled:
		addr := frame.DevAddr(c.u32())
		*k.changesAt(addr)++
		k.retry(dueAddr(addr) | dueAdvanced)
	case keptDue:
		k.due = append(k.due, dueAddr(c.u64()))
	case keptRetried:
		before := min(max(c.u64(), k.firstDue), k.dueEnd())
		k.due, k.firstDue = k.due[before-k.firstDue:], before
		k.forgetArrears(s.clock)
		s.forgetDoubts()
	case keptBuckets:
		k.plainBuckets, k.plainAt = slices.Clone(c.data), s.clock
	case keptCharges:
		k.plainBuckets = append(k.plainBuckets, c.data...)
	case keptDoubt:
		k.doubt(s.present(row(c.u32())), c.u32(), s.clock)
	case keptOwing:
		k.prolongArrears(s.present(row(c.u32())), s.clock)
	default:
		return false
	}
	return !c.short
}

func (s *State) addKept(c *cursor) (ok bool) {
	next, changes, r := follows(c.u8()), c.u32(), c.report()
	layout := r.Layout(s.format)
	if c.short || layout == nil {
		return false
	}
	addr := layout.Addr(r.Frame())
	s.appendKept(addr, r)
	switch {
	case changes != *s.kept.changesAt(addr) && s.hasSessionAt(addr):
		s.kept.retry(dueAddr(addr) | dueChanged)
	case next == followsRetry:
		s.kept.retry(dueAddr(addr))
	case next == followsSearch:
		s.kept.retry(dueAddr(addr) | dueInHand)
	}
	s.events.add(eventKept).keptBytes = keptBytes(r)
	return true
}

func (s *State) hasSessionAt(addr frame.DevAddr) bool {
	for range s.sessions.find(uint64(addr)) {
		return true
	}
	return false
}

func (k *kept) words() []*uint64 {
	return []*uint64{&k.first, &k.end, &k.settled.base, &k.appended, &k.Waiting, &k.Delivered, &k.Expired, &k.Dropped, &k.firstDue}
}

// append appends, in words of 8 bytes, those of kept.words, plainAt,
// and counted lists of the settled bits, stretches, stations and due addresses.
// Plain's buckets follow, after their length (4), then the changes (4 each), the expired frames
// of each hour as | hour (4) | count (4) |, the arrears and the doubts.
func (k *kept) append(dst []byte) []byte {
	for _, word := range k.words() {
		dst = appendWords(dst, *word)
	}
	dst = appendWords(dst, uint64(k.plainAt), uint64(len(k.settled.words)))
	dst = appendWords(appendWords(dst, k.settled.words...), uint64(len(k.stretches)))
	for _, s := range k.stretches {
		dst = appendWords(dst, s.offset, s.appended, uint64(s.at))
	}
	dst = appendWords(dst, uint64(len(k.byStation)))
	for _, station := range slices.Sorted(maps.Keys(k.byStation)) {
		dst = appendWords(dst, station, k.byStation[station])
	}
	dst = appendWords(dst, uint64(len(k.due)))
	for _, addr := range k.due {
		dst = appendWords(dst, uint64(addr))
	}
	dst = appendLarge(dst, k.plainBuckets)
	for _, count := range k.changes {
		dst = le.AppendUint32(dst, count)
	}
	for _, cell := range k.expired {
		dst = le.AppendUint32(le.AppendUint32(dst, cell.hour), cell.count)
	}
	return k.appendDoubts(k.appendArrears(dst))
}

func (k *kept) read(c *cursor) {
	for _, word := range k.words() {
		*word = c.u64()
	}
	k.plainAt, k.byStation = time.Duration(c.u64()), map[uint64]uint64{}
	c.counted(func() { k.settled.words = append(k.settled.words, c.u64()) })
	c.counted(func() { k.stretches = append(k.stretches, keptStretch{c.u64(), c.u64(), time.Duration(c.u64())}) })
	c.counted(func() {
		station := c.u64()
		k.byStation[station] = c.u64()
	})
	c.counted(func() { k.due = append(k.due, dueAddr(c.u64())) })
	k.plainBuckets = slices.Clone(c.large())
	for i := range k.changes {
		k.changes[i] = c.u32()
	}
	for i := range k.expired {
		k.expired[i].hour, k.expired[i].count = c.u32(), c.u32()
	}
	k.readArrears(c)
	k.readDoubts(c)
}
