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
