package shard

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/store/ledger"
	"fernmoor.example/reweave/internal/store/vfs"
)

func newMedley(t testing.TB, seed uint64) *medley {
	w := &medley{
		rig: (&rig{t: t, firstLevel: seed%3 == 0, spillAt: uint32(seed % 2)}).start(), random: rand.New(rand.NewPCG(seed, 0)), dir: t.TempDir(),
		steady: new(follower).reset(), restarted: new(follower).reset(),
		registered: map[[3]uint64]meter{}, counters: map[frame.Key]uint32{}, keys: map[uint64]frame.Key{},
	}
	w.tables = ledger.New(vfs.System, w.dir)
	return w
}

// FuzzImage starts from states with kept frames, gaps, tombstones, traces and accounts.
func FuzzImage(f *testing.F) {
	for seed := range uint64(3) {
		w := newMedley(f, seed)
		for range 150 {
			w.step()
		}
		f.Add(imageBytes(f, w.state))
	}
	f.Fuzz(func(t *testing.T, image []byte) {
		if s := New(frame.Default(), nil, nil); s.Read(bytes.NewReader(image)) == nil {
			if err := New(frame.Default(), nil, nil).Read(bytes.NewReader(imageBytes(t, s))); err != nil {
				t.Fatalf("a state that was read cannot be read again: %v", err)
			}
		}
	})
}
