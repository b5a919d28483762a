package sessions

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

const (
	// MaxTypeBytes is the length of the longest device type.
	MaxTypeBytes = 64
	// MaxOtherFormats is how many formats a meter may have beside its usual one.
	MaxOtherFormats = 3

	// usualKinds is the limit that users are told of. The numbers from there to maxKinds are for a Correction, and for cold sessions that return.
	usualKinds, maxKinds = 4096, 1 << 14
)

// ErrTooManyKinds is the result of a put for whose settings there is no room.
var ErrTooManyKinds = commandpb.Failure(codes.ResourceExhausted,
	fmt.Sprintf("meters may have at most %d combinations of type, reading length, other formats and interval: check that the types are not serial numbers", usualKinds))

// kind is the settings that whole fleets have in common. A session's row has only its number.
type kind struct {
	deviceType string
	readingLen uint8 // 0 stands for the cluster's
	others     [MaxOtherFormats]otherFormat
	intervalS  uint32 // 0 for none
}

// otherFormat is a further uplink that a meter sends in its profile. The zero one is none.
type otherFormat struct {
	readingLen uint8
	usual      record.Usual
}

// otherFormats returns the formats beside the usual one.
func (k *kind) otherFormats() []otherFormat {
	if end := slices.Index(k.others[:], otherFormat{}); end >= 0 {
		return k.others[:end]
	}
	return k.others[:]
}

// describe leaves out a second format of one length, which no list may have: see Proved.Beside.
func (k *kind) describe(info *api.SessionInfo) {
	info.Type, info.ReadingBytes, info.IntervalS = k.deviceType, uint32(k.readingLen), k.intervalS
	var shown [256]bool
	shown[k.readingLen] = true
	for _, f := range k.otherFormats() {
		if !shown[f.readingLen] {
			shown[f.readingLen], info.OtherFormats = true, append(info.OtherFormats, listed(f)...)
		}
	}
}

func listed(formats ...otherFormat) (all []*api.UplinkFormat) {
	for _, f := range formats {
		header := f.usual.Header()
		all = append(all, &api.UplinkFormat{ReadingBytes: uint32(f.readingLen), Fport: uint32(header.Port), Confirmed: header.Confirmed, Adr: header.ADR})
	}
	return all
}

// kinds numbers the kinds in use. Number 0 is the zero kind, and any other zero kind is a free number.
type kinds struct {
	byNumber []kind
	numbers  map[kind]uint16
	last     uint16 // the one that was asked for last, which spares an import the map
}

func newKinds() kinds { return kinds{byNumber: []kind{{}}, numbers: map[kind]uint16{{}: 0}} }

// number returns a kind's number, or false if it has none and there are so many already.
func (ks *kinds) number(k kind, most int) (uint16, bool) {
	if int(ks.last) < len(ks.byNumber) && ks.byNumber[ks.last] == k && k != (kind{}) { // which a free number has too
		return ks.last, true
	}
	if n, known := ks.numbers[k]; known || len(ks.numbers) >= most {
		ks.last = n
		return n, known
	}
	n := 1 + slices.Index(ks.byNumber[1:], kind{})
	if n == 0 {
		n = len(ks.byNumber)
		ks.byNumber = append(ks.byNumber, kind{})
	}
	ks.byNumber[n], ks.numbers[k] = k, uint16(n)
	return uint16(n), true
}

// append appends a count (8), then each kind from number 1:
//
//	| type, after its length (1) | reading length (1) | 3 times: reading length (1), usual header (2) |
func (ks *kinds) append(dst []byte) []byte {
	dst = codec.AppendWords(dst, uint64(len(ks.byNumber)-1))
	for _, k := range ks.byNumber[1:] {
		dst = append(codec.AppendSmall(dst, []byte(k.deviceType)), k.readingLen)
		for _, f := range k.others {
			dst = append(dst, f.readingLen, f.usual[0], f.usual[1])
		}
	}
	return dst
}

func (ks *kinds) read(c *codec.Cursor) {
	for n := min(c.U64(), maxKinds-1); n > 0 && !c.Short; n-- {
		k := kind{deviceType: string(c.Small()), readingLen: c.U8()}
		for i := range k.others {
			k.others[i] = otherFormat{c.U8(), record.Usual(c.Take(2))}
		}
		if k != (kind{}) {
			ks.numbers[k] = uint16(len(ks.byNumber))
		}
		ks.byNumber = append(ks.byNumber, k)
	}
}

// AppendIntervals appends the interval of each kind from number 1, in seconds (8 each).
func (s *Store) AppendIntervals(head []byte) []byte {
	for _, k := range s.kinds.byNumber[1:] {
		head = codec.AppendWords(head, uint64(k.intervalS))
	}
	return head
}

