package main

import (
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/store/feed"
)

// An hour of frames is kept for every meter. Then a few calls of an import ask for theirs.
const keptFrames, keptCalls, inEntry = 4 * meters, 5, 100

func addrOf(meter int) frame.DevAddr { return frame.DevAddr(codec.Mix(uint64(meter))) }

// eachKept makes reports of 96 bytes, of which a frame and half the header do not compress.
func eachKept(add func(i int, addr frame.DevAddr, report []byte)) int {
	random, report := rand.NewChaCha8([32]byte{}), make([]byte, 96)
	for i := range keptFrames {
		_, _ = random.Read(report[33:])
		_, _ = random.Read(report[5:17])
		binary.LittleEndian.PutUint16(report[25:], uint16(i%1800))
		add(i, addrOf(i%meters), report)
	}
	return keptFrames
}

func askedAddrs(call int) (addrs []frame.DevAddr) {
	for i := range inCall {
		addrs = append(addrs, addrOf(int(codec.Mix(uint64(call*inCall+i))%meters)))
	}
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

type ownKept struct {
	*kept.Store
	feed *feed.Feed
}

func newOwnKept(dir string) store {
	s := ownKept{kept.New(), feed.New(dir, feed.Options{})}
	s.Feed = s.feed
	return s
}

func (s ownKept) fill() int {
	defer func() { check(s.feed.Capture().Save(io.Discard)) }()
	defer s.feed.Publish()
	return eachKept(func(i int, addr frame.DevAddr, report []byte) {
		if s.Add(addr, report, 0); i%inEntry == 0 {
			s.feed.Publish()
		}
	})
}

// ask does as a leader does: it reads every address once, and then searches those for each call.
func (s ownKept) ask() int {
	reader := s.feed.NewReader()
	var index []frame.DevAddr
	for len(index) < keptFrames {
		for _, stored := range must(reader.Read(uint64(len(index)))).All() {
			addr, _ := kept.Parse(stored)
			index = append(index, addr)
		}
	}
	for call := range keptCalls {
		wanted, sieve := map[frame.DevAddr]bool{}, make([]bool, 16*inCall)
		for _, addr := range askedAddrs(call) {
			wanted[addr], sieve[codec.Spread(uint64(addr), len(sieve))] = true, true
		}
		var offsets []uint64
		for offset, addr := range index {
			if sieve[codec.Spread(uint64(addr), len(sieve))] && wanted[addr] {
				offsets = append(offsets, uint64(offset))
			}
		}
		for len(offsets) > 0 {
			for offset := range must(reader.Read(offsets[0])).All() {
				if len(offsets) > 0 && offset == offsets[0] {
					offsets, found = offsets[1:], found+1
				}
			}
		}
	}
	return found
}

// pebbleKept has the keys | address | offset |. It leaves out the second order, by time, that expiry would need.
type pebbleKept struct{ db }

func (s pebbleKept) fill() int {
	batch := s.NewBatch()
	defer func() { check(batch.Commit(pebble.NoSync)); check(s.Flush()) }()
	return eachKept(func(i int, addr frame.DevAddr, report []byte) {
		check(batch.Set(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(make([]byte, 0, 12), uint32(addr)), uint64(i)), report, nil))
		if i%inEntry == 0 {
			check(batch.Commit(pebble.NoSync))
			batch.Reset()
		}
	})
}

func (s pebbleKept) ask() int {
	for call := range keptCalls {
		it := must(s.NewIter(nil))
		for _, addr := range askedAddrs(call) {
			visit(it, binary.BigEndian.AppendUint32(nil, uint32(addr)), func([]byte) { found += len(it.Value()) / 96 })
		}
		check(it.Close())
	}
	return found
}
