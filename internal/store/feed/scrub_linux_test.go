package feed

import (
	"bytes"
	"iter"
	"syscall"
	"testing"
	"time"
)

// halves packs to the share of their size that real readings do, and cannot unpack.
type halves struct{ eighths }

func (halves) Pack(dst []byte, records iter.Seq[[]byte]) ([]byte, bool) {
	for record := range records {
		dst = append(dst, record[:len(record)/2]...)
	}
	return dst, true
}

// BenchmarkScrub reads each segment once, so from the disk. Try -benchtime 100x.
func BenchmarkScrub(b *testing.B) {
	cpu := func() time.Duration {
		var used syscall.Rusage
		must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &used))
		return time.Duration(used.Utime.Nano() + used.Stime.Nano())
	}
	for name, packing := range map[string]Packing{"plain": nil, "packed": halves{}} {
		b.Run(name, func(b *testing.B) {
			f := New(b.TempDir(), Options{Packing: packing})
			defer f.Close()
			for record := bytes.Repeat([]byte{1}, 128); f.Have() < uint64(b.N)*segmentBlocks; {
				f.Append(record)
			}
			checkpoint(b, f)
			b.ResetTimer()
			before := cpu()
			for range b.N {
				f.Scrub(time.Now().Add(time.Hour))
			}
			b.ReportMetric(float64(cpu()-before)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(f.Bytes())/float64(b.N), "read-B/op")
			if f.Damaged() || f.scrubbed != uint64(b.N)*segmentBlocks {
				b.Fatalf("the scrub came to block %d", f.scrubbed)
			}
		})
	}
}
