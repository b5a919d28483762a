package shard

import (
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/api"
)

const (
	// MaxTypeBytes is the length of the longest device type.
	MaxTypeBytes = 64
	// MaxOtherFormats is how many formats a meter may have beside its usual one.
	MaxOtherFormats = 3

	maxKinds = 4096
)

var errTooManyKinds = failure(codes.ResourceExhausted,
	fmt.Sprintf("meters may have at most %d combinations of type, reading length and other formats", maxKinds))

// kind is the settings that whole fleets have in common. A session's row has only its number.
type kind struct {
	deviceType string
	readingLen uint8 // 0 stands for the cluster's
	others     [MaxOtherFormats]otherFormat
}

// otherFormat is a further uplink that a meter sends in its profile. The zero one is none.
type otherFormat struct {
	readingLen uint8
	usual      usual
}

// otherFormats returns the formats beside the usual one.
func (k *kind) otherFormats() []otherFormat {
	if end := slices.Index(k.others[:], otherFormat{}); end >= 0 {
		return k.others[:end]
	}
	return k.others[:]
}

func (k *kind) describe(info *api.SessionInfo) {
	info.Type, info.ReadingBytes = k.deviceType, uint32(k.readingLen)
	for _, f := range k.otherFormats() {
		info.OtherFormats = append(info.OtherFormats, &api.UplinkFormat{
			ReadingBytes: uint32(f.readingLen), Fport: uint32(f.usual[1]), Confirmed: f.usual[0]&usualConfirmed != 0, Adr: f.usual[0]&usualADR != 0,
		})
	}
}

// kinds numbers the kinds in use. Number 0 is the zero kind, and any other zero kind is a free number.
type kinds struct {
	byNumber []kind
	numbers  map[kind]uint16
}

func newKinds() kinds { return kinds{[]kind{{}}, map[kind]uint16{{}: 0}} }

// number returns a kind's number, or false if it has none and none is free.
func (ks *kinds) number(k kind) (uint16, bool) {
	if n, known := ks.numbers[k]; known {
		return n, true
	}
	n := 1 + slices.Index(ks.byNumber[1:], kind{})
	if n == 0 {
		n = len(ks.byNumber)
		if n == maxKinds {
			return 0, false
		}
		ks.byNumber = append(ks.byNumber, kind{})
	}
	ks.byNumber[n], ks.numbers[k] = k, uint16(n)
	return uint16(n), true
}

// append appends a count (8), then each kind from number 1:
//
//	| type, after its length (1) | reading length (1) | 3 times: reading length (1), usual header (2) |
func (ks *kinds) append(dst []byte) []byte {
	dst = appendWords(dst, uint64(len(ks.byNumber)-1))
	for _, k := range ks.byNumber[1:] {
		dst = append(appendSmall(dst, []byte(k.deviceType)), k.readingLen)
		for _, f := range k.others {
			dst = append(dst, f.readingLen, f.usual[0], f.usual[1])
		}
	}
	return dst
}

func (ks *kinds) read(c *cursor) {
	for n := min(c.u64(), maxKinds-1); n > 0 && !c.short; n-- {
		k := kind{deviceType: string(c.small()), readingLen: c.u8()}
		for i := range k.others {
			k.others[i] = otherFormat{c.u8(), usual(c.take(2))}
		}
		if k != (kind{}) {
			ks.numbers[k] = uint16(len(ks.byNumber))
		}
		ks.byNumber = append(ks.byNumber, k)
	}
}

// kindOf returns a session's kind, which is valid until the next command.
func (s *State) kindOf(m session) *kind {
	if n := int(m.kind()); n < len(s.kinds.byNumber) {
		return &s.kinds.byNumber[n]
	}
	return &s.kinds.byNumber[0]
}

// with returns the kind with m's settings, but for those that it keeps.
func (k kind) with(m *api.Meter, keep keeps) kind {
	if !keep.deviceType {
		k.deviceType = m.GetType()[:min(len(m.GetType()), MaxTypeBytes)]
	}
	if !keep.length {
		k.readingLen = uint8(m.ReadingBytes)
	}
	if !keep.header {
		clear(k.others[:])
		for i, f := range m.OtherFormats[:min(len(m.OtherFormats), MaxOtherFormats)] {
			k.others[i] = otherFormat{uint8(f.ReadingBytes), usual{headerFlags(f.Confirmed, f.Adr), byte(f.Fport)}}
		}
	}
	return k
}

// numberKind returns a kind's number, or false if there is no room for it. The first level has only number 0.
func (s *State) numberKind(k kind) (uint16, bool) {
	if !s.modern() {
		return 0, true
	}
	if n, ok := s.kinds.number(k); ok {
		return n, true
	}
	s.freeUnusedKinds()
	return s.kinds.number(k)
}

// freeUnusedKinds frees the numbers that no live session has. Ended ones lose their kinds.
func (s *State) freeUnusedKinds() {
	used := map[uint16]bool{0: true}
	for r := range row(s.sessions.rows) {
		if m := session(s.sessions.at(r)); m.kind() != 0 && m.is(flagEnded) {
			le.PutUint16(s.sessions.edit(r)[kindAt:], 0)
		} else if m.kind() != 0 {
			used[m.kind()] = true
		}
	}
	for k, n := range s.kinds.numbers {
		if !used[n] {
			s.kinds.byNumber[n] = kind{}
			delete(s.kinds.numbers, k)
		}
	}
}
