package predict

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"fernmoor.example/reweave/internal/shard/record"
)

func TestNothingIsSpentOnRandomReadings(t *testing.T) {
	f := newFleet(1, 50, randomBytes)
	n := newNode()
	if got := n.play(f.send(1500)); got.predicted > 0 || n.refills > 0 || slices.Max(n.index.table.Load().buckets) != 0 {
		t.Errorf("%v, with %d refills", got, n.refills)
	}
}

func TestUnpredictableReadingsAreSkippedUntilTheyChange(t *testing.T) {
	t.Parallel()
	const meters, perFit = 5000, 20_000
	f, sparing, taking := newFleet(1, meters, randomBytes), NewModels(), NewModels()
	traces, scribe := map[int]record.Trace{}, NewScribe(sparing, nil)
	// second returns the share of readings that were skipped.
	second := func() (share float64) {
		for _, s := range f.send(perFit) {
			if traces[s.meter] == nil {
				traces[s.meter] = make(record.Trace, record.TraceSize(len(s.reading)))
			}
			trace := traces[s.meter]
			passed := scribe.meet(s.kind()).passed
			scribe.Learn(s.kind(), uint64(s.meter), trace, s.fcnt, s.reading, false)
			share += float64(scribe.meet(s.kind()).passed-passed) / perFit
			taking.Learn(s.kind(), uint64(s.meter), trace, s.fcnt, s.reading)
			trace.Push(s.fcnt, s.reading)
		}
		scribe.Flush()
		sparing.Fit()
		taking.Fit()
		return share
	}
	for range 10 {
		second()
	}
	if share := second(); share < 0.95 {
		t.Errorf("%.3f of random readings are skipped", share)
	}
	for _, h := range f.homes {
		h.layout = shiftedLog
	}
	kind, late := record.ReadingKind{Len: 40}, 0
	for i := 0; !sparing.Predicts(kind); i++ {
		if taking.Predicts(kind) {
			late++
		}
		if late > 1 || i > 60 {
			t.Fatalf("the change is unnoticed after %d fits, and for %d a node that skips nothing has known", i, late)
		}
		second()
	}
}

func TestUntypedLayoutsAreToldApart(t *testing.T) {
	t.Parallel()
	layouts := []*testLayout{randomBytes, shiftedLog, decimalTotals, ownInterval, packedLog}
	limits := []float64{0, 12, 24, 12, 11}
	f := newFleet(2, 200, layouts...)
	n := trained(f, 3000)
	// A meter with a single reading is placed by that alone.
	newcomers := newFleet(3, 500, layouts...)
	newcomers.homes = newcomers.homes[200:]
	scores := make([]score, len(layouts))
	for _, s := range slices.Concat(f.send(600), newcomers.send(600)) {
		n.ask(&scores[s.meter%len(layouts)], s)
		n.deliver(s)
	}
	if got := scores[0]; got.share(got.predicted) > 0.01 {
		t.Errorf("random: %v", got)
	}
	for k := 1; k < len(layouts); k++ {
		if got := scores[k]; got.surprise() > limits[k]+3 || got.share(got.found) < 0.85 {
			t.Errorf("%s: %v", layouts[k].name, got)
		}
	}
}

func TestARareLayoutIsSampledMore(t *testing.T) {
	t.Parallel()
	layouts := append(slices.Repeat([]*testLayout{shiftedLog}, 99), ownInterval)
	f, n := newFleet(14, 5000, layouts...), newNode()
	n.every = 10_000
	for _, s := range f.send(80_000) {
		n.deliver(s)
	}
	rare, samples := 0, n.models.find(record.ReadingKind{Len: 40}).samples()
	for _, s := range samples {
		if s.data[record.TraceSize(40)+39] != 0x2f {
			rare++
		}
	}
	if rare < len(samples)/50 {
		t.Errorf("one meter in 100 has %d of %d samples", rare, len(samples))
	}
}

