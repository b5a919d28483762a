package shard

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

var fleetKey = &frame.FleetKey{Key: frame.Key{9}}

func newConformantRig(t *testing.T, key *frame.FleetKey) (*rig, meter) {
	return (&rig{t: t, fleetKey: key}).start(), newMeter(1, frame.Conformant, 0)
}

func (r *rig) offerPayload(m meter, fcnt uint32, payload []byte) {
	report := r.heard(m, fcnt, 0)
	report.Frame, _ = frame.AppendPHYPayload(nil, &m.session, frame.Uplink{FCnt: fcnt, Header: m.session.Usual, Payload: payload})
	r.admit(report)
	r.commit()
}

func withTag(m meter, ctrl frame.FCtrl, reading []byte) []byte {
	return new(fleetKey.TagKey(frame.EUI64(m.DevEui))).AppendPayload(nil, m.session.Usual, ctrl, reading)
}

func TestOnlyATagThatHoldsIsTakenOffWhateverLengthIsRegistered(t *testing.T) {
	r, m := newConformantRig(t, fleetKey)
	r.put(m)
	known, reading, long := (&frame.Uplink{Header: m.session.Usual}).KnownFCtrl(), payload(0, 0), append(payload(0, 0), make([]byte, frame.PayloadTagLen)...)
	for i, c := range []struct{ sent, want []byte }{
		{long, long},
		{reading, reading},
		{withTag(m, known, reading), reading},
		{withTag(m, frame.UnknownFCtrl, reading), reading},
		{withTag(m, known^0x20, reading), reading},
		{withTag(m, known, long), long},
		{withTag(m, known, reading[:32]), reading[:32]},
	} {
		r.offerPayload(m, uint32(i), c.sent)
		if all := r.delivered(); len(all) != i+1 || !bytes.Equal(all[i].Payload, c.want) || (all[i].Profile == api.Profile_PROFILE_CONFORMANT) != (len(c.want) < len(c.sent)) {
			t.Fatalf("payload %d, %x, is delivered as %v", i, c.sent, all[i:])
		}
	}
}

func TestALeaderWithoutTheRightFleetKeyLeavesTaggedReadingsWaiting(t *testing.T) {
	for name, wrong := range map[string]*frame.FleetKey{"none": nil, "another": {}} {
		r, m := newConformantRig(t, fleetKey)
		r.put(m)
		for fcnt, key := range []*frame.FleetKey{fleetKey, wrong, {Former: fleetKey}} {
			r.fleetKey = key
			r.elect()
			if fcnt < 2 {
				r.offerPayload(m, uint32(fcnt), withTag(m, frame.UnknownFCtrl, payload(0, 0)))
			}
			r.run(15 * time.Second)
			all := r.delivered()
			if len(all) != []int{1, 1, 2}[fcnt] || slices.ContainsFunc(all, func(r *api.Reading) bool { return !bytes.Equal(r.Payload, payload(0, 0)) }) {
				t.Fatalf("with %s for a key, under leader %d the readings are %v", name, fcnt, all)
			}
		}
	}
}

func TestATagIsTakenOffWhetherFirmwareOrRegistrationChangesFirst(t *testing.T) {
	r, m := newConformantRig(t, fleetKey)
	for fcnt, p := range []api.Profile{api.Profile_PROFILE_PLAIN, api.Profile_PROFILE_CONFORMANT, api.Profile_PROFILE_FULL, api.Profile_PROFILE_PLAIN} {
		m.Profile = p
		r.put(m)
		r.offerPayload(m, uint32(fcnt), withTag(m, frame.UnknownFCtrl, payload(0, 0)))
		if all := r.delivered(); len(all) != fcnt+1 || !bytes.Equal(all[fcnt].Payload, payload(0, 0)) {
			t.Fatalf("registered as %v, it has the readings %v", p, all)
		}
	}
}

func TestAnUntaggedReadingOfARegisteredLengthNeverWaits(t *testing.T) {
	r, m := newConformantRig(t, fleetKey)
	r.put(m)
	r.offerPayload(m, 0, withTag(m, frame.UnknownFCtrl, payload(0, 0)))
	long := make([]byte, frame.DefaultReadingLen+frame.PayloadTagLen)
	m.Profile, m.OtherFormats = api.Profile_PROFILE_PLAIN, []*api.UplinkFormat{{ReadingBytes: uint32(len(long)), Fport: m.Fport}}
	r.put(m)
	r.offerPayload(m, 1, long)
	if all := r.delivered(); len(all) != 2 || !bytes.Equal(all[1].Payload, long) {
		t.Errorf("it has the readings %v", all)
	}
}

// A line for `meters correct` need have neither the profile nor the payload.
func TestACorrectedConformantReadingLeavesOutItsTag(t *testing.T) {
	r, m := newConformantRig(t, fleetKey)
	r.put(mistyped(m))
	r.offerPayload(m, 0, withTag(m, 0x20, payload(0, 0)))
	r.put(m)
	for name, forget := range map[string]func(*api.Reading){
		"nothing":                 func(*api.Reading) {},
		"its profile":             func(r *api.Reading) { r.Profile = 0 },
		"its profile and payload": func(r *api.Reading) { r.Profile, r.Payload = 0, nil },
	} {
		readings := r.delivered()
		forget(readings[0])
		if got := r.state.AppKeysFor(readings).Correct(readings, fleetKey).Readings; len(got) != 1 || !bytes.Equal(got[0].Payload, payload(0, 0)) {
			t.Errorf("a reading that lacks %s is corrected to %v", name, got)
		}
	}
}
