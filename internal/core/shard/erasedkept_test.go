package shard

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

func (r *rig) listErasure(m meter, onlyCheck bool) {
	r.execute(&control.Command{Op: &control.Command_Erase{Erase: &control.Erase{DevEuis: []uint64{m.DevEui}, OnlyCheck: onlyCheck}}})
}

func TestAnErasedTwinsKeptFramesDoNotGoToTheOther(t *testing.T) {
	r := newRig(t)
	gone, other := twins()
	gone.InUse = true
	r.put(other)
	r.put(gone)
	r.send(other, 10, 11)
	r.listErasure(gone, false)
	r.remove(gone)
	r.run(15 * time.Second)
	r.send(other, 12)
	r.wantCounters(other, 12)
	r.checkFollower()
}

func TestAFrameThatIsRebuiltAgainStaysErased(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	request := r.searched(m, 0, true)
	r.refusals(request.Reports)
	r.tryInVain(request)
	r.listErasure(m, false)
	r.elect()
	r.tryInVain(request)
	r.run(15 * time.Second)
	r.put(m)
	r.run(time.Second)
	r.wantCounters(m)
	r.checkFollower()
}

func TestTheCheckOfAnErasureWithholdsNothing(t *testing.T) {
	r := newRig(t)
	if r.listErasure(newMeter(1, frame.Lean, 0), true); r.state.Erased().Len() > 0 {
		t.Error("the meter is erased")
	}
}

func TestErasingAFormerEUISparesTheMetersLaterFrames(t *testing.T) {
	r := newRig(t)
	former, m := twins()
	r.put(former)
	r.remove(former)
	r.put(m)
	r.remove(m)
	r.send(m, 10, 11)
	r.listErasure(former, false)
	r.put(m)
	r.run(15 * time.Second)
	knownbug.Expect(t, "erasing-old-eui-loses-frames", func() error {
		if len(r.readings) != 2 {
			return fmt.Errorf("%d of 2 were delivered", len(r.readings))
		}
		return nil
	})
}
