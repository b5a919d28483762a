package main

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"
)

// Two hours of readings are indexed by meter, and then some meters' offsets are listed. The feeds'
// filters, which this would replace, are part of a pack, so BenchmarkMeterHistory measures those.
const indexed, askedMeters = 2 * 3600 * 30_000 / 48, 10_000

// pebbleIndex has the least that would do: one key for each reading, and none for verdicts.
type pebbleIndex struct{ db }

func (s pebbleIndex) fill() int {
	random := rand.New(rand.NewPCG(1, 2))
	var key []byte
	for offset := uint64(0); offset < indexed; {
		batch := s.NewBatch()
		for range inEntry {
			key = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key[:0], random.Uint64N(meters)), offset)
			check(batch.Set(key, nil, nil))
			offset++
		}
		check(batch.Commit(pebble.NoSync))
		check(batch.Close())
	}
	check(s.Flush())
	return indexed
}

func (s pebbleIndex) ask() int {
	for i := range uint64(askedMeters) {
		it := must(s.NewIter(nil))
		visit(it, binary.BigEndian.AppendUint64(nil, i*7919%meters), func([]byte) { found++ })
		check(it.Close())
	}
	return askedMeters
}
