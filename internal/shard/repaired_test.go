package shard

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
)

// repairedDelivery is a reading that a store has with its evidence.
func (r *rig) repairedDelivery(m meter, fcnt uint32) Delivery {
	d := deliveryOf(m, fcnt)
	d.Evidence = &api.Reading{DevAddr: m.DevAddr, Profile: m.Profile, TimeUnixMs: 1234, RebuiltFrame: r.heard(m, fcnt, 0).Frame, Receptions: []*api.Reception{
		{Station: 5, Report: damaged(r.heard(m, fcnt, 0))}, {Station: 6, Report: damaged(r.heard(m, fcnt, 0))},
	}}
	return d
}

func TestARepairedReadingComesAgainWithoutItsCopies(t *testing.T) {
	for _, profile := range []frame.Profile{frame.Plain, frame.Lean, frame.Spread, frame.Strong, frame.Full} {
		for _, inBackup := range []bool{true, false} {
			r, m := newRig(t), newMeter(1, profile, 0)
			if inBackup {
				r.put(m)
			}
			w := r.witness("table", "topic")
			w.Add(r.repairedDelivery(m, 1), table1)
			w.Add(r.repairedDelivery(m, 2), table1)
			w.Add(r.repairedDelivery(m, 2), topic1)
			w.Finish()
			r.elect()
			if r.run(time.Minute); !inBackup {
				r.put(m)
				r.run(time.Minute)
			}
			if len(r.readings) != 1 {
				t.Fatalf("as %v, the readings are %v", profile, r.delivered())
			}
			got := r.delivered()[0]
			if !got.Recovered || !bytes.Equal(got.Payload, payload(1, 0)) || got.TimeUnixMs != 1234 || len(got.Receptions) != 2 || got.Receptions[1].Station != 6 ||
				r.doubts()[1] != (record.Doubt{Is: true, StoredBy: table1}) || r.state.Kept().Waiting > 0 {
				t.Errorf("as %v, it is %v, with the doubts %v", profile, got, r.doubts())
			}
		}
	}
}

func TestNoKeptFrameIsTriedWhileTheShardIsShut(t *testing.T) {
	r, m, shut := newRig(t), newMeter(1, frame.Lean, 0), true
	r.put(m)
	w := r.witness("broker")
	w.Add(r.repairedDelivery(m, 1), table1)
	w.Finish()
	r.elect()
	r.leader.Shut = func() bool { return shut }
	if r.run(time.Minute); len(r.readings) > 0 {
		t.Fatal("it was delivered before the operator could repeat an erasure")
	}
	shut = false
	if r.run(time.Minute); len(r.readings) != 1 {
		t.Errorf("the open shard delivered %v", r.delivered())
	}
}

func TestAShutShardSortsItsKeptFramesForASplit(t *testing.T) {
	r, m, shut := newRig(t), newMeter(1, frame.Lean, 0), true
	r.put(m)
	w := r.witness("broker")
	w.Add(r.repairedDelivery(m, 1), table1)
	w.Finish()
	r.elect()
	r.leader.Shut = func() bool { return shut }
	if r.run(time.Second); r.leader.Retrying() {
		t.Error("it asks for ticks that it will not use")
	}
	if r.ask(splitOf(codec.Range{Of: 1}, 2, 3)) != Unready {
		t.Fatal("it was split before it knew its kept frames' sides")
	}
	r.run(time.Minute)
	if _, from, to := r.state.kept.Unsorted(); from < to || len(r.readings) > 0 {
		t.Fatalf("the frames from %d to %d are not sorted, and it delivered %v", from, to, r.delivered())
	}
	shut = false
	if r.run(time.Minute); len(r.readings) != 1 {
		t.Errorf("the open shard delivered %v", r.delivered())
	}
}

// The copy is held for seconds, and its verdict is in no backup. Stations send only what was acknowledged since the backup.
func TestACopyFromBeforeTheBackupCanStillBeSearched(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	early := damaged(r.heard(m, 1, 0))
	r.offer(early)
	r.run(time.Minute)
	var backup bytes.Buffer
	image := r.state.CaptureForBackup()
	defer image.Release()
	r.must(image.Write(&backup))
	knownbug.Expect(t, "unstored-repair-is-lost", func() error {
		if !bytes.Contains(backup.Bytes(), early.Frame) && len(r.kept) == 0 {
			return errors.New("neither the backup's state nor its kept frames have the copy")
		}
		return nil
	})
}

func TestEvidenceThatHasBeenChangedMakesNoReading(t *testing.T) {
	other := newMeter(1, frame.Lean, 0)
	other.session.NwkSKey[0]++
	for name, change := range map[string]func(*rig, *api.Reading){
		"another key's frame": func(r *rig, e *api.Reading) { e.RebuiltFrame = r.heard(other, 1, 0).Frame },
		"a damaged frame":     func(_ *rig, e *api.Reading) { e.RebuiltFrame[20]++ },
		"no frame":            func(_ *rig, e *api.Reading) { e.RebuiltFrame = nil },
		"no profile":          func(_ *rig, e *api.Reading) { e.Profile = api.Profile_PROFILE_UNSPECIFIED },
		"another profile":     func(_ *rig, e *api.Reading) { e.Profile = api.Profile_PROFILE_PLAIN },
		"another address":     func(_ *rig, e *api.Reading) { e.DevAddr++ },
		"no copies":           func(_ *rig, e *api.Reading) { e.Receptions = nil },
		"a short copy":        func(_ *rig, e *api.Reading) { e.Receptions[1].Report.Frame = []byte{1} },
		"an empty copy":       func(_ *rig, e *api.Reading) { e.Receptions[0].Report = nil },
	} {
		r, m := newRig(t), newMeter(1, frame.Lean, 0)
		r.put(m)
		w, d := r.witness("broker"), r.repairedDelivery(m, 1)
		change(r, d.Evidence)
		w.Add(d, table1)
		w.Finish()
		r.elect()
		if r.run(time.Minute); len(r.readings) > 0 {
			t.Errorf("%s gave %v", name, r.delivered())
		}
		r.send(m, 1)
		r.wantCounters(m, 1)
	}
}
