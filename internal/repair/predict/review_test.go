package predict

import (
	"testing"

	"fernmoor.example/reweave/internal/shard/record"
)

// busyKind has a fleet send to some models, a second at a time.
type busyKind struct {
	*fleet
	models *Models
	traces map[int]record.Trace
}

func newBusyKind(meters int, layout *testLayout) *busyKind {
	return &busyKind{newFleet(1, meters, layout), NewModels(), map[int]record.Trace{}}
}

// run returns in how many of some seconds the kind was fitted.
func (k *busyKind) run(seconds int) (fits int) {
	for range seconds {
		for _, s := range k.send(1500) {
			if k.traces[s.meter] == nil {
				k.traces[s.meter] = make(record.Trace, record.TraceSize(len(s.reading)))
			}
			k.models.Learn(s.kind(), uint64(s.meter), k.traces[s.meter], s.fcnt, s.reading)
			k.traces[s.meter].Push(s.fcnt, s.reading)
		}
		was := k.models.familyOf(record.ReadingKind{Len: 40})
		if k.models.Fit(); k.models.familyOf(record.ReadingKind{Len: 40}) != was {
			fits++
		}
	}
	return fits
}

func TestAKindIsRefittedOnlyWhenItMayLearnSomething(t *testing.T) {
	t.Parallel()
	k := newBusyKind(5000, shiftedLog)
	k.run(60)
	if fits := k.run(200); fits > 3 { // it is due ten times
		t.Errorf("a kind that does not change was fitted %d times", fits)
	}
	for i := 0; i < len(k.homes); i += 50 {
		k.homes[i].layout = decimalTotals
	}
	k.run(120)
	learned := 0
	for i := 0; i < len(k.homes); i += 50 {
		if m := k.models.For(record.ReadingKind{Len: 40}, k.traces[i]); m != nil && m != k.models.For(record.ReadingKind{Len: 40}, k.traces[i+1]) {
			learned++
		}
	}
	if learned < 90 {
		t.Errorf("of the 100 meters with new firmware, %d have a model of their own", learned)
	}
}

func TestAnErasedMeterLeavesTheModelsAtTheNextChance(t *testing.T) {
	t.Parallel()
	k := newBusyKind(5000, shiftedLog)
	k.run(60)
	if k.run(50) > 1 {
		t.Fatal("the kind never rests")
	}
	if !k.models.Forget([]uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}) {
		t.Fatal("none of ten meters had a sample")
	}
	if k.run(25) == 0 {
		t.Error("the models are still those that were fitted to their readings")
	}
}

func TestRandomReadingsLetTheirKindRestUntilSomeShowOrder(t *testing.T) {
	t.Parallel()
	k, kind := newBusyKind(5000, randomBytes), record.ReadingKind{Len: 40}
	k.run(200)
	if rests := k.models.find(kind).reviews.rests; rests < 3 {
		t.Errorf("the kind has rested for only %d reviews", rests)
	}
	for i := 0; i < len(k.homes); i += 10 {
		k.homes[i].layout = shiftedLog
	}
	if k.run(120); k.models.For(kind, k.traces[0]) == nil {
		t.Error("the tenth of the meters that have new firmware have no model")
	}
}
