package search

import (
	"encoding/binary"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/repair/trellis"
	"fernmoor.example/reweave/internal/shard/record"
)

// A failed trial of a plain frame costs a million times what a tagged one's does, and most damaged copies have a
// clean sibling on its way. So a Quick search only finds the sender, and candidates wait for plainLane, by when nearly all siblings have come.
// Only one that is all but certain, and can save its meter a retry, is offered at once. journal/plain-search.md has what that costs.
const (
	// plainWait leaves a search that is late the time to end before its copies are given up.
	plainWait = timing.Hold / 2
	// earlyChance is the least for a candidate that is offered before then. Its leader may ask for more.
	earlyChance = 0.99
	// Copies that are unlike, and give no candidate of soundChance together, may be of two transmissions.
	soundChance = 0.5
)

func (c *Copy) forTrellis() trellis.Copy {
	crc, hasCRC := c.Report.ReceivedCRC()
	return trellis.Copy{Frame: c.Report.Frame(), CRC: crc, HasCRC: hasCRC, SF: c.Report.SF()}
}

// usualOf returns the usual header of a finding's meter for readings of its length, if that has come with the copy.
func (c *Copy) usualOf(f *record.Finding) *frame.Header {
	for _, s := range c.senders() {
		if s.Session == f.Session && frame.PlainHeaderLen(f.Frame)+s.Layout.Profile().PayloadTagLen()+s.Layout.ReadingLen()+record.MICBytes == len(f.Frame) {
			return &s.Usual
		}
	}
	return nil
}

// mayJoin reports whether two copies seem to be of one transmission.
func (c *Copy) mayJoin(other *Copy) bool {
	return trellis.MayJoin(trellis.Shown{Frame: c.Report.Frame(), Addr: c.addr, Plain: c.plain}, trellis.Shown{Frame: other.Report.Frame(), Addr: other.addr, Plain: other.plain})
}

func (g *group) plain() bool { return len(g.copies) > 0 && g.copies[0].plain }

// mayHaveSender reports whether some meter has come with a copy, or the index of senders is yet to be asked.
func (g *group) mayHaveSender() bool {
	return slices.ContainsFunc(g.copies, func(c *Copy) bool { return c.unmatched || len(c.senders()) > 0 })
}

// introduce refers a plain copy to the address that its sibling shows, if that is a stray. A plain frame
// is solved only with its sender at hand, and a stray comes with none.
func (p *Pool) introduce(c, sibling *Copy) {
	if c.addr != sibling.addr && c.votes && sibling.votes && len(c.Referred) == 0 && sibling.Request == nil && len(sibling.Referred) == 0 {
		p.refer(c, sibling.addr)
	}
}

// alikeParts divides plain copies that only their headers have joined.
func alikeParts(copies []*Copy) (parts [][]*Copy) {
	for _, c := range copies {
		like := func(other *Copy) bool { return repair.Similar(c.Report.Frame(), other.Report.Frame()) }
		if at := slices.IndexFunc(parts, func(part []*Copy) bool { return slices.ContainsFunc(part, like) }); at >= 0 {
			parts[at] = append(parts[at], c)
		} else {
			parts = append(parts, []*Copy{c})
		}
	}
	return parts
}

func (w *Worker) identifyPlain() trellis.Identity {
	w.plainCopies = w.plainCopies[:0]
	for _, c := range w.voters {
		w.plainCopies = append(w.plainCopies, c.forTrellis())
	}
	return w.trellis.Identify(w.plainCopies, w.senders)
}

// searchPlain is search for plain frames.
func (w *Worker) searchPlain() {
	who := w.identifyPlain()
	if !who.Certain && !w.seek() && len(w.unsought) > 0 {
		w.seekNear(w.unsought[0])
	}
	w.senderKnown = who.Certain
	early := w.lane != plainLane
	if who.Match.Provable {
		// Without a prediction the tag shows little of the damage, and a received CRC may show more.
		if w.searchConformant(who); who.Match.Model != nil {
			return
		}
	}
	if early && (!who.Certain || !who.Listens || w.Wait() > patience) || !who.Promising && (early || w.cfg.Level() >= admit.Defer) {
		return
	}
	if !w.affordablePlain(who, early) {
		return
	}
	candidates := w.trellis.Candidates(w.lore.Load())
	if len(candidates) > 0 && (!early || candidates[0].Chances[0] >= earlyChance) {
		w.offerPlain(candidates)
	}
	if !early && !isSound(candidates) {
		w.searchParts()
	}
}

// plainWork is a quarter of what a search takes, so that a class is left out only if under one in 2,000 succeeds.
const plainWork = 25_000

// affordablePlain is affordable for plain frames, and pays at once.
func (w *Worker) affordablePlain(who trellis.Identity, early bool) bool {
	if slices.ContainsFunc(w.voters, (*Copy).again) {
		return true
	}
	var class plainClass
	for bit, has := range [...]bool{slices.ContainsFunc(w.plainCopies, func(c trellis.Copy) bool { return c.HasCRC }), who.Match.Model != nil, len(w.voters) > 1, early} {
		if has {
			class |= 1 << bit
		}
	}
	a := &w.prices.plain[class]
	if w.skipped = !a.allows(w.cfg.Level()); !w.skipped {
		w.account = a
		a.add(-plainWork)
	}
	return !w.skipped
}

func isSound(candidates []trellis.Candidate) bool {
	return len(candidates) > 0 && candidates[0].Chances[0] >= soundChance
}

// searchParts is for a backlog, where a meter's frames come together, and a damaged counter can join two of them.
func (w *Worker) searchParts() {
	all, parts := w.voters, alikeParts(w.voters)
	for i := 0; i < len(parts) && len(parts) > 1; i++ {
		w.voters = parts[i]
		w.identifyPlain()
		if candidates := w.trellis.Candidates(w.lore.Load()); isSound(candidates) {
			w.offerPlain(candidates)
		}
	}
	w.voters = all
}

func (w *Worker) offerPlain(candidates []trellis.Candidate) {
	layout := w.cfg.Format.Layout(frame.Plain)
	w.begin(layout)
	w.request.Early, w.likely = w.lane != plainLane, true
	if best := &candidates[0]; best.Expected != nil {
		w.request.ExpectedSession, w.request.ExpectedNext, w.request.Expected = best.Session, best.FCnt+1, best.Expected
	}
	for _, c := range candidates {
		w.add(layout, &peerpb.Candidate{
			Frame: binary.LittleEndian.AppendUint32(c.Body, c.MICs[0]), OtherMics: c.MICs[1:], Chances: c.Chances, NearChance: c.NearChance, Session: c.Session,
		})
	}
	w.send(false)
}
