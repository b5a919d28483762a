package counters

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fernmoor.example/reweave/internal/shard/table"
)

// restless has a meter that has sent so many frames, and lost one in 30.
func restless(frames uint32) (w *world, r table.Row, lost []uint32) {
	w, dice := newWorld(Limits{}), rand.New(rand.NewPCG(1, 2))
	r = w.add(0)
	for fcnt := range frames {
		if dice.IntN(30) == 0 {
			lost = append(lost, fcnt)
		} else {
			w.take(r, fcnt)
		}
	}
	dice.Shuffle(len(lost), func(i, j int) { lost[i], lost[j] = lost[j], lost[i] })
	return w, r, lost
}

func TestAMeterWithManyGapsHasThemInOrderUntilTheyAreFilled(t *testing.T) {
	w, r, lost := restless(8000)
	if len(w.gaps.ordered[r]) < 50 {
		t.Fatalf("%d gaps are listed", len(w.gaps.ordered[r]))
	}
	for _, fcnt := range lost {
		listed, plain := w.gaps.rowsInOrder(r), gaps{Table: w.gaps.Table}
		if !slices.Equal(listed, plain.rowsInOrder(r)) || w.gaps.isOpen(r, fcnt) != plain.isOpen(r, fcnt) || !w.take(r, fcnt) {
			t.Fatalf("at counter %d, the list %v differs from the table", fcnt, listed)
		}
	}
	if len(w.gaps.ordered) > 0 {
		t.Error("the list outlasts the gaps")
	}
}

func BenchmarkStateOfARestlessMeter(b *testing.B) {
	w, r, lost := restless(60_000)
	for i := 0; b.Loop(); i++ {
		w.State(r, lost[i%len(lost)])
	}
}
