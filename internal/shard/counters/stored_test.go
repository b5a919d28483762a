package counters

import (
	"math"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/internal/shard/codec"
)

func TestAStoredSetHasTheSameOpenCountersOrItsNewestOnes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w, first := newWorld(Limits{}), rapid.SampledFrom([]uint32{0, 70_000, math.MaxUint32 - 2000}).Draw(t, "first")
		r := w.add(first)
		for _, step := range rapid.SliceOfN(rapid.Uint32Range(0, 2000), 0, 200).Draw(t, "delivered") {
			w.take(r, first+step)
		}
		room := rapid.SampledFrom([]int{60, 4000}).Draw(t, "room")
		stored, back := Store(nil, w.Sets, r, room), w.add(0)
		ReadStored(&codec.Cursor{Data: stored}).JoinInto(w.Sets, back, 0)
		var closed uint64
		for step := range uint32(2001) {
			switch was, is := w.State(r, first+step), w.State(back, first+step); {
			case was != is && (is != Forgotten || w.Forgotten() == 0):
				t.Fatalf("counter %d was in state %d, and is in %d", first+step, was, is)
			case was == Open && is != Open:
				closed++
			}
		}
		if len(stored) > room || closed != w.Forgotten() {
			t.Fatalf("it takes %d bytes, and counts %d of %d closed counters", len(stored), w.Forgotten(), closed)
		}
	})
}

func FuzzReadStored(f *testing.F) {
	f.Add([]byte{200, 1, 0, 128, 1, 0, 3, 4, 130, 1, 9})
	f.Fuzz(func(t *testing.T, data []byte) {
		w := newWorld(Limits{})
		ReadStored(&codec.Cursor{Data: data}).JoinInto(w.Sets, w.add(0), 0)
		if err := w.Check(); err != nil {
			t.Fatal(err)
		}
	})
}
