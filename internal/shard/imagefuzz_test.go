package shard

import (
	"bytes"
	"testing"

	"fernmoor.example/reweave/frame"
)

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
