package shard

import (
	"bytes"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

func (r *rig) disable(m meter) {
	r.execute(&commandpb.Command{UnixMs: r.now.Milliseconds(), Op: &commandpb.Command_End{End: &commandpb.SessionRefs{Refs: m.refs().Refs, KeepSettings: true}}})
}

func (r *rig) wake(m meter) {
	r.execute(&commandpb.Command{UnixMs: r.now.Milliseconds(), Op: &commandpb.Command_Wake{Wake: m.refs()}})
}

func TestADisabledMetersKeptFramesComeWhenItsOldKeysWake(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.send(m, 1)
	r.disable(m)
	r.send(m, 0, 1, 2)
	r.wantCounters(m, 1)
	r.wake(m)
	r.run(time.Second)
	r.wantCounters(m, 1, 0, 2)
	r.checkFollower()
}

func TestRemovingADisabledMeterErasesItsKeys(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	m.AppSKey = []byte("a key to look for")[:16]
	r.put(m)
	if r.disable(m); !bytes.Contains(imageBytes(t, r.state), m.AppSKey) {
		t.Fatal("an image does not show the key")
	}
	if r.removeForGood(m); bytes.Contains(imageBytes(t, r.state), m.AppSKey) {
		t.Error("the key is still stored")
	}
}

func TestDormantKeysFollowTheirSessionsThroughASplit(t *testing.T) {
	const meters = 16
	r, delivered := newRig(t), 0
	for eui := range uint64(meters) {
		r.put(newMeter(1+eui, frame.Lean, 0))
		r.disable(newMeter(1+eui, frame.Lean, 0))
	}
	r.execute(&commandpb.Command{Op: &commandpb.Command_Split{Split: &commandpb.Split{Range: &api.HashRange{Of: 1}, Children: []uint32{2, 3}}}})
	for _, half := range r.state.TakeHalves() {
		child := newRig(t)
		child.state = half.State(&child.readings, &child.verdicts)
		child.elect()
		child.wait(time.Second)
		for eui := range uint64(meters) {
			m := newMeter(1+eui, frame.Lean, 0)
			child.wake(m)
			child.offer(child.heard(m, 0, 0))
			delivered += len(child.countersOf(m))
		}
	}
	if delivered != meters {
		t.Errorf("%d of %d meters delivered", delivered, meters)
	}
}
