package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/knownbug"
)

// Nodes 4 and 5 have the group, on sound disks. Nodes 1 to 3 see just what they would after a power cut in which one lost its disk.
func TestARestoredFormerMemberElectsNobodyBesideAWipedOne(t *testing.T) {
	knownbug.Expect(t, "L18", func() error {
		w := newWorld(1, newToy)
		err := w.play(5, trio, func() {
			w.settle()
			w.awaitAck(time.Second)
			backup := w.node(1).disk
			backup.records = slices.Clone(backup.records)
			w.leaveBehind()
			w.node(1).crash()
			w.node(2).crash()
			w.node(1).disk, w.node(2).disk = backup, disk{}
			w.isolate(4, true, true)
			w.isolate(5, true, true)
			w.place(0, trio...)
			w.start(w.nodes...)
			w.wait(3 * time.Second)
		})
		if err != nil && !strings.Contains(err.Error(), "two leaders") {
			t.Fatalf("it failed in another way: %v", err)
		}
		return err
	})
}
