package leader

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/repair/infer"
	"fernmoor.example/reweave/internal/repair/trellis"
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
// A payload whose tag does not hold is delivered whole. But if a tag is due there, and this node lacks
// the fleet key or the meter's last tag has held, a key is at fault. The frame then waits, so that no reading gains 8 bytes.
func (t payloadTags) addTo(p entry.Proof, layout *frame.Layout, data, reports []byte) entry.Proof {
	m := t.shard.Sessions.At(p.Session)
	if m.Profile() != frame.Conformant || !layout.IsStandard() {
		return p
	}
	keys := m.Keys(p.Usual)
	if keys.AppSKey = *cmp.Or(t.shard.Sessions.KeyOf(p.Session, p.FCnt, reports), &keys.AppSKey); keys.AppSKey.IsWithheld() {
		return p
	}
	var space [frame.MaxSize]byte
	u, eui := layout.Decrypt(space[:0], data, &keys, p.FCnt), frame.EUI64(m.EUI())
	due := t.shard.Sessions.Ways().ExpectsTag(m, u.Header.Port, len(u.Payload))
	if t.FleetKey != nil {
		if key := t.FleetKey.TagKey(eui); key.HasTag(&u) || due && t.FleetKey.HasAnyTag(eui, u.Header.Port, u.Payload) {
			p.Usual = p.Usual.WithPayloadTag(record.TagHolds)
			return p
		}
	}
	if heard, _ := m.HeardIn(); due && (t.FleetKey == nil || heard == frame.Conformant) {
		p.Usual = p.Usual.WithPayloadTag(record.TagInDoubt)
	}
	return p
}

// tryConformant is try for a listing of readings.
func (c *checks) tryConformant(now time.Duration, request *peerpb.Candidates) bool {
	listing, layout := request.Listing, c.shard.Format.Layout(frame.Plain)
	n := len(listing.Readings) / max(len(listing.Chances), 1)
	var copies []repair.Copy
	readings := verify.Readings{Station: lastOf(request.Reports).Payer(), FCnt: listing.Fcnt, Clear: listing.Readings, Chances: listing.Chances, Early: request.Early}
	for r := range record.Reports(request.Reports) {
		data := r.Frame()
		if len(data) == len(lastOf(request.Reports).Frame()) && len(copies) < repair.MaxCopies && !slices.ContainsFunc(readings.Copies, func(o []byte) bool { return slices.Equal(o, data) }) {
			copies, readings.Copies = append(copies, repair.Copy{Frame: data, SF: r.SF()}), append(readings.Copies, data)
		}
	}
	if len(listing.Chances) == 0 || len(listing.Chances) > infer.MostListed || !trellis.Fits(len(readings.Copies[0]), n+frame.PayloadTagLen) {
		return false
	}
	readings.WholeTag = infer.WholeTagEvidence(len(copies))
	readings.Evidence = func(sent []byte) (tag, mic float64) { return infer.Evidence(copies, sent, n) }
	for row := range c.shard.Sessions.Find(frame.DevAddr(listing.Addr)) {
		m := c.shard.Sessions.At(row)
		usual, registered := c.shard.Sessions.Ways().HeaderFor(m, n)
		if m.ID() != listing.Session || !m.Usable() || !registered || !c.provesPayloadTags(m) {
			continue
		}
		keys := m.Keys(usual)
		keys.Usual.Confirmed = listing.Confirmed
		readings.Session, readings.TagKey = &keys, c.FleetKey.TagKey(frame.EUI64(m.EUI()))
		if sent, ok := c.Budget.Conformant(now, &readings); ok {
			return c.recover(now, request, &peerpb.Candidate{Frame: sent}, layout, entry.Proof{Session: row, FCnt: listing.Fcnt, Usual: m.Usual()})
		}
	}
	return false
}
