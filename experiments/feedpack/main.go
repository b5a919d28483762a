// Command feedpack compares ways to compress a feed, in pieces of several sizes.
// Name consecutive segment files of one feed, which must not be packed, as its arguments.
package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"fernmoor.example/reweave/internal/derived/pack"
)

const blockBytes = 32 << 10

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func recordsOf(blocks []byte) (records [][]byte) {
	for block := range slices.Chunk(blocks, blockBytes) {
		rest := block[16:]
		for range binary.LittleEndian.Uint16(block[6:]) {
			end := 2 + int(binary.LittleEndian.Uint16(rest))
			records, rest = append(records, rest[2:end]), rest[end:]
		}
	}
	return records
}

type piece struct {
	blocks, packed []byte
	records        [][]byte
}

// best returns the shortest time of several passes.
func best(pieces []piece, do func(*piece)) time.Duration {
	shortest := time.Hour
	for range 7 {
		began := time.Now()
		for i := range pieces {
			do(&pieces[i])
		}
		shortest = min(shortest, time.Since(began))
	}
	return shortest
}

func main() {
	var data []byte
	for _, path := range os.Args[1:] {
		segment, err := os.ReadFile(path)
		check(err)
		data = append(data, segment...)
	}
	packing := pack.VerdictPacking
	if strings.Contains(os.Args[1], "readings") {
		packing = pack.ReadingPacking
	}
	zipper, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	check(err)
	unzipper, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	check(err)
	count, out := float64(len(recordsOf(data))), make([]byte, 0, 8<<20)
	fmt.Printf("%.0f records of %.1f bytes\n", count, float64(len(data))/count)
	for _, codec := range []struct {
		name         string
		pack, unpack func(*piece)
	}{
		{
			"s2", func(p *piece) { p.packed = s2.Encode(p.packed[:cap(p.packed)], p.blocks) },
			func(p *piece) { _, err := s2.Decode(out, p.packed); check(err) },
		}, {
			"zstd fastest", func(p *piece) { p.packed = zipper.EncodeAll(p.blocks, p.packed[:0]) },
			func(p *piece) { _, err := unzipper.DecodeAll(p.packed, out); check(err) },
		}, {
			"columns", func(p *piece) { p.packed, _ = packing.Pack(p.packed[:0], slices.Values(p.records)) },
			func(p *piece) {
				left := p.records
				check(packing.Unpack(p.packed, len(left), func(record []byte) {
					if !bytes.Equal(record, left[0]) {
						log.Fatalf("%x came back as %x", left[0], record)
					}
					left = left[1:]
				}))
			},
		},
	} {
		for _, blocks := range []int{1, 32, 64, 128} {
			var pieces []piece
			for some := range slices.Chunk(data, blocks*blockBytes) {
				pieces = append(pieces, piece{blocks: some, records: recordsOf(some)})
			}
			packing, unpacking, size := best(pieces, codec.pack), best(pieces, codec.unpack), 0
			for _, p := range pieces {
				size += len(p.packed)
			}
			fmt.Printf("%-12s %4d KB: %5.1f bytes a record, %4.0f ns to pack, %4.0f ns to unpack\n",
				codec.name, blocks*blockBytes>>10, float64(size)/count, float64(packing)/count, float64(unpacking)/count)
		}
	}
}
