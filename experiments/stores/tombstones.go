package main

import (
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"fernmoor.example/reweave/internal/store/archive"
	"fernmoor.example/reweave/internal/store/vfs"
)

// Every meter has rejoined seven times, at addresses of which the shard has 700,000. Then imports ask about some.
const batches, inBatch, addresses, tombstoneCalls = 120, 1 << 15, 1 << 25 / 48, 20

func eachBatch(add func([]archive.Record)) int {
	random := rand.NewChaCha8([32]byte{})
	for range batches {
		batch := make([]archive.Record, inBatch)
		for i := range batch {
			batch[i] = make(archive.Record, archive.RecordBytes)
			_, _ = random.Read(batch[i][:])
			binary.LittleEndian.PutUint32(batch[i][:], uint32(addrOf(int(random.Uint64()%addresses))))
			clear(batch[i][12:14]) // counters are small
		}
		add(batch)
	}
	return batches * inBatch
}

func askedKeys(call int) (keys []uint32) {
	for _, addr := range askedAddrs(call) {
		keys = append(keys, uint32(addr))
	}
	return slices.Clip(keys)
}

type ownTombstones struct{ *archive.Archive }

func newOwnTombstones(dir string) store { return ownTombstones{archive.New(vfs.System, dir)} }

func (s ownTombstones) fill() int {
	return eachBatch(func(batch []archive.Record) {
		s.Add(batch)
		image := s.Capture()
		check(image.Save(io.Discard))
		check(image.Saved())
	})
}

func (s ownTombstones) ask() int {
	for call := range tombstoneCalls {
		check(s.Find(batches, askedKeys(call), func(archive.Record) { found++ }))
	}
	return tombstoneCalls * inCall
}

type pebbleTombstones struct{ db }

func (s pebbleTombstones) fill() int {
	return eachBatch(func(records []archive.Record) {
		batch := s.NewBatch()
		for _, r := range records {
			slices.Reverse(r[:4])
			check(batch.Set(r[:10], r[10:], nil))
		}
		check(batch.Commit(pebble.NoSync))
		check(s.Flush())
	})
}

func (s pebbleTombstones) ask() int {
	for call := range tombstoneCalls {
		it := must(s.NewIter(nil))
		for _, key := range askedKeys(call) {
			visit(it, binary.BigEndian.AppendUint32(nil, key), func([]byte) { found++ })
		}
		check(it.Close())
	}
	return tombstoneCalls * inCall
}
