package verify

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// Seen remembers about the last 30,000 things that it was shown, in 256 KB. It
// may forget one sooner, but nobody can make it take one thing for another.
// The zero value is empty.
type Seen struct{ buckets *[seenBuckets][8]uint64 } // each newest first

const seenBuckets = 1 << 12

func fingerprint(data []byte, a, b uint64) uint64 {
	buf := make([]byte, 0, 320)
	buf = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buf, a), b)
	sum := sha256.Sum256(append(buf, data...))
	return binary.LittleEndian.Uint64(sum[:])
}

// Has reports whether these bytes and numbers were added lately.
func (s *Seen) Has(data []byte, a, b uint64) bool {
	if s.buckets == nil {
		return false
	}
	key := fingerprint(data, a, b)
	return slices.Contains(s.buckets[key%seenBuckets][:], key)
}

// Add remembers some bytes and two numbers, and reports whether they are new.
func (s *Seen) Add(data []byte, a, b uint64) bool {
	if s.buckets == nil {
		s.buckets = new([seenBuckets][8]uint64)
	}
	key := fingerprint(data, a, b)
	bucket := s.buckets[key%seenBuckets][:]
	if slices.Contains(bucket, key) {
		return false
	}
	copy(bucket[1:], bucket)
	bucket[0] = key
	return true
}
