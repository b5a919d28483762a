package shard

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

func TestARepeatedErasureSparesAnHeirThatWasErasedToo(t *testing.T) {
	repeatAfter := func(pause time.Duration) error {
		w, former := newTwoShards(t), newMeter(1, frame.Lean, 0)
		heir := meter{proto.CloneOf(former.Meter), former.session}
		heir.DevEui = 2
		w.home.put(former)
		w.arrive(w.hear(former), w.home, false) // which keeps its erasure listed
		w.erase(former)
		w.wait(time.Millisecond)
		w.home.putNow(heir)
		w.dateHandover()
		w.erase(heir)
		w.wait(pause)
		w.forget()

		f := w.hear(heir)
		w.arrive(f, w.home, true)
		w.searching = nil
		w.erase(former)
		w.home.put(heir)
		w.wait(timing.HoldAtMost)
		w.readAgain(w.home)
		for _, request := range w.searching {
			w.home.try(request)
		}
		if reading, verdict := w.serves(f); !reading || !verdict {
			return fmt.Errorf("after %v, the heir's reading is served: %v, and its verdict: %v", pause, reading, verdict)
		}
		return nil
	}
	if err := repeatAfter(day); err != nil {
		t.Error(err)
	}
	knownbug.Expect(t, "repeat-forgets-an-erased-heir", func() error { return repeatAfter(4 * day) })
}
