package feed

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"testing"
)

// lines unpacks any bytes.
type lines struct{ eighths }

func (lines) Unpack(data []byte, _ int, yield func([]byte)) error {
	for line := range bytes.Lines(data) {
		yield(bytes.Repeat(line, 100))
	}
	return nil
}

// FuzzPack gives a pack right checksums, whatever else it says.
func FuzzPack(f *testing.F) {
	f.Add(uint16(2), uint64(0), uint64(0), uint64(9), uint32(lineBytes), bytes.Repeat([]byte("a record\n"), 50))
	d := New(f.TempDir(), Options{SegmentBlocks: smallSegment, Packing: lines{}}).files
	f.Fuzz(func(t *testing.T, blocks uint16, number, first, end uint64, filterSize uint32, body []byte) {
		head, err := binary.Append(nil, binary.LittleEndian, packHeader{
			Version: packVersion, Blocks: blocks, Number: number, First: first, End: end,
			Size: uint32(len(body)), BodyCRC: crc32.Checksum(body, castagnoli), FilterSize: filterSize,
		})
		must(t, err)
		binary.LittleEndian.PutUint32(head, crc32.Checksum(head[4:], castagnoli))
		must(t, os.WriteFile(d.packsPath(0), append(head, body...), 0o600))
		d.lacking(0, []uint64{wordKey(first)})
		if d.unpack(0, new(window)) == nil {
			t.Fatal("blocks came back that do not match their checksums")
		}
	})
}
