package leader

import (
	"cmp"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/verify"
)

// provesPayloadTags reports whether it has the keys that a session's conformant frames need.
func (t *term) provesPayloadTags(m record.Session) bool {
	return t.FleetKey != nil && m.Profile() == frame.Conformant && !record.LacksAppSKey(m)
}

// payloadTags checks those of conformant meters.
type payloadTags struct{ *term }

// proofOfIntact is proof for tryIntact.
func (t payloadTags) proofOfIntact(result verify.Result, r record.Report, layout *frame.Layout) entry.Proof {
	return t.addTo(t.proof(result), layout, r.Frame(), r)
}

// addTo adds to the proof of a standard frame whether its payload begins with a tag. Replicas have no
// fleet key, and a registration may be wrong, so only this takes a tag off a reading.
//
// A payload whose tag does not hold is delivered whole. But if only a tag explains its length, and this node lacks
// the fleet key or the meter's last tag has held, a key is at fault. The frame then waits, so that no reading gains 8 bytes.
func (t payloadTags) addTo(p entry.Proof, layout *frame.Layout, data, reports []byte) entry.Proof {
	m := t.shard.Sessions.At(p.Session)
	if !layout.IsStandard() || t.FleetKey == nil && !sendsTags(m) {
		return p
	}
	due := t.isDue(m, data)
	if !sendsTags(m) && (!due || !t.shard.Level().Has(levels.ConformantFrames)) { // its firmware may have changed before its registration
		return p
	}
	keys := m.Keys(p.Usual)
	if keys.AppSKey = *cmp.Or(t.shard.Sessions.KeyOf(p.Session, p.FCnt, reports), &keys.AppSKey); keys.AppSKey.IsWithheld() {
		return p
	}
	var space [frame.MaxSize]byte
	u, eui := layout.Decrypt(space[:0], data, &keys, p.FCnt), frame.EUI64(m.EUI())
	if t.FleetKey != nil {
		if key := t.FleetKey.TagKey(eui); key.HasTag(&u) || due && t.FleetKey.HasAnyTag(eui, u.Header.Port, u.Payload) {
			p.Usual = p.Usual.WithPayloadTag(record.TagHolds)
			return p
		}
	}
	if whole, registered := t.shard.Sessions.Ways().HeaderFor(m, len(u.Payload)); registered && whole.Header().Port == u.Header.Port {
		return p
	}
	if heard, _ := m.HeardIn(); due && (t.FleetKey == nil || heard == frame.Conformant) {
		p.Usual = p.Usual.WithPayloadTag(record.TagInDoubt)
	}
	return p
}

func sendsTags(m record.Session) bool { return m.Uses(frame.Conformant) }

func (t payloadTags) isDue(m record.Session, data []byte) bool {
	u, ok := frame.SplitPHYPayload(data, 0)
	return ok && t.shard.Sessions.Ways().HasRoomForTag(m, u.Header.Port, len(u.Payload))
}

// mayHaveWaited reports whether a kept standard frame may be one whose tag an earlier leader had no key for.
func (t payloadTags) mayHaveWaited(addr frame.DevAddr, data []byte) bool {
	for r := range t.shard.Sessions.Find(addr) {
		if m := t.shard.Sessions.At(r); t.FleetKey != nil && sendsTags(m) && t.isDue(m, data) {
			return true
		}
	}
	return false
}
