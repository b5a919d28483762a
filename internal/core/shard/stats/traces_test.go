package stats

import (
	"bytes"
	"maps"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/internal/core/shard/table"
)

func TestTheFirstTraceOfALateSessionIsOneAllocation(t *testing.T) {
	const session = 230_000
	var ts Traces
	allocations := testing.AllocsPerRun(1, func() {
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
					got[key{session, length}] = trace.Last()
				}
			}
		}
		if ts.count != len(want) || !maps.EqualFunc(got, want, bytes.Equal) {
			t.Fatalf("%d traces: %v, want %v", ts.count, got, want)
		}
	})
}
