package shard

import (
	"bytes"
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/derived"
)

// mistyped returns a meter as a list with a wrong AppSKey has it.
func mistyped(m meter) meter {
	wrong := newMeter(m.DevEui, m.session.Profile, 0)
	wrong.AppSKey = slices.Clone(m.AppSKey)
	wrong.AppSKey[15] ^= 1
	return wrong
}

func fingerprintOf(key []byte) []byte {
	f := (*frame.Key)(key).Fingerprint()
	return f[:]
}

func TestReadingsUnderAWrongAppSKeyCanBeToldAndCorrected(t *testing.T) {
	for _, profile := range []frame.Profile{frame.Plain, frame.Lean, frame.Spread, frame.Strong} {
		r, m := newRig(t), newMeter(1, profile, 0)
		r.put(mistyped(m))
		r.offer(r.heard(m, 0, 0))
		r.offer(r.heard(m, 1, 0))
		r.put(m)
		r.put(m)
		r.elect()
		r.offer(r.heard(m, 1, 0))
		r.offer(r.heard(m, 2, 0))
		if changes := r.state.AppKeyChanges(); changes != 1 {
			t.Errorf("%v: %d changes of key are counted", profile, changes)
		}
		readings := r.delivered()
		if len(readings) != 3 {
			t.Fatalf("%v: %d readings of 3 counters", profile, len(readings))
		}
		for i, key := range [][]byte{mistyped(m).AppSKey, mistyped(m).AppSKey, m.AppSKey} {
			if got := readings[i].AppSKeyFingerprint; !bytes.Equal(got, fingerprintOf(key)) {
				t.Errorf("%v: reading %d has the fingerprint %x, want %x", profile, i, got, fingerprintOf(key))
			}
		}
		corrected := r.state.AppKeysFor(readings).Correct(readings, nil).Readings
		if len(corrected) != 2 {
			t.Fatalf("%v: %d corrections", profile, len(corrected))
		}
		for i, c := range corrected {
			if !c.Correction || c.Offset != uint64(i) || !bytes.Equal(c.Payload, payload(uint32(i), 0)) || !bytes.Equal(c.AppSKeyFingerprint, fingerprintOf(m.AppSKey)) {
				t.Errorf("%v: correction %d is {%v}", profile, i, c)
			}
		}
	}
}

func TestReadingsOfAnEndedSessionAreCountedAsKeyless(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.offer(r.heard(m, 0, 0))
	r.state.lifecycle.end(m.refs())
	if found := r.state.AppKeysFor(r.delivered()).Correct(r.delivered(), nil); found.Keyless != 1 || len(found.Readings) != 0 {
		t.Errorf("found {%v}", found)
	}
}

func TestAMeterWithAWrongAppSKeyIsNamedUntilItHasTheRightOne(t *testing.T) {
	r, right, m := newRig(t), newMeter(1, frame.Plain, 0), newMeter(2, frame.Plain, 0)
	r.put(right)
	r.put(mistyped(m))
	for fcnt := range uint32(5) {
		r.offer(r.heard(right, fcnt, 0))
		r.offer(r.heard(m, fcnt, 0))
	}
	if looks := derived.Of(r.state).PayloadLooks()[0]; looks.Orderly != 5 || !slices.Equal(looks.RandomDevEuis, []uint64{2}) {
		t.Errorf("the payloads look like {%v}", looks)
	}
	r.put(m)
	if looks := derived.Of(r.state).PayloadLooks()[0]; looks.RandomMeters != 0 {
		t.Errorf("with the right key, the payloads look like {%v}", looks)
	}
}

// relay returns a relay's report of a frame that it passes on.
func (r *rig) relay(m meter, content []byte) *api.Report {
	phy, err := frame.AppendPHYPayload(nil, &m.session, frame.Uplink{Header: frame.Header{Port: frame.RelayPort}, Payload: content})
	r.must(err)
	return &api.Report{Frame: phy, DataRate: 9, Crc: api.RadioCRC_RADIO_CRC_GOOD}
}

func TestARelayedFrameIsNoReadingOfTheRelay(t *testing.T) {
	r, m, content := newRig(t), newMeter(1, frame.Plain, 0), []byte("another device's uplink")
	r.put(m)
	report := r.relay(m, content)
	r.offer(report)
	got := r.delivered()[0]
	if !got.Relayed || got.Payload != nil || got.AppSKeyFingerprint != nil || !bytes.Equal(got.RelayedPayload, content) || !bytes.Equal(got.PhyPayload, report.Frame) {
		t.Errorf("the frame is served as {%v}", got)
	}
}
