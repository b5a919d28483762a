package prefetch

import (
	"bytes"
	"testing"
)

func TestFetchingChangesAndAllocatesNothing(t *testing.T) {
	data := bytes.Repeat([]byte{7}, 300)
	allocations := testing.AllocsPerRun(1, func() {
		var word uint64
		Of(&word).Fetch()
		Place{}.Fetch()
		for from := range data {
			OfBytes(data[from:]).Fetch()
			OfBytes(data[:from]).Fetch()
		}
	})
	if allocations > 0 || bytes.Count(data, []byte{7}) != len(data) {
		t.Errorf("it allocated %v times, and left %v", allocations, data)
	}
}

func TestAnyLinesMayBeAskedFor(t *testing.T) {
	value := 7
	lines := []Line{0, LineOf(&value), ^Line(0), 1 << 20}
	for end := range len(lines) + 1 {
		All(lines[:end])
	}
	if value != 7 || lines[3] != 1<<20 {
		t.Errorf("the value is now %d, and the lines %v", value, lines)
	}
}