func TestAChattyOddMeterSpoilsNothing(t *testing.T) {
	t.Parallel()
	for name, encode := range map[string]func(h *home) []byte{
		"random": randomBytes.encode,
		// It looks like the others, and behaves otherwise.
		"lying": func(h *home) []byte {
			for range h.random.IntN(9) {
				h.live()
			}
			h.fcnt = uint32(h.turns)
			return shiftedLog.encode(h)
		},
	} {
		f, odd := newFleet(4, 30, shiftedLog), &fleet{homes: []*home{newHome(99, &testLayout{encode: encode}, 4)}}
		n := trained(odd, 1500)
		var got score
		for k := range 700 {
			s := f.send(1)[0]
			if k >= 500 {
				n.ask(&got, s)
			}
			n.deliver(s)
			n.play(odd.send(5))
		}
		if got.surprise() > 13 || got.share(got.found) < 0.9 {
			t.Errorf("beside a %s meter: %v", name, got)
		}
	}
}

func TestAFirmwareChangeIsFollowed(t *testing.T) {
	t.Parallel()
	f := newFleet(5, 100, shiftedLog)
	n := trained(f, 4500)
	for _, h := range f.homes[:50] {
		h.layout = packedLog
	}
	n.play(f.send(2000))
	if got := n.play(f.send(300)); got.surprise() > 12 || got.share(got.found) < 0.95 {
		t.Error(got)
	}
}

func TestFingerprintsStayPutAsModelsAreRefitted(t *testing.T) {
	t.Parallel()
	f := newFleet(6, 100, shiftedLog)
	n := trained(f, 6000)
	if masks := len(*n.index.table.Load().masks.Load()); masks > 3 || n.refills != 1 {
		t.Errorf("%d masks, and %d refills", masks, n.refills)
	}
}

func TestABusyKindIsSampled(t *testing.T) {
	t.Parallel()
	ms, kind, trace := NewModels(), record.ReadingKind{Len: 1}, make(record.Trace, record.TraceSize(1))
	trace.Push(0, []byte{0})
	taken := 0
	for second := range 30 {
		for meter := range 30_000 {
			ms.Learn(kind, uint64(second*30_000+meter), trace, 1, []byte{0})
		}
		taken = ms.find(kind).reservoir.fresh
		ms.find(kind).reservoir.fresh = 0
		ms.Fit()
	}
	if taken == 0 || taken > 300 {
		t.Errorf("%d of a second's 30,000 readings were sampled", taken)
	}
}

func TestThousandsOfTypesTakeBoundedRoom(t *testing.T) {
	t.Parallel()
	ms, trace, reading := NewModels(), make(record.Trace, record.TraceSize(200)), make([]byte, 200)
	trace.Push(0, reading)
	for typ := range 3000 {
		for meter := range 200 {
			ms.Learn(record.ReadingKind{Type: fmt.Sprint(typ), Len: 200}, uint64(meter), trace, 1, reading)
		}
	}
	learners, samples := *ms.learners.Load(), 0
	for _, l := range learners {
		samples += len(l.samples())
	}
	if len(learners) > maxKinds || samples > 120*maxKinds {
		t.Errorf("%d kinds hold %d samples", len(learners), samples)
	}
	if l := ms.find(record.ReadingKind{Type: "2999", Len: 200}); l == nil || l != learners[record.ReadingKind{Len: 200}] {
		t.Error("a late type is not learned with the untyped meters")
	}
}

func TestAnIdleTypeMakesWay(t *testing.T) {
	ms := NewModels()
	for typ := range maxTypedKinds {
		ms.add(record.ReadingKind{Type: fmt.Sprint(typ), Len: 1})
	}
	ms.find(record.ReadingKind{Type: "0", Len: 1}).idle = idleFits
	ms.Fit()
	kind := record.ReadingKind{Type: "new", Len: 1}
	if l := ms.add(kind); l != (*ms.learners.Load())[kind] {
		t.Error("the new type has no learner of its own")
	}
}

func TestConcurrentUse(t *testing.T) {
	t.Parallel()
	shared := newNode()
	var wg sync.WaitGroup
	for shard := range 3 {
		wg.Go(func() {
			n := &testNode{models: shared.models, index: shared.index, scribe: NewScribe(shared.models, shared.index), traces: map[int]record.Trace{}, every: 10}
			f := newFleet(13, 90, shiftedLog)
			f.homes = f.homes[30*shard:][:30]
			n.play(f.send(300))
			if _, err := n.models.MarshalBinary(); err != nil {
				t.Error(err)
			}
			if got := n.play(f.send(100)); got.share(got.found) < 0.8 {
				t.Error(got)
			}
		})
	}
	wg.Wait()
}
