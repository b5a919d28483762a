package counters

import (
	"testing"

	"pgregory.net/rapid"
)

func TestStatesBackAgreesWithState(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(Limits{GapsOfOneSession: rapid.IntRange(0, 4).Draw(t, "gaps")})
		r, next := w.add(0), uint32(0)
		for _, step := range rapid.SliceOfN(rapid.Uint32Range(1, 400), 0, 60).Draw(t, "steps") {
			next += step
			w.take(r, next-1)
		}
		count, want := rapid.Uint32Range(0, 5000).Draw(t, "count"), next
		for fcnt, state := range w.StatesBack(r, count) {
			if want--; fcnt != want || state != w.State(r, fcnt) {
				t.Fatalf("got counter %d in state %d, want %d in state %d", fcnt, state, want, w.State(r, want))
			}
		}
		if next-want != min(next, count) {
			t.Fatalf("got %d of %d counters below %d", next-want, count, next)
		}
	})
}

// A leader does this for each damaged copy of a backlog.
func BenchmarkStatesBack(b *testing.B) {
	const next, count = 6001, 2048
	w := newWorld(Limits{})
	r := w.add(0)
	for fcnt := uint32(0); fcnt < next; fcnt += 2 {
		w.take(r, fcnt)
	}
	b.Run("together", func(b *testing.B) {
		for b.Loop() {
			for range w.StatesBack(r, count) {
				continue
			}
		}
	})
	b.Run("singly", func(b *testing.B) {
		for b.Loop() {
			for back := range uint32(count) {
				w.State(r, next-1-back)
			}
		}
	})
}
