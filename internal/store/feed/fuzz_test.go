package feed

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"testing"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/vfs/fake"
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

// FuzzReceive reads all of any snapshot that a feed has taken.
func FuzzReceive(f *testing.F) {
	sender := New(f.TempDir(), Options{SegmentBlocks: smallSegment})
	defer sender.Close()
	for _, records := range []int{2, 8} {
		var sent bytes.Buffer
		fill(sender, records)
		must(f, sender.Capture().Send(&sent, 0))
		f.Add(sent.Bytes())
	}
	f.Fuzz(func(t *testing.T, sent []byte) {
		receiver := packedOn(fake.New(1), loop.System)
		defer receiver.Close()
		install, err := receiver.Receive(bytes.NewReader(sent))
		if err != nil {
			return
		}
		install()
		oldest, err := receiver.Oldest()
		for reader := receiver.NewReader(); err == nil && oldest < receiver.End(); {
			var run Run
			run, err = reader.Read(oldest)
			if err == nil && (run.First != oldest || run.End <= oldest) {
				t.Fatalf("asked for %d, got %d to %d", oldest, run.First, run.End)
			}
			oldest = run.End
		}
	})
}
