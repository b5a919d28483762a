package feed

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"iter"
	"math"

	"fernmoor.example/reweave/internal/base/scratch"
)

// A pack's filter tells Search which keys it lacks, in one small read. It is a Bloom
// filter in lines, of which a key's bits lie in one:
//
//	| crc (4) | bits (124) |
const (
	lineBytes = 128
	lineBits  = 8 * (lineBytes - 4)
)

// Keyed is a Packing whose packs have filters.
type Keyed interface {
	// Key returns a hash of what a record is looked for by. Its low four bits are a number n:
	// the key then takes 1.44 n bits of the filter, and is wrongly found in about one pack of 2^n.
	Key(record []byte) uint64
}

func strength(key uint64) int { return int(key & 15) }

func lineOf(key uint64, filterBytes uint32) int {
	return int(key>>32*uint64(filterBytes/lineBytes)>>32) * lineBytes
}

func bitsOf(key uint64) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for range strength(key) {
			key = key*0x9e3779b97f4a7c15 + 1
			if !yield(32 + uint32(key>>32*lineBits>>32)) {
				return
			}
		}
	}
}

// filterMaker takes a pack's keys while its records are in the cache anyway.
type filterMaker struct {
	keys   []uint64
	seen   [1 << 12]uint64 // a bit for each key, to count those that come again once
	set    int             // bits
	bits   []byte
	warmed byte
}

var filters scratch.Pool[filterMaker]

// newFilter returns an empty one, to be given back to filters.
func newFilter() *filterMaker {
	m := filters.Get()
	clear(m.seen[:])
	m.keys, m.set = m.keys[:0], 0
	return m
}

func (m *filterMaker) add(key uint64) {
	m.keys = append(m.keys, key)
	word, bit := &m.seen[key>>10%uint64(len(m.seen))], key>>4%64
	m.set += strength(key) & (int(*word>>bit&1) - 1)
	*word |= 1 << bit
}

// finish returns the filter, which is valid until the maker is given back.
func (m *filterMaker) finish() []byte {
	size := (1 + int(float64(m.set)/math.Ln2)/lineBits) * lineBytes
	filter := append(m.bits[:0], make([]byte, size)...)
	for _, key := range m.keys {
		line := (*[lineBytes]byte)(filter[lineOf(key, uint32(size)):])
		for bit := range bitsOf(key) {
			line[bit/8%lineBytes] |= 1 << (bit % 8)
		}
	}
	for at := 0; at < size; at += lineBytes {
		binary.LittleEndian.PutUint32(filter[at:], crc32.Checksum(filter[at+4:at+lineBytes], castagnoli))
	}
	m.bits = filter
	return filter
}

// mayHave reports false only if the filter at a place in a file is sound, and lacks the key.
func mayHave(file io.ReaderAt, at int64, filterBytes uint32, key uint64) bool {
	if filterBytes < lineBytes {
		return true
	}
	line := make([]byte, lineBytes)
	_, err := file.ReadAt(line, at+int64(lineOf(key, filterBytes)))
	if err != nil || binary.LittleEndian.Uint32(line) != crc32.Checksum(line[4:], castagnoli) {
		return true
	}
	for bit := range bitsOf(key) {
		if line[bit/8]>>(bit%8)&1 == 0 {
			return false
		}
	}
	return true
}
