package stats

import (
	"encoding/binary"
	"math/bits"

	"fernmoor.example/reweave/internal/shard/record"
)

// ledgerCode is a ledger's short form, in memory and in images. Its first byte has a bit for each field that follows:
//
//	| bits (1) | horizon | met | first | early | top | the rescued bits, or else the place of each plus one (1) |
//
// The numbers are signed varints. first and top count from the horizon.
type ledgerCode struct{}

const (
	hasHorizon = 1 << iota
	hasMet
	hasFirst
	hasEarly
	hasTop
	hasRescuedBits
	isUntimed // which stands for met
)

func (ledgerCode) Shorten(dst, row []byte) []byte {
	l, at := ledger(row), len(dst)
	dst = append(dst, 0)
	add := func(field byte, value, from uint32) {
		if value != 0 {
			dst = binary.AppendVarint(dst, int64(int32(value-from)))
			dst[at] |= field
		}
	}
	if add(hasHorizon, l.horizon(), 0); l.met() == untimed {
		dst[at] |= isUntimed
	} else {
		add(hasMet, l.met(), 0)
	}
	add(hasFirst, l.first(), l.horizon())
	add(hasEarly, uint32(l.early()), 0)
	add(hasTop, l.top(), l.horizon())
	rescued := [2]uint64{le.Uint64(l[rescuedBitsAt:]), le.Uint64(l[rescuedBitsAt+8:])}
	if bits.OnesCount64(rescued[0])+bits.OnesCount64(rescued[1]) > record.WindowBits/8 {
		dst[at] |= hasRescuedBits
		return append(dst, l[rescuedBitsAt:horizonAt]...)
	}
	for half, word := range rescued {
		for ; word != 0; word &= word - 1 {
			dst = append(dst, byte(1+64*half+bits.TrailingZeros64(word)))
		}
	}
	return dst
}

func (ledgerCode) Expand(row, short []byte) {
	if len(short) == 0 {
		return
	}
	l, fields, rest := ledger(row), short[0], short[1:]
	next := func(field byte, from uint32) uint32 {
		if fields&field == 0 {
			return 0
		}
		value, size := binary.Varint(rest)
		rest = rest[max(size, 0):]
		return from + uint32(value)
	}
	horizon := next(hasHorizon, 0)
	le.PutUint32(l[horizonAt:], horizon)
	if le.PutUint32(l[metAt:], next(hasMet, 0)); fields&isUntimed != 0 {
		le.PutUint32(l[metAt:], untimed)
	}
	l.setFirst(next(hasFirst, horizon))
	l.setEarly(uint16(next(hasEarly, 0)))
	l.setTop(next(hasTop, horizon))
	if fields&hasRescuedBits != 0 {
		copy(l[rescuedBitsAt:horizonAt], rest)
		return
	}
	for i := 0; i < len(rest) && rest[i] != 0; i++ {
		in, mask := l.bit(uint32(rest[i] - 1))
		*in |= mask
	}
}
