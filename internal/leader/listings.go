package leader

import (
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

// A trial of a listing has the readings, and the distinct copies that they are weighed against.
type listingTrial struct {
	*checks
	verify.Readings
	now        time.Duration
	copies     []repair.Copy
	readingLen int
}

// tryListing is try for a listing of readings, whose copies have some layout.
func (c *checks) tryListing(now time.Duration, request *peerpb.Candidates, layout *frame.Layout) bool {
	listing, newest := request.Listing, lastOf(request.Reports)
	if len(listing.Chances) == 0 || len(listing.Chances) > infer.MostListed {
		return false
	}
	t := listingTrial{checks: c, now: now, readingLen: len(listing.Readings) / len(listing.Chances)}
	t.Readings = verify.Readings{Station: newest.Payer(), FCnt: listing.Fcnt, Clear: listing.Readings, Chances: listing.Chances, Early: request.Early}
	for r := range record.Reports(request.Reports) {
		data := r.Frame()
		if len(data) == len(newest.Frame()) && len(t.copies) < repair.MaxCopies && !slices.ContainsFunc(t.Copies, func(o []byte) bool { return slices.Equal(o, data) }) {
			t.copies, t.Copies = append(t.copies, repair.Copy{Frame: data, SF: r.SF()}), append(t.Copies, data)
		}
	}
	for row := range c.shard.Sessions.Find(frame.DevAddr(listing.Addr)) {
		m := c.shard.Sessions.At(row)
		usual, registered := c.shard.Sessions.Ways().HeaderFor(m, t.readingLen)
		if m.ID() != listing.Session || !m.Usable() || !registered {
			continue
		}
		var sent []byte
		if layout.IsStandard() {
			sent, usual = t.asConformant(m, usual, listing.Confirmed), m.Usual()
		} else {
			sent, usual = t.asEarly(m, usual)
		}
		if sent != nil {
			return c.recover(now, request, &peerpb.Candidate{Frame: sent}, layout, entry.Proof{Session: row, FCnt: listing.Fcnt, Usual: usual})
		}
	}
	return false
}

func (t *listingTrial) asConformant(m record.Session, usual record.Usual, confirmed bool) (sent []byte) {
	if !t.provesPayloadTags(m) || !trellis.Fits(len(t.Copies[0]), t.readingLen+frame.PayloadTagLen) {
		return nil
	}
	t.Session = new(m.Keys(usual))
	t.Session.Usual.Confirmed = confirmed
	return t.Budget.Conformant(t.now, &verify.Conformant{
		Readings: t.Readings, TagKey: t.FleetKey.TagKey(frame.EUI64(m.EUI())), WholeTag: infer.WholeTagEvidence(len(t.copies)),
		Evidence: func(sent []byte) (tag, mic float64) { return infer.Evidence(t.copies, sent, t.readingLen) },
	})
}

// asEarly also returns how the frame is to be read.
func (t *listingTrial) asEarly(m record.Session, usual record.Usual) (sent []byte, _ record.Usual) {
	size := len(t.Copies[0])
	form, fits := frame.FormOf(size, t.readingLen)
	if !fits || !m.Uses(frame.Full) || m.Version() < frame.EarlyVersion || record.LacksAppSKey(m) {
		return nil, usual
	}
	usual = usual.In(frame.Full, form).InVersion(frame.EarlyVersion)
	t.Session = new(m.Keys(usual))
	layout := frame.FullLayout(size, t.readingLen, 0).ForTag()
	return t.Budget.EarlyTag(t.now, &verify.EarlyTag{
		Readings: t.Readings, Layout: layout, SF: t.copies[0].SF,
		Evidence: func(sent []byte) float64 { return infer.TagEvidence(layout, t.copies, sent) },
	}), usual
}
