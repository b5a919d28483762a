package search

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/repair/infer"
	"fernmoor.example/reweave/internal/repair/trellis"
)

// searchConformant offers the readings that a sender may have put in a conformant frame. Trials of its tag are as
// cheap as those of a full frame's, so the likeliest few are offered at once. The long list waits for the siblings.
func (w *Worker) searchConformant(who trellis.Identity) {
	note(&w.earlyTags.standard)
	effort, layout := repair.Quick, w.cfg.Format.Layout(frame.Plain)
	switch level := w.cfg.Level(); {
	case w.lane == plainLane && level == admit.Calm && who.Match.Model != nil: // a longer list takes more time, and no more risk
		effort = repair.Deep
	case w.lane == plainLane:
		effort = repair.Full
	case level >= admit.Defer && !who.Listens:
		return
	}
	w.copies = w.copies[:0]
	for _, c := range w.voters {
		if data := c.Report.Frame(); len(data) == len(w.voters[0].Report.Frame()) {
			w.copies = append(w.copies, repair.Copy{Frame: data, SF: c.Report.SF()})
		}
	}
	w.offerListing(layout, &who.Match, w.searcher.List(w.copies, &who.Match, w.trellis.Header(), effort), who.Listens, effort == repair.Quick)
	w.likely = true
}

// searchEarlyTag is the last try for a full frame of version 3. Its leader can weigh a part of the tag in one step, where the decoder would have to list every value of the rest.
func (w *Worker) searchEarlyTag(effort repair.Effort, likely bool) {
	m := w.match
	if !m.Found() || !m.Layout.IsEarly() {
		return
	}
	if note(&w.earlyTags.full); effort == repair.Quick || likely || w.brief || !w.calm() {
		return
	}
	if listing := w.searcher.ListEarly(w.copies, m); listing != nil {
		w.offerListing(m.Layout.Code(), m, listing, false, false)
	}
}

func (w *Worker) offerListing(layout *frame.Layout, m *infer.Match, listing *infer.Listing, confirmed, early bool) {
	w.begin(layout)
	w.request.Early = early
	w.request.Listing = &peerpb.Listing{Session: m.Session, Addr: uint32(m.Addr), Fcnt: m.FCnt, Confirmed: confirmed, Readings: listing.Readings, Chances: listing.Chances}
	if m.Model != nil {
		w.request.ExpectedSession, w.request.ExpectedNext, w.request.Expected = m.Session, m.FCnt+1, w.searcher.Expected()
	}
	w.waiting, w.owners = append(w.waiting, &peerpb.Candidate{}), append(w.owners, w.cfg.Shards().OfAddr(m.Addr.NwkAddr()))
	w.send(false)
}
