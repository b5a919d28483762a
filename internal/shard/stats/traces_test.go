package stats

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/internal/shard/table"
)

func TestTheFirstTraceOfALateSessionIsOneAllocation(t *testing.T) {
	const session = 230_000
	var ts Traces
	allocations := testing.AllocsPerRun(20, func() { // one run may also count a few of the runtime's
		ts = Traces{}
		ts.add(session, 40, 40)
	})
	if _, found := ts.Find(session, 40); !found || allocations > 20 {
		t.Errorf("found: %v, after %v allocations", found, allocations)
	}
}

func TestTracesAreAMapFromSessionAndLength(t *testing.T) {
	type key struct {
		session table.Row
		length  int
	}
	rapid.Check(t, func(t *rapid.T) {
		var ts Traces
		want := map[key][]byte{}
		for step := range rapid.IntRange(1, 60).Draw(t, "steps") {
			k := key{table.Row(rapid.IntRange(0, 5).Draw(t, "session")), rapid.SampledFrom([]int{1, 24, 40, 49}).Draw(t, "length")}
			if rapid.IntRange(0, 4).Draw(t, "action") == 0 {
				ts.Forget(k.session)
				maps.DeleteFunc(want, func(other key, _ []byte) bool { return other.session == k.session })
				continue
			}
			want[k] = bytes.Repeat([]byte{byte(step)}, k.length)
			ts.Edit(k.session, byte(k.length), 40).Push(uint32(step), want[k])
		}
		got := map[key][]byte{}
		for i, one := range ts.tables {
			for r := range table.Row(one.Rows()) {
				if trace, session, length := ts.At(TracePlace{i, r}); length > 0 {
					got[key{session, length}] = bytes.Clone(trace.Last())
				}
			}
		}
		if ts.count != len(want) || !maps.EqualFunc(got, want, bytes.Equal) {
			t.Fatalf("%d traces: %v, want %v", ts.count, got, want)
		}
	})
}

// An import may come while none, some or all of the earlier meters have been heard, and a trace goes on growing after its first reading.
func TestTracesNeverTakeMoreThanWasToCome(t *testing.T) {
	const sessions = 1 << 18
	var ts Traces
	ts.MakeRoom(sessions-1, 40)
	rows, random, reading := ts.tables[0], rand.NewChaCha8([32]byte{}), make([]byte, 40)
	var had, reckoned []int
	for fcnt := range uint32(8) { // each half of the fleet in turn
		for range 3 {
			rows.ShrinkToFit()
		}
		had, reckoned = append(had, rows.Bytes()), append(reckoned, rows.Bytes()+int(ts.BytesToCome()))
		for session := range table.Row(sessions / 2) {
			_, _ = random.Read(reading)
			ts.Edit(session+table.Row(fcnt%2*sessions/2), 40, 40).Push(fcnt/2, reading)
		}
	}
	if full := slices.Max(had); had[0] > full/4 || full > slices.Min(reckoned) || slices.Max(reckoned) > sessions*rows.Width()*9/8 {
		t.Errorf("the rows grew through %d bytes, where %d were reckoned with", had, reckoned)
	}
}

// Counted as whole, they would keep a large cluster from a rebuild that fits.
func TestSettledTracesAreNotCountedAsWhole(t *testing.T) {
	const sessions = 1 << 17
	var ts Traces
	ts.MakeRoom(sessions-1, 40)
	rows, random, reading := ts.tables[0], rand.NewChaCha8([32]byte{}), make([]byte, 40)
	var had, reckoned []int
	for fcnt := range uint32(9) {
		for session := range table.Row(sessions) {
			_, _ = random.Read(reading[:16])
			ts.Edit(session, 40, 40).Push(uint32(session)+fcnt, reading)
		}
		rows.ShrinkToFit()
		had, reckoned = append(had, rows.Bytes()), append(reckoned, rows.Bytes()+int(ts.BytesToCome()))
	}
	if whole := sessions * rows.Width(); reckoned[0] != whole || slices.Max(reckoned[1:]) > whole*3/4 || slices.Max(had) > slices.Min(reckoned) {
		t.Errorf("rows of %d bytes in all grew through %d, where %d were reckoned with", whole, had, reckoned)
	}
}

// A young fleet's third readings used to spill, and had every chunk packed again, in the middle of its first storm.
func TestATracesSlotHasRoomForItsNextReadings(t *testing.T) {
	const sessions = 1 << 15
	var ts Traces
	ts.MakeRoom(sessions-1, 40)
	rows, random, reading := ts.tables[0], rand.NewChaCha8([32]byte{}), make([]byte, 40)
	var had []int
	for fcnt := range uint32(6) {
		for session := range table.Row(sessions) {
			_, _ = random.Read(reading[:16])
			if ts.Edit(session, 40, 40).Push(uint32(session)+fcnt, reading); fcnt < 2 && session%1024 == 0 {
				rows.ShrinkToFit()
			}
		}
		had = append(had, rows.Bytes())
	}
	if had[1] > sessions*rows.Width()*2/3 || had[5] > had[1]*51/50 {
		t.Errorf("the rows grew through %d bytes", had)
	}
}
