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

// tryConformant is try for a listing of readings.
func (c *checks) tryConformant(now time.Duration, request *peerpb.Candidates) bool {
	listing, layout := request.Listing, c.shard.Format.Layout(frame.Plain)
	n := len(listing.Readings) / max(len(listing.Chances), 1)
	var copies []repair.Copy
	readings := verify.Readings{Station: lastOf(request.Reports).Payer(), FCnt: listing.Fcnt, Clear: listing.Readings, Chances: listing.Chances, Early: request.Early}
	readings.Unusual = cmp.Or(float64(listing.Unusual), 1)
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
