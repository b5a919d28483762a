package predict

import (
	"math"
	"slices"
	"testing"
)

// trained returns a node that has learned from a fleet.
func trained(f *fleet, readings int) *testNode {
	n := newNode()
	for _, s := range f.send(readings) {
		n.deliver(s)
	}
	return n
}

// Of 320 bits, most layouts have 4 to 9 that are new, if bytes are taken one by one.
func TestLayoutsAreLearned(t *testing.T) {
	for layout, limit := range map[*testLayout]float64{
		shiftedLog: 11, decimalTotals: 23, ownInterval: 11, packedLog: 9, slowLog: 7, dailyLog: 9,
		halfEncrypted: 196, textLine: 12, ringLog: 18, short: 6, long: 7,
	} {
		t.Run(layout.name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(7, 100, layout)
			got := trained(f, 1500).play(f.send(300))
			if got.surprise() > limit || got.share(got.matched) < 0.9 || got.share(got.found) < 0.9 {
				t.Errorf("%v; want at most %v bits", got, limit)
			}
		})
	}
}

func TestAFewHundredReadingsAreEnough(t *testing.T) {
	f := newFleet(8, 15, shiftedLog)
	if got := trained(f, 200).play(f.send(100)); got.surprise() > 14 || got.share(got.found) < 0.9 {
		t.Error(got)
	}
}

func TestLongGapsArePredictedWithoutHavingBeenSeen(t *testing.T) {
	f := newFleet(9, 100, shiftedLog)
	n := trained(f, 1500)
	f.send(400)
	var got score
	for _, s := range f.send(90) {
		n.ask(&got, s)
	}
	if got.surprise() > 60 || got.share(got.matched) < 0.95 {
		t.Error(got)
	}
}

func TestEveryViewOfAByteAgrees(t *testing.T) {
	for _, layout := range []*testLayout{shiftedLog, decimalTotals, slowLog} {
		f := newFleet(10, 30, layout)
		n := trained(f, 500)
		var p Prediction
		for _, s := range f.send(20) {
			trace := n.traces[s.meter]
			n.models.For(s.kind(), trace).Predict(&p, trace, s.fcnt)
			for i := range p.Bytes {
				checkByte(t, &p.Bytes[i])
			}
		}
	}
}

func checkByte(t *testing.T, b *Byte) {
	t.Helper()
	var table [256]float32
	var ones [8]float64
	var sum float64
	b.Table(&table)
	for v, p := range table {
		if !(p > 0) || math.Abs(float64(p-b.P(byte(v)))) > 1e-6 {
			t.Fatalf("value %d has chance %v in the table, and %v alone", v, p, b.P(byte(v)))
		}
		sum += float64(p)
		for j := range ones {
			ones[j] += float64(p) * float64(v>>j&1)
		}
		if p > 0.5 && b.Best() != byte(v) {
			t.Fatalf("value %d has chance %v, and the best is %d", v, p, b.Best())
		}
	}
	if math.Abs(sum-1) > 1e-4 {
		t.Fatalf("the chances add up to %v", sum)
	}
	for j, p := range b.Ones() {
		if math.Abs(float64(p)-ones[j]) > 1e-4 {
			t.Fatalf("bit %d has chance %v, want %v", j, p, ones[j])
		}
	}
}

// The decoder weighs a surprise against damage, so the chances must be honest, but
// for the allowance for leaks.
func TestChancesAreCalibrated(t *testing.T) {
	f := newFleet(11, 100, shiftedLog)
	n := trained(f, 2000)
	var expected, wrong float64
	var p Prediction
	for _, s := range f.send(1500) {
		trace := n.traces[s.meter]
		n.models.For(s.kind(), trace).Predict(&p, trace, s.fcnt)
		for i, v := range s.reading {
			expected += 1 - float64(p.Bytes[i].P(p.Bytes[i].Best()))
			if p.Bytes[i].Best() != v {
				wrong++
			}
		}
		n.deliver(s)
	}
	if wrong > 1.05*expected || wrong < 0.8*expected {
		t.Errorf("%v bytes were wrong, and %.0f were expected to be", wrong, expected)
	}
}

func TestABurstPipeIsNotRuledOut(t *testing.T) {
	f := newFleet(15, 100, ownInterval)
	n := trained(f, 1000)
	var usual, leaking score
	for _, s := range f.send(90) {
		n.ask(&usual, s)
		s.reading[4] += 7 // the total, and the newest entry, by 1,792 litres
		s.reading[6] += 7
		n.ask(&leaking, s)
	}
	if more := leaking.surprise() - usual.surprise(); more > 22 {
		t.Errorf("it costs %.1f bits more", more)
	}
}

func TestATotalTellsWhatADamagedLogEntryWas(t *testing.T) {
	const entry = 37
	f := newFleet(16, 100, shiftedLog)
	n := trained(f, 1000)
	var p Prediction
	var alone, refined float32
	readings := f.send(90)
	for _, s := range readings {
		trace, heard := n.traces[s.meter], slices.Clone(s.reading)
		heard[entry] ^= 0x5a
		m := n.models.For(s.kind(), trace)
		m.Predict(&p, trace, s.fcnt)
		alone += p.Bytes[entry].P(s.reading[entry])
		m.Refine(&p, trace, heard)
		refined += p.Bytes[entry].P(s.reading[entry])
		for i := range p.Bytes {
			checkByte(t, &p.Bytes[i])
		}
	}
	if all := float32(len(readings)); alone > 0.6*all || refined < 0.85*all {
		t.Errorf("the entry's mean chance is %.2f alone, and %.2f with the total", alone/all, refined/all)
	}
}

func TestOtherMetersAreNotAlike(t *testing.T) {
	f := newFleet(12, 100, shiftedLog)
	n := trained(f, 600)
	readings, plausible := f.send(100), 0
	for _, s := range readings {
		addr, key := s.session()
		trace := n.traces[s.meter]
		m := n.models.For(s.kind(), trace)
		if got := m.Likeness(trace, s.fcnt, s.reading); got < Certain {
			t.Errorf("a clean reading's likeness is %v", got)
		}
		_, likeness := m.Match(trace, keyStream(addr+1, key), s.fcnt, 28, [][]byte{s.cipher(), {1, 2}})
		if likeness >= Certain {
			t.Errorf("another meter's likeness is %v", likeness)
		}
		if likeness >= Plausible {
			plausible++
		}
	}
	if plausible > 4 {
		t.Errorf("%d of %d other meters are plausible", plausible, len(readings))
	}
}
