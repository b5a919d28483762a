package feed

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

// keyedEighths finds a record by its first word, and counts the packs that are unpacked.
type keyedEighths struct {
	eighths
	unpacked *int
}

func wordKey(word uint64) uint64 { return (word+1)*0x9e3779b97f4a7c15&^15 | 9 }

func (keyedEighths) Key(record []byte) uint64 { return wordKey(binary.LittleEndian.Uint64(record)) }

func (k keyedEighths) Unpack(data []byte, count int, yield func([]byte)) error {
	*k.unpacked++
	return k.eighths.Unpack(data, count, yield)
}

func appendWord(f *Feed, word uint64) {
	f.Append(bytes.Repeat(binary.LittleEndian.AppendUint64(nil, word), 500))
	f.Publish()
}

func queryFor(word uint64) Query {
	return Query{Keys: []uint64{wordKey(word)}, Most: 1000, Match: func(record []byte) bool { return binary.LittleEndian.Uint64(record) == word }}
}

func offsetsFound(t fataler, f *Feed, q Query) (offsets []uint64, complete bool) {
	found, complete, err := f.Search(context.Background(), q)
	must(t, err)
	for _, record := range found {
		offsets = append(offsets, record.Offset)
	}
	return offsets, complete
}

func TestSearchFindsAllAndUnpacksLittle(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		simulate(t, seed, func(p loop.Process, random *rand.Rand) {
			t, unpacked, packs := seeded(seed), 0, false
			f := New("/feeds/0", Options{
				FS: fake.New(seed).Mount(p), Process: p, SegmentBlocks: smallSegment,
				Packing: keyedEighths{unpacked: &unpacked}, Packs: func() bool { return packs },
			})
			want := map[uint64][]uint64{}
			for offset := range uint64(2000 + random.IntN(100)) {
				word := random.Uint64N(500)
				want[word], packs = append(want[word], offset), offset > 200 // as after an upgrade
				appendWord(f, word)
				if random.IntN(200) == 0 {
					checkpoint(t, f)
				}
			}
			for word := range uint64(500) {
				unpacked = 0
				if got, complete := offsetsFound(t, f, queryFor(word)); !slices.Equal(got, want[word]) || !complete || unpacked > len(got)+3 {
					t.Fatalf("found %v in %d packs (complete: %t), want %v", got, unpacked, complete, want[word])
				}
			}
		})
	}
}

func TestSearchStopsAtItsTimeOrItsCount(t *testing.T) {
	t.Parallel()
	simulate(t, 1, func(p loop.Process, _ *rand.Rand) {
		t := seeded(1)
		f := New("/feeds/0", Options{FS: fake.New(1).Mount(p), Process: p, SegmentBlocks: smallSegment, Packing: keyedEighths{unpacked: new(int)}})
		q := queryFor(0)
		for i := range uint64(4000) {
			if i == 3000 {
				q.Since = p.Wall()
			}
			appendWord(f, i%200)
			loop.Sleep(context.Background(), p, time.Second)
		}
		q.HeardAt = func([]byte) time.Time { return q.Since.Add(-200 * time.Second) }
		if got, complete := offsetsFound(t, f, q); !complete || got[0] == 0 || !slices.Equal(got[len(got)-6:], []uint64{2800, 3000, 3200, 3400, 3600, 3800}) {
			t.Fatalf("since the 3,000th, and one earlier: %v (complete: %t)", got, complete)
		}
		q.Since, q.Most = time.Time{}, 2
		if got, complete := offsetsFound(t, f, q); complete || !slices.Contains(got, 3800) {
			t.Fatalf("the newest two: %v (complete: %t)", got, complete)
		}
	})
}

func TestADamagedFilterHidesNothing(t *testing.T) {
	record := binary.LittleEndian.AppendUint64(nil, 7)
	maker := newFilter()
	maker.add(keyedEighths{}.Key(record))
	filter := maker.finish()
	if mayHave(bytes.NewReader(filter), 0, lineBytes, wordKey(8)) {
		t.Error("a sound filter has a key that was never added")
	}
	clear(filter[4:])
	if !mayHave(bytes.NewReader(filter), 0, lineBytes, wordKey(7)) {
		t.Error("a wiped filter lacks its key")
	}
}

func TestSearchFindsTheEarlierRecordThatWasHeardLast(t *testing.T) {
	t.Parallel()
	simulate(t, 1, func(p loop.Process, _ *rand.Rand) {
		t := seeded(1)
		f := New("/feeds/0", Options{FS: fake.New(1).Mount(p), Process: p, SegmentBlocks: smallSegment, Packing: keyedEighths{unpacked: new(int)}})
		// All but the late one were heard as they were stored.
		const late, timely, first = 1, 2, 3
		heard, stored := map[uint64]time.Time{late: p.Wall().Add(500 * time.Second)}, map[uint64]uint64{0: first, 5000: timely, 9000: late}
		for i := range uint64(10_000) {
			if word := stored[i]; word != late {
				heard[word] = p.Wall()
			}
			appendWord(f, stored[i])
			loop.Sleep(context.Background(), p, time.Second)
		}
		q := Query{
			Most: 1000, Since: p.Wall(),
			Keys:    []uint64{wordKey(0), wordKey(late), wordKey(timely), wordKey(first)}, // so that no searcher runs ahead over empty segments
			Match:   func(record []byte) bool { return binary.LittleEndian.Uint64(record) != 0 },
			HeardAt: func(record []byte) time.Time { return heard[binary.LittleEndian.Uint64(record)] },
		}
		if got, complete := offsetsFound(t, f, q); !complete || !slices.Equal(got, []uint64{5000, 9000}) {
			t.Fatalf("it found %v (complete: %t)", got, complete)
		}
	})
}
