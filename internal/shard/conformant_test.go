package shard

import (
	"bytes"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// A line for `meters correct` need have neither the profile nor the payload.
func TestACorrectedConformantReadingLeavesOutItsTag(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Conformant, 0)
	r.put(mistyped(m))
	report := r.heard(m, 0, 0)
	report.Frame, _ = frame.AppendPHYPayload(nil, &m.session, frame.Uplink{Header: m.session.Usual, Payload: new(frame.TagKey).AppendPayload(nil, m.session.Usual, payload(0, 0))})
	r.offer(report)
	r.put(m)
	for name, forget := range map[string]func(*api.Reading){
		"nothing":                 func(*api.Reading) {},
		"its profile":             func(r *api.Reading) { r.Profile = 0 },
		"its profile and payload": func(r *api.Reading) { r.Profile, r.Payload = 0, nil },
	} {
		readings := r.delivered()
		forget(readings[0])
		if got := r.state.AppKeysFor(readings).Correct(readings).Readings; len(got) != 1 || !bytes.Equal(got[0].Payload, payload(0, 0)) {
			t.Errorf("a reading that lacks %s is corrected to %v", name, got)
		}
	}
}
