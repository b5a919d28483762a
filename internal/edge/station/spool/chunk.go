package spool

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
)

// A segment is a series of chunks. Each is read without the others, and holds whole records followed by zeros:
//
//	+------------------+--------------------+------------------------+-------+-------+
//	| numbers, as bits | 0 to 7 more bits   | the radio's other      | frame | check |
//	| (see details.go) | of the check       | bytes, if they are new |       | 2     |
//	+------------------+--------------------+------------------------+-------+-------+
//
// The check is the low end of a CRC-32C of the record, with those bits as zeros.
//
// A record depends on no other, so damage costs only the records that it touches. Its numbers are told by how they
// differ from the chunk's anchor, which is made from its first record. Copies of that lie among the records:
//
//	+------+--------+------------------+-------------------------+---------+
//	| 0xa7 | length | anchored numbers | the radio's other bytes | CRC-32C |
//	| 1    | 2      | varints          |                         | 4       |
//	+------+--------+------------------+-------------------------+---------+
const (
	pageBytes  = 4 << 10 // as flash and file systems lose them, and what even a tiny file takes of a disk
	checkBytes = 2

	anchorMark, anchorHead, anchorTail = 0xa7, 3, 4
	// longestField bounds a record's frame and its radio details.
	longestField = 4 << 10
)

// anchorsAt has a copy of the anchor go before the first record that begins at or after each of these offsets.
// So one outlives a damaged byte, a lost sector or a lost page, if any later record does.
var anchorsAt = [...]int{0, 1, 512, pageBytes, 4 * pageBytes}

var errTooLong = errors.New("a report is too long for the spool")

// anchor is what a chunk's records are told against.
type anchor struct {
	details
	other  []byte
	stored []byte
}

func anchorOf(first record) *anchor {
	d, other := new(anchor).detailsOf(first)
	b := []byte{anchorMark, 0, 0}
	for _, n := range anchored {
		b = binary.AppendVarint(b, d[n])
	}
	b = append(b, other...)
	binary.LittleEndian.PutUint16(b[1:], uint16(len(b)))
	return parseAnchor(binary.LittleEndian.AppendUint32(b, crc32.Checksum(b, castagnoli)))
}

// parseAnchor gives nil unless b starts with an intact one.
func parseAnchor(b []byte) *anchor {
	if len(b) < anchorHead || b[0] != anchorMark {
		return nil
	}
	end := int(binary.LittleEndian.Uint16(b[1:]))
	if end < anchorHead || end+anchorTail > len(b) || binary.LittleEndian.Uint32(b[end:]) != crc32.Checksum(b[:end], castagnoli) {
		return nil
	}
	a := &anchor{other: b[anchorHead:end], stored: b[:end+anchorTail]}
	for _, n := range anchored {
		var size int
		if a.details[n], size = binary.Varint(a.other); size <= 0 {
			return nil
		}
		a.other = a.other[size:]
	}
	return a
}

// chunkWriter encodes one segment. A copy of it can try a record without changing it.
type chunkWriter struct {
	anchor  *anchor // nil before a chunk's first record
	anchors int     // so many of anchorsAt are passed
	inChunk int     // bytes
}

// append adds a record's bytes to b, after the zeros that end the chunk if it needs a new one.
func (w *chunkWriter) append(b []byte, r record) ([]byte, error) {
	if len(r.report.Frame) > longestField || len(r.report.Radio) >= longestField {
		return nil, errTooLong
	}
	start := len(b)
	if w.anchor == nil {
		w.anchor = anchorOf(r)
	}
	passed := w.anchors
	for w.anchors < len(anchorsAt) && anchorsAt[w.anchors] <= w.inChunk {
		w.anchors++
	}
	if w.anchors > passed {
		b = append(b, w.anchor.stored...)
	}
	if b = w.anchor.encode(b, r); w.inChunk+len(b)-start > chunkBytes {
		b = append(b[:start], make([]byte, chunkBytes-w.inChunk)...)
		*w = chunkWriter{}
		return w.append(b, r)
	}
	w.inChunk += len(b) - start
	return b, nil
}

