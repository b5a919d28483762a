package shard

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
)

func TestARestoreClosesJustTheCountersThatWereUsed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r, m := newRig(t), newMeter(1, frame.Strong, 0)
		if rapid.Bool().Draw(t, "the backup has the meter") {
			r.put(m)
		}
		counters := rapid.SliceOfN(rapid.Uint32Range(0, 200), 1, 30)
		used, want := counters.Draw(t, "used"), map[uint32]bool{}
		r.state.Reopen()
		for _, fcnt := range used {
			r.state.Close(deliveryOf(m, fcnt))
		}
		r.lead()
		r.put(m)
		for _, fcnt := range append(counters.Draw(t, "spooled"), used...) {
			if reason := r.offer(r.heard(m, fcnt, 0)).Reason; reason == api.Reason_REASON_COUNTER_RESET {
				t.Fatalf("a copy of counter %d is taken for a reset", fcnt)
			}
			if !slices.Contains(used, fcnt) {
				want[fcnt] = true
			}
		}
		var got []uint32
		for _, reading := range r.delivered() {
			got = append(got, reading.Fcnt)
		}
		slices.Sort(got)
		if !slices.Equal(got, slices.Sorted(maps.Keys(want))) {
			t.Fatalf("delivered %v, want %v", got, want)
		}
		if lost := r.state.Totals().Tally().Lost; lost > 200 {
			t.Fatalf("%d readings count as lost", lost)
		}
	})
}

func deliveryOf(m meter, fcnt uint32) Delivery {
	return Delivery{EUI: m.DevEui, Session: record.SessionID(m.Meter), Addr: m.DevAddr, FCnt: fcnt}
}

func TestARestoreClosesWhatWasDeliveredUnderACorrectedEUI(t *testing.T) {
	r := newRig(t)
	typo, right := twins()
	r.put(typo)
	r.state.Reopen()
	r.state.Close(deliveryOf(right, 11))
	r.lead()
	if got := r.send(typo, 11, 12); !slices.Equal(got, [][2]uint64{{typo.DevEui, 12}}) {
		t.Fatalf("delivered %v", got)
	}
}

func TestARestoreClosesTheKeptFramesThatWereOwed(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 4)
	for fcnt := range uint32(4) {
		r.offer(r.heard(m, fcnt, 0))
	}
	r.wait(timing.HoldAtMost)
	r.state.lifecycle.put(&commandpb.Put{Meters: []*api.Meter{m.Meter}, Replaces: []bool{true}}, sessions.NewTombstones())
	r.state.Reopen()
	r.state.Close(deliveryOf(m, 0))
	r.state.Close(deliveryOf(m, 1))
	r.lead()
	r.run(time.Second)
	r.wantCounters(m, 2, 3)
}

func TestARestoreCountsNoLateReadingAsLost(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Strong, 0)
	r.put(m)
	r.offer(r.heard(m, 0, 0))
	r.state.Reopen()
	for _, fcnt := range []uint32{6, 1, 2, 4, 5, 5} {
		r.state.Close(deliveryOf(m, fcnt))
	}
	if lost := r.state.Totals().Tally().Lost; lost != 1 {
		t.Errorf("%d readings count as lost, and only counter 3 never came", lost)
	}
}

// rekeyedAfterTheBackup returns a restored shard, and its meter as it is now.
func rekeyedAfterTheBackup(t *testing.T) (*rig, meter) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	old := m
	old.Meter = proto.CloneOf(m.Meter)
	old.AppSKey[0]++
	r.put(old)
	r.state.Reopen()
	return r, m
}

func TestARestoreSuspendsASessionWhoseAppSKeyHasChangedSince(t *testing.T) {
	r, m := rekeyedAfterTheBackup(t)
	d := deliveryOf(m, 0).WithAppSKey(new(new(frame.Key(m.AppSKey)).Fingerprint().String()))
	if !r.state.Close(d) {
		t.Error("the change went unnoticed")
	}
	r.lead()
	if got := r.send(m, 0, 1); len(got) > 0 {
		t.Fatalf("delivered %v under the old key", got)
	}
	r.put(m)
	r.run(time.Second)
	r.wantCounters(m, 1)
	if !bytes.Equal(r.delivered()[0].Payload, payload(1, 0)) {
		t.Error("the payload is garbage")
	}
	if r.state.Close(d) {
		t.Error("the same key counts as a change")
	}
}
