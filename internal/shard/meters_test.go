package shard

import (
	"bytes"
	"fmt"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

func TestAMeterEarnsOnceWhateverItsSessions(t *testing.T) {
	r := newRig(t)
	enrol := func(m meter, pending bool) {
		refs := m.refs()
		refs.Refs[0].Pending = pending
		r.execute(&commandpb.Command{Op: &commandpb.Command_Enrol{Enrol: refs}})
	}
	wantOne := func(when string) {
		for range 2 {
			if got := Meters(r.state); got != 1 {
				t.Errorf("%s, there are %d meters", when, got)
			}
			r.elect()
			Meters(r.state)
		}
	}
	first, second := newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
	second.DevEui = first.DevEui
	enrol(first, false)
	r.put(first)
	wantOne("at first")
	enrol(second, true)
	r.put(second)
	wantOne("with a pending session")
	enrol(second, false)
	r.execute(&commandpb.Command{Op: &commandpb.Command_Supersede{Supersede: first.refs()}})
	wantOne("with a replaced one")
}

func TestARestoreRefillsNoBucketOfPlain(t *testing.T) {
	r := newRig(t)
	backup := imageBytes(t, r.state)
	r.sendUnderWrongKeys(400, 1) // which takes all that one station may
	const roomFor = 2            // restores, in the cap
	var restored *rig
	for range roomFor + 1 {
		restored = newRig(t)
		restored.state = New(frame.Default(), &restored.readings, &restored.verdicts)
		restored.must(restored.state.Read(bytes.NewReader(backup)))
		restored.state.Reopen()
		restored.elect()
		backup = imageBytes(t, restored.state) // so the next restore knows of this one
		restored.sendUnderWrongKeys(400, 1)
	}
	knownbug.Expect(t, "restore-refills-plain", func() error {
		if again := restored.leader.Budget.Totals().PlainFailedTrials; again > 0 {
			return fmt.Errorf("after the third restore, %d trials were paid for with the same savings", again)
		}
		return nil
	})
}
