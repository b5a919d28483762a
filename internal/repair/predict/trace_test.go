package predict

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/internal/shard/record"
)

func TestTraceSizeTellsTheLength(t *testing.T) {
	if record.TraceSize(40) != 64 {
		t.Errorf("a trace of 40-byte readings has %d bytes", record.TraceSize(40))
	}
	for n := 1; n <= maxLen; n++ {
		if got := len(make(record.Trace, record.TraceSize(n)).Last()); got != n {
			t.Fatalf("a trace of %d-byte readings holds %d", n, got)
		}
	}
}

func TestTraceKeepsTheLastReadingAndItsChanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := rapid.IntRange(1, maxLen).Draw(t, "n")
		trace, fcnt := make(record.Trace, record.TraceSize(n)), rapid.Uint32().Draw(t, "fcnt")
		var before []byte
		for range rapid.IntRange(1, 12).Draw(t, "readings") {
			reading := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 0, 0, 1, 0x80, 0xff}), n, n).Draw(t, "reading")
			gap := rapid.IntRange(1, 60_000).Draw(t, "gap")
			fcnt += uint32(gap)
			if before != nil && trace.Gap(fcnt) != gap {
				t.Fatalf("the gap is %d, want %d", trace.Gap(fcnt), gap)
			}
			if !trace.Push(fcnt, reading) || !trace.Known() || !bytes.Equal(trace.Last(), reading) {
				t.Fatalf("%x was not kept", reading)
			}
			v, changes := unpack(trace, make([]byte, featureCount(n))), 0
			for i := range before {
				step := reading[i] - before[i]
				if (v.activity()[i] >= 2) != (step != 0) {
					t.Fatalf("byte %d stepped by %d, and has activity %d", i, step, v.activity()[i])
				}
				changes += int(min(step, 1))
				if got := v.x[stepOf*n+i]; got != step && (got != 0 || changes <= n/6) {
					t.Fatalf("byte %d stepped by %d, not %d", i, step, got)
				}
			}
			before = reading
		}
	})
}

func TestTraceIgnoresLateReadingsAndOtherLengths(t *testing.T) {
	trace := make(record.Trace, record.TraceSize(2))
	trace.Push(65_537, []byte{1, 2})
	want := slices.Clone(trace)
	for _, fcnt := range []uint32{65_537, 65_536, 65_535, 62_000} {
		if trace.Push(fcnt, []byte{3, 4}) {
			t.Errorf("counter %d was taken", fcnt)
		}
	}
	if trace.Push(65_538, []byte{1, 2, 3}) || !bytes.Equal(trace, want) {
		t.Errorf("the trace is %x, want %x", trace, want)
	}
}

// The layout is stored, so it must not change.
func TestTraceFormat(t *testing.T) {
	trace := make(record.Trace, record.TraceSize(9))
	trace.Push(0x10200, []byte{1, 2, 3, 4, 5, 6, 7, 8, 9})
	trace.Push(0x10201, []byte{1, 2, 4, 4, 5, 6, 7, 8, 9})
	trace.Push(0x10204, []byte{3, 1, 4, 5, 5, 6, 7, 8, 19})
	want := []byte{4, 2, 3, 3, 3, 1, 4, 5, 5, 6, 7, 8, 19, 0b1011, 1, 0b100, 0, 2, 0xff, 10}
	if !bytes.Equal(trace, want) {
		t.Errorf("the trace is %v, want %v", trace, want)
	}
}
