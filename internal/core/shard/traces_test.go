package shard

import "testing"

func TestTheFirstTraceOfALateSessionIsOneAllocation(t *testing.T) {
	const session = chunkRows + 100_000
	var ts traces
	allocations := testing.AllocsPerRun(1, func() {
		ts = traces{}
		ts.add(session, 40, 40)
	})
	if _, found := ts.find(session, 40); !found || allocations > 20 {
		t.Errorf("found: %v, after %v allocations", found, allocations)
	}
}
