package feed

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
)

func TestWhatFollowsACheckpointIsRemadeWithNoOtherReplica(t *testing.T) {
	nobody := func(uint64, int) ([]byte, error) { return nil, errors.New("nobody answers") }
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := newSmall(t, random.IntN(100))
		saved, from, unsaved := checkpoint(t, f.Feed), f.End(), f.Have()/tinySegment+1
		fill(f.Feed, random.IntN(100))
		ended := f.End()
		f.EndSegment()
		fill(f.Feed, 100+random.IntN(100))
		must(t, f.awaitWritten(f.Have()))
		for range 1 + random.IntN(3) {
			path := f.files.path(unsaved + random.Uint64N(f.Have()/tinySegment-unsaved))
			[]func(string){f.disk.Delete, f.disk.Halve, func(path string) { f.disk.Rot(path) }}[random.IntN(3)](path)
		}
		image := f.Capture()
		image.AwaitsRemaker = true
		if readAll(f.Feed) || f.Mend(nobody) == nil || !f.Remakeable() || !errors.Is(image.Send(io.Discard, 0), ErrCorrupt) {
			t.Fatalf("seed %d: the damage was not found, or was sent", seed)
		}

		m := f.NewRemaker()
		must(t, m.Load(bytes.NewReader(saved)))
		for offset := from; offset < f.End(); offset++ {
			if offset == ended {
				m.EndSegment()
			}
			m.Append(record(offset))
		}
		must(t, errors.Join(m.Finish(), f.Mend(nobody), image.Send(io.Discard, 0)))
		expect(t, f.Feed, 0, f.End())
	}
}
