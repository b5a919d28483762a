package kept

import (
	"bytes"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/table"
)

var parentRange = codec.Range{Part: 0, Of: 1}

// awaitingSides returns a store with some holes among its frames, which has been asked to split.
func awaitingSides() (s *Store, addrs []frame.DevAddr) {
	s = New()
	s.Feed, s.StretchFrames = new(memoryFeed), 50
	for id := range uint64(200) {
		addrs = append(addrs, frame.DevAddr(id))
		s.Add(addrs[id], reportOf(id), 0)
		if id < 70 || id%7 == 0 {
			s.Erase(id)
		}
	}
	s.PrepareSplit(parentRange)
	return s, addrs
}

// splitWhole splits a store, and requires each frame that waited to wait in just one child.
func splitWhole(t *testing.T, s *Store) {
	waited := make([]int, s.End())
	for offset := range s.End() {
		if s.Waits(offset) {
			waited[offset] = 1
		}
	}
	lower, upper := New(), New()
	s.Split(table.Division{}, 0, bytes.Clone, lower, upper)
	for _, each := range []*Store{s, lower, upper} {
		if err := each.Check(); err != nil {
			t.Fatal(err)
		}
		for offset := range waited {
			if each.Waits(uint64(offset)) {
				waited[offset]--
			}
		}
	}
	for offset, left := range waited {
		if left != 0 {
			t.Fatalf("the split has changed the number of stores in which frame %d waits by %d", offset, -left)
		}
	}
}

// FuzzSides gives a store the sides of an entry, whose checkpoint must then read back.
func FuzzSides(f *testing.F) {
	_, addrs := awaitingSides()
	f.Add(uint64(0), AppendSides(nil, parentRange, addrs))
	f.Add(uint64(100), AppendSides(nil, parentRange, addrs[100:109]))
	f.Fuzz(func(t *testing.T, from uint64, sides []byte) {
		s, _ := awaitingSides()
		_ = s.Sorted(from, sides) // whether or not they are refused
		loaded, _ := awaitingSides()
		head := codec.Cursor{Data: s.AppendSorting(nil)}
		if loaded.ReadSorting(&head); head.Short || !bytes.Equal(loaded.AppendSorting(nil), s.AppendSorting(nil)) {
			t.Fatal("the sides do not read back")
		}
		splitWhole(t, s)
	})
}

// FuzzSorting gives a store the sides of a checkpoint.
func FuzzSorting(f *testing.F) {
	s, addrs := awaitingSides()
	if err := s.Sorted(0, AppendSides(nil, parentRange, addrs)); err != nil {
		f.Fatal(err)
	}
	f.Add(s.AppendSorting(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		s, _ := awaitingSides()
		head := codec.Cursor{Data: data}
		if s.ReadSorting(&head); !head.Short {
			s.Add(1, reportOf(1), 0)
			splitWhole(t, s)
		}
	})
}
