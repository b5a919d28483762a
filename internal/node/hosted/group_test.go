package hosted

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/internal/node/routing"
)

func TestTurnsAreShortAndKeepTheOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var h Group
		var sent, served []uint64
		for id, size := range rapid.SliceOfN(rapid.IntRange(0, 2*turnBytes), 0, 12).Draw(t, "sizes") {
			if h.enqueue(routing.Request{Term: uint64(id), Body: make([]byte, size)}) {
				sent = append(sent, uint64(id))
			}
		}
		for more := true; more; {
			var requests []routing.Request
			requests, more = h.take()
			bytes := 0
			for _, r := range requests {
				if bytes >= turnBytes {
					t.Fatalf("a turn went on after %d bytes", bytes)
				}
				bytes, served = bytes+len(r.Body), append(served, r.Term)
			}
			if more && (len(requests) == 0 || !h.wanted.Load()) {
				t.Fatal("the rest would wait for ever")
			}
		}
		if !slices.Equal(served, sent) || h.inboxBytes != 0 {
			t.Fatalf("served %v of %v, and %d bytes are left", served, sent, h.inboxBytes)
		}
	})
}
