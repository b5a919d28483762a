// Command feedpack measures what compressing feed segments would save and cost,
// in pieces of one block and of one write. Name segment files as its arguments.
package main

import (
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

func main() {
	var data []byte
	for _, path := range os.Args[1:] {
		segment, err := os.ReadFile(path)
		if err != nil {
			log.Fatal(err)
		}
		data = append(data, segment...)
	}
	z, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		log.Fatal(err)
	}
	for _, codec := range []struct {
		name   string
		encode func(dst, src []byte) []byte
	}{
		{"s2", s2.Encode},
		{"s2 better", s2.EncodeBetter},
		{"zstd fastest", func(dst, src []byte) []byte { return z.EncodeAll(src, dst[:0]) }},
	} {
		for _, piece := range []int{32 << 10, 1 << 20} {
			buf, packed, best := make([]byte, 2*piece), 0, time.Hour
			for range 5 {
				began := time.Now()
				packed = 0
				for some := range slices.Chunk(data, piece) {
					packed += len(codec.encode(buf, some))
				}
				best = min(best, time.Since(began))
			}
			fmt.Printf("%-12s %4d KB: %2d%% of the size, %.2f ns a byte\n", codec.name, piece>>10, 100*packed/len(data), float64(best)/float64(len(data)))
		}
	}
}