func (a *anchor) encode(b []byte, r record) []byte {
	d, other := a.detailsOf(r)
	start := len(b)
	if d.hasRadio() && !bytes.Equal(other, a.other) {
		d[newOther] = int64(1 + len(other))
	}
	bits := golomb{bytes: b, at: 8 * len(b), writing: true}
	a.code(&bits, &d)
	if b = bits.bytes; d[newOther] > 0 {
		b = append(b, other...)
	}
	b = append(b, r.report.Frame...)
	check := crc32.Checksum(b[start:], castagnoli)
	b[(bits.at-1)/8] |= byte(check>>16) & bits.spare()
	return binary.LittleEndian.AppendUint16(b, uint16(check))
}

// decode gives size 0 unless b starts with an intact record. It leaves b as it was, but writes to it meanwhile.
func (a *anchor) decode(b []byte) (r record, size int) {
	var d details
	bits := golomb{bytes: b}
	a.code(&bits, &d)
	if bits.broken || uint64(d[frameBytes]) > longestField || uint64(d[newOther]) > longestField {
		return record{}, 0
	}
	otherAt := (bits.at + 7) / 8
	frameAt := otherAt + max(int(d[newOther])-1, 0)
	checkAt := frameAt + int(d[frameBytes])
	if size = checkAt + checkBytes; size > len(b) {
		return record{}, 0
	}
	more := b[otherAt-1] & bits.spare()
	b[otherAt-1] ^= more
	check := crc32.Checksum(b[:checkAt], castagnoli)
	b[otherAt-1] ^= more
	if binary.LittleEndian.Uint16(b[checkAt:]) != uint16(check) || more != byte(check>>16)&bits.spare() {
		return record{}, 0
	}
	var other []byte
	if d[newOther] > 0 {
		other = b[otherAt:frameAt]
	} else if d.hasRadio() {
		other = a.other
	}
	return d.record(other, b[frameAt:checkAt]), size
}

// scanChunks returns the intact records of some chunks, and how many bytes are torn or damaged.
func scanChunks(b []byte) (records []record, damaged int) {
	for ; len(b) > 0; b = b[min(len(b), chunkBytes):] {
		more, bad := scanChunk(b[:min(len(b), chunkBytes)])
		records, damaged = append(records, more...), damaged+bad
	}
	return records, damaged
}

// scanChunk searches on byte by byte after damage, and each step is a small chance that junk passes the check. So a record
// that it finds there must have a frame and an id that its segment could have, and must hide no sound one.
func scanChunk(b []byte) (records []record, damaged int) {
	var a *anchor
	for at := 0; a == nil; at++ {
		if at == len(b) {
			return nil, len(b)
		}
		a = parseAnchor(b[at:])
	}
	end := len(b)
	if end == chunkBytes {
		end = len(bytes.TrimRight(b, "\x00"))
	}
	if len(b)-end >= pageBytes { // more than any report that an agent stores would have left
		damaged = len(b) - end
	}
	for at, searching := 0, false; at < end; {
		r, size := a.next(b[at:])
		searching = size == 0 || searching && r.report != nil &&
			(r.report.Id-uint64(a.details[reportID]) >= idSpan || len(r.report.Frame) == 0 || a.hides(b[at:], size))
		if searching {
			size, damaged = 1, damaged+1
		} else if r.report != nil {
			records = append(records, r)
		}
		at += size
	}
	return records, damaged
}

// next is decode, but gives a size and no report for a copy of the anchor.
func (a *anchor) next(b []byte) (r record, size int) {
	if bytes.HasPrefix(b, a.stored) {
		return record{}, len(a.stored)
	}
	return a.decode(b)
}

// hides reports whether something intact begins within the first so many bytes of b, and is followed by more or by the end.
func (a *anchor) hides(b []byte, size int) bool {
	for at := 1; at < size; at++ {
		if _, first := a.next(b[at:]); first > 0 {
			if _, second := a.next(b[at+first:]); second > 0 || len(bytes.TrimLeft(b[at+first:], "\x00")) == 0 {
				return true
			}
		}
	}
	return false
}
