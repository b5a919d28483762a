package feed

import (
	"encoding/binary"
	"iter"
)

// Unpadded is the Packing of a feed that is read at random. It compresses nothing, and is used only for
// the quarters that EndSegment has filled up, so that their empty blocks take no room.
//
//	record: | length (2) | bytes |
type Unpadded struct{}

// Pack implements Packing.
func (Unpadded) Pack(dst []byte, records iter.Seq[[]byte]) ([]byte, bool) {
	for record := range records {
		dst = block(dst).add(record)
	}
	return dst, true
}

// Unpack implements Packing.
func (Unpadded) Unpack(data []byte, count int, yield func(record []byte)) error {
	for range count {
		if len(data) < 2 {
			return ErrCorrupt
		}
		end := 2 + int(binary.LittleEndian.Uint16(data))
		if end > len(data) {
			return ErrCorrupt
		}
		yield(data[2:end])
		data = data[end:]
	}
	return nil
}

// worthPacking takes a quarter's last block. If it holds, it does for the rest of that segment.
func (d files) worthPacking(last block) bool {
	_, onlyPadded := d.packing.(Unpadded)
	return !onlyPadded || last.count() == 0
}
