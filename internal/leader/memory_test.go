package leader

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/effects"
	"fernmoor.example/reweave/internal/shard/record"
)

func TestRecentNeverReturnsAnOverwrittenFinding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		memory, frames := newRecent(0), [][]byte{}
		for i := range uint32(400) {
			data := bytes.Repeat(le.AppendUint32(nil, i), rapid.IntRange(1, 60).Draw(t, "words"))
			frames = append(frames, data)
			memory.add(frame.NwkAddr(i%50), &record.Finding{FCnt: i, Frame: data}, &sighting{sources: data[:i%2*4]})
			asked := rapid.Uint32Range(0, i).Draw(t, "asked")
			f, ok := memory.match(frame.NwkAddr(asked%50), frames[asked], 0)
			if ok && f.FCnt != asked || !ok && asked == i {
				t.Fatalf("asked for %d after %d, got %v, %v", asked, i, f.FCnt, ok)
			}
		}
	})
}

func TestEventsUseTheirMemoryAgain(t *testing.T) {
	var e Events
	f := &record.Finding{Frame: make([]byte, 55), Repeat: make([]byte, 53)}
	if allocations := testing.AllocsPerRun(10, func() {
		e.Reset()
		for range 1000 {
			e.Verified(0, *f, effects.Sent{}, nil, true)
		}
	}); allocations > 0 {
		t.Errorf("an entry takes %v allocations", allocations)
	}
}