// ReadIntervals reads what AppendIntervals wrote, after ReadKinds.
func (s *Store) ReadIntervals(c *codec.Cursor) {
	s.kinds.numbers = newKinds().numbers
	for n := 1; n < len(s.kinds.byNumber); n++ {
		k := &s.kinds.byNumber[n]
		if k.intervalS = uint32(min(c.U64(), api.MaxIntervalS)); *k != (kind{}) {
			s.kinds.numbers[*k] = uint16(n)
		}
	}
}

// IntervalMs returns how often a session's meter sends, or 0.
func (v *View) IntervalMs(m record.Session) int64 { return 1000 * int64(v.kindOf(m).intervalS) }

// LeastIntervalMs is at most the interval of any session that has one.
func (v *View) LeastIntervalMs() int64 {
	least := uint32(api.MaxIntervalS)
	for i := range v.kinds.byNumber {
		least = min(least, cmp.Or(v.kinds.byNumber[i].intervalS, least))
	}
	return 1000 * int64(least)
}

// kindOf returns a session's kind, which is valid until the next command.
func (v *View) kindOf(m record.Session) *kind {
	if n := int(m.Kind()); n < len(v.kinds.byNumber) {
		return &v.kinds.byNumber[n]
	}
	return &v.kinds.byNumber[0]
}

// Keeps says which of a live session's settings a put leaves as they are.
type Keeps struct{ Header, Type, Length, Interval bool }

// with returns the kind with m's settings, but for those that it keeps.
func (k kind) with(m *api.Meter, keep Keeps) kind {
	if !keep.Type {
		k.deviceType = m.GetType()[:min(len(m.GetType()), MaxTypeBytes)]
	}
	if !keep.Interval {
		k.intervalS = min(m.GetIntervalS(), api.MaxIntervalS)
	}
	if !keep.Length {
		k.readingLen = uint8(m.ReadingBytes)
	}
	if !keep.Header {
		clear(k.others[:])
		for i, f := range m.OtherFormats[:min(len(m.OtherFormats), MaxOtherFormats)] {
			k.others[i] = otherFormat{uint8(f.ReadingBytes), record.UsualOf(f.Confirmed, f.Adr, byte(f.Fport))}
		}
	}
	return k
}

// KindFor returns the number of the kind that a put gives a session, or false if there is no room for it.
// was is the session if it is live, and otherwise nil.
func (s *Store) KindFor(was record.Session, m *api.Meter, keep Keeps) (uint16, bool) {
	return Correction(nil).KindFor(s, was, m, keep)
}

// Correction reports whether a command may go past usualKinds, given whether the meter in hand is live. The nil one never may.
//
// A list with a type for each meter fills the table, and the right list needs a number before any wrong one is free.
// It is told by giving few kinds to many meters. Nor may meters that are added one by one use up the numbers that it needs.
type Correction func(live bool) bool

// CorrectionBy returns that of a command. It looks at the meters only once the table is full.
func CorrectionBy(meters []*api.Meter) Correction {
	const few = 16
	variety := sync.OnceValue(func() int {
		given := map[kind]bool{}
		for _, m := range meters {
			given[kind{}.with(m, Keeps{})] = true
		}
		return len(given)
	})
	return func(live bool) bool { return variety() <= few+len(meters)/few && (live || variety() < len(meters)) }
}

// KindFor is Store.KindFor within the command.
func (c Correction) KindFor(s *Store, was record.Session, m *api.Meter, keep Keeps) (uint16, bool) {
	var k kind
	if was != nil {
		k = *s.kindOf(was)
	}
	k, most := k.with(m, keep), usualKinds
	if len(s.kinds.numbers) >= usualKinds && c != nil && c(was != nil) {
		most = maxKinds
	}
	if n, ok := s.kinds.number(k, most); ok {
		return n, true
	}
	s.freeUnusedKinds()
	return s.kinds.number(k, most)
}

// freeUnusedKinds frees the numbers that no live session has. Ended ones lose their kinds.
func (s *Store) freeUnusedKinds() {
	used := map[uint16]bool{0: true}
	for r := range table.Row(s.rows.Rows()) {
		if m := s.At(r); m.Kind() != 0 && m.Is(record.Ended) {
			s.edit(r).SetKind(0)
		} else if m.Kind() != 0 {
			used[m.Kind()] = true
		}
	}
	for k, n := range s.kinds.numbers {
		if !used[n] {
			s.kinds.byNumber[n] = kind{}
			delete(s.kinds.numbers, k)
		}
	}
}

// LengthsInUse returns the reading lengths of the live sessions, in order, with 0 for the cluster's. It reads every row.
func LengthsInUse(s *Store) (lengths []uint32) {
	var used [maxKinds]bool
	for r := range table.Row(s.rows.Rows()) {
		if m := s.At(r); m.Live() && !used[m.Kind()%maxKinds] {
			used[m.Kind()%maxKinds] = true
			k := s.kindOf(m)
			lengths = append(lengths, uint32(k.readingLen))
			for _, f := range k.otherFormats() {
				lengths = append(lengths, uint32(f.readingLen))
			}
		}
	}
	slices.Sort(lengths)
	return slices.Compact(lengths)
}
