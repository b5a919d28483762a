package simulation

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/knownbug"
)

// startApart has nodes 1 to 3 start where they reach no other, with node 2 on an empty disk. If the group has moved to nodes 4
// and 5, node 1 is restored from before that. If not, it has only lost power. It returns the disks that the three start on.
func startApart(seed uint64, moved bool) (disks []disk, elected bool, err error) {
	w := newWorld(seed, newToy)
	err = w.play(5, trio, func() {
		w.settle()
		w.awaitAck(time.Second)
		w.offering = false
		w.wait(time.Second)
		w.offering = true
		backup := w.node(1).disk
		backup.records = slices.Clone(backup.records)
		if moved {
			w.leaveBehind()
		}
		for _, n := range w.nodes[:3] {
			n.crash()
		}
		if w.node(2).disk = (disk{}); moved {
			w.node(1).disk = backup
		}
		disks = []disk{w.node(1).disk, w.node(2).disk, w.node(3).disk}
		w.isolate(4, true, true)
		w.isolate(5, true, true)
		w.place(0, trio...)
		w.start(w.nodes...)
		w.wait(3 * time.Second)
		elected = w.leader() != nil
	})
	return disks, elected, err
}

func TestARestoredFormerMemberElectsNobodyBesideAWipedOne(t *testing.T) {
	knownbug.Expect(t, "L18", func() error {
		_, _, err := startApart(1, true)
		if err != nil && !strings.Contains(err.Error(), "two leaders") {
			t.Fatalf("it failed in another way: %v", err)
		}
		return err
	})
}

// This is the proof in journal/bugs/L18-restored-former-member.md: the same three disks must elect in one history, and must not in the other.
func TestRestoredFormerMembersLookLikeAPowerCut(t *testing.T) {
	for seed := range uint64(10) {
		former, _, _ := startApart(seed, true)
		current, elected, err := startApart(seed, false)
		if same := reflect.DeepEqual(former, current); !same || !elected || err != nil {
			t.Errorf("seed %d: the disks are the same: %t; the power cut ended in an election: %t, %v", seed, same, elected, err)
		}
	}
}
