package shard

import (
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/verify"
)

func TestACrowdedAddressCostsTheTrialsThatTryingAllWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRig(t)
		var live []meter
		var all []verify.Meter
		for i := range rapid.Uint64Range(1, 9).Draw(t, "meters") {
			m := newMeter(i, frame.Lean, rapid.Uint32Range(0, 300).Draw(t, "next"))
			m.session.Addr, m.DevAddr = 0x26000000, 0x26000000
			r.put(m)
			if i%3 == 1 {
				r.execute(&commandpb.Command{Op: &commandpb.Command_End{End: m.refs()}})
			} else {
				live, all = append(live, m), append(all, verify.Meter{Session: &m.session, Next: m.NextFcnt})
			}
		}
		sender := rapid.SampledFrom(live).Draw(t, "sender")
		fcnt := sender.NextFcnt + rapid.Uint32Range(0, 100).Draw(t, "lost")
		report := r.heard(sender, fcnt, 0)
		if v := r.offer(report); v.GetDevEui() != sender.DevEui || v.GetFcnt() != fcnt || len(r.readings) != 1 {
			t.Fatalf("meter %d sent counter %d, and the verdict is %v", sender.DevEui, fcnt, v)
		}
		want := verify.Try(frame.Default().Layout(frame.Lean), report.Frame, all, verify.Window, len(all))
		if got := r.leader.Budget.Totals().FailedTrials; got != uint64(want.Failed) {
			t.Fatalf("%d failed trials were counted, of %d", got, want.Failed)
		}
	})
}

func TestANearerMeterOfAnotherLengthCostsNoTrial(t *testing.T) {
	r := newRig(t)
	sender, other := newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 5)
	other.DevAddr, other.ReadingBytes = sender.DevAddr, 24
	r.put(other)
	r.put(sender)
	r.offer(r.heard(sender, 5, 0))
	if got, failed := r.delivered(), r.leader.Budget.Totals().FailedTrials; len(got) != 1 || got[0].DevEui != sender.DevEui || failed > 0 {
		t.Errorf("delivered %v, after %d failed trials", got, failed)
	}
}
