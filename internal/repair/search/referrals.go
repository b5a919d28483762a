package search

import (
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/derived/arrivals"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/repair/infer"
	"fernmoor.example/reweave/internal/repair/predict"
	"fernmoor.example/reweave/internal/repair/trellis"
	"fernmoor.example/reweave/internal/shard/record"
)

// A group is first compared with the history of the meters at the addresses that
// its copies show. If none of them sent it, each copy is looked up in the index
// of senders, and referred to the shard of any meter that may have. That shard's
// leader adds it to its own pool, where it also meets any sibling with a sound address.
//
// A node knows the senders and the deliveries of its own replicas only. So in a large cluster
// it advertises the copy at once, and the other nodes look it up as it has.

// senders returns the meters that came with a copy.
func (c *Copy) senders() []infer.Sender {
	if c.Request != nil {
		return c.Request.Senders
	}
	return c.Referred
}

// repeatsReferral reports whether two referrals have brought the same bytes.
func (c *Copy) repeatsReferral(earlier *Copy) bool {
	return len(c.Referred) > 0 && len(earlier.Referred) > 0 && slices.Equal(c.Report.Frame(), earlier.Report.Frame())
}

// passedOn has the recent referrals of copies that had come by referral themselves. Each comes back
// as a new Copy, and look-alikes can hide the earlier one in the index, so only this ends their rounds. The pool's lock guards it.
type passedOn struct {
	seen  map[referral]bool
	since time.Duration
}

type referral struct {
	station, report uint64
	to              frame.NwkAddr
}

// add reports whether a referral is new. It forgets them all now and then, since a second pass may search a copy again.
func (p *passedOn) add(now time.Duration, c *Copy, to frame.NwkAddr) bool {
	const most = 1 << 14
	if p.seen == nil || len(p.seen) == most || now-p.since > timing.Deadline {
		*p = passedOn{map[referral]bool{}, now}
	}
	one := referral{c.Report.Station(), c.Report.ID(), to}
	isNew := !p.seen[one]
	p.seen[one] = true
	return isNew
}

// claim refers a copy to the shard that seems to have delivered its transmission, and reports whether
// that is news. It is only a hint, so the copy waits a little for the answer, and then goes on like any other.
func (p *Pool) claim(c *Copy) bool {
	addr, ok := p.cfg.Arrivals.Sender(c.Report.Layout(p.cfg.Format), c.Report.Frame())
	return ok && p.refer(c, addr)
}

// referTo leaves a copy that a finding may explain to the meter's leader, which knows more than the bytes. It reports whether that hands the copy back.
func (p *Pool) referTo(finding []byte, c *Copy) (handedBack bool) {
	f, err := record.ParseFinding(finding)
	if err != nil {
		return false
	}
	l, intact := p.cfg.Lengths().Identify(f.Frame)
	return intact && p.referOnce(c, l.NwkAddr(f.Frame))
}

// referOnce is refer for a copy that may have come by referral. It reports whether it has handed that back to the leader
// that it came from. That one either explains it or sends it again, so the copy here needs no more search.
func (p *Pool) referOnce(c *Copy, addr frame.NwkAddr) (handedBack bool) {
	if len(c.Referred) > 0 && !p.passedOn.add(p.now(), c, addr) {
		return false
	}
	return p.refer(c, addr) && len(c.Referred) > 0 && c.Referred[0].Addr.NwkAddr() == addr
}

// review comes before a copy's search in some lane, and may make that needless. Nobody tells a lone copy that came by referral
// of a clean sibling. So once its frame seems delivered, it is handed back and forgotten. The pool's lock must be held.
func (p *Pool) review(c *Copy, l lane) {
	if p.settled(c) || l == quickLane || len(c.Referred) == 0 || c.plain || len(c.group.copies) != 1 || c.group.copies[0] != c {
		return
	}
	addr, ok := p.cfg.Arrivals.Sender(c.Report.Layout(p.cfg.Format), c.Report.Frame())
	if ok && addr == c.Referred[0].Addr.NwkAddr() && p.referOnce(c, addr) {
		p.index.remove(c)
		p.copies.Add(-1)
	}
}

// ReferTo is referTo for a copy that is not in the pool.
func (p *Pool) ReferTo(finding []byte, shard int, number uint64, r record.Report) {
	p.referTo(finding, &Copy{Shard: shard, Number: number, Report: r, arrived: p.now()})
}

// refer asks the leader of an address about a copy, unless that has been asked already.
func (p *Pool) refer(c *Copy, addr frame.NwkAddr) bool {
	if c.referred && addr == c.referredTo {
		return false
	}
	stray := p.stray(c)
	stray.Sender, c.referred, c.referredTo = uint32(addr), true, addr
	p.cfg.Refer(stray)
	return true
}

// noteSenders copies out what identify needs of a group. The pool's lock must be held.
func (t *task) noteSenders(g *group, hurried bool) {
	for _, c := range slices.Backward(g.copies) { // the newest has the newest traces
		for _, s := range c.senders() {
			if !slices.ContainsFunc(t.senders, func(other infer.Sender) bool {
				return other.Session == s.Session && other.Addr == s.Addr && other.AppKey == s.AppKey && other.Layout == s.Layout
			}) {
				t.senders = append(t.senders, s)
			}
		}
		// A foreign frame is a meter's only if its end was hit, and then its address seldom is too. A plain one has its prefix beside its address.
		if c.unmatched && c.Request != nil && !c.sought() && (!c.Request.Foreign || !hurried || c.plain) {
			t.unsought = append(t.unsought, c)
		}
		c.unmatched = false
	}
}

// identify looks for the sender of w.copies, in the cheapest ways first. It reports whether
// to put the search off, since a referral may make it needless or it will probably fail.
func (w *Worker) identify() (putOff bool) {
	if w.pick(w.picker.PickNear) {
		return false
	}
	referred := w.seek()
	if w.lane == quickLane && !w.match.Found() && (referred || (len(w.advertised) > 0 || !w.calm()) && w.predictionKnowsBetter()) {
		return true
	}
	w.pickFurther()
	return false
}

// Trying a meter's further counters takes furtherWork for each copy. From crowdFrom meters on, that has a price: nearly all such copies are
// noise, since a leader names just one meter if it has missed only a few readings.
const furtherWork, crowdFrom = 5_000, 3

func (w *Worker) pickFurther() {
	if len(w.senders) < crowdFrom || w.copy.again() {
		w.pick(w.picker.Pick)
	} else if a := &w.prices.crowd; a.allows(w.cfg.Level()) {
		if a.add(int64(-furtherWork * len(w.senders) * len(w.copies))); w.pick(w.picker.Pick) {
			a.noteFind(w.cfg.Level())
		}
	}
}

// seek looks up the copies that have not been, here or else on other nodes. It reports whether this node has referred any.
func (w *Worker) seek() (referred bool) {
	for _, c := range w.unsought {
		if w.cfg.Seek(w.stray(c)) {
			referred = true
		} else if w.partial() && !c.foreign() {
			w.advertised, w.advertisedAfter = append(w.advertised, c), w.reroutes()
			w.cfg.Advertise(w.stray(c))
		}
	}
	return referred
}

// pick betters the match if it can, and reports whether that is then certain.
func (w *Worker) pick(among func(infer.Match, []repair.Copy, []infer.Sender) infer.Match) bool {
	if len(w.senders) > 0 && !w.match.Certain() {
		if better := among(*w.match, w.copies, w.senders); better.Likeness > w.match.Likeness {
			w.match = new(better)
		}
	}
	return w.match.Certain()
}

// predictionKnowsBetter reports whether history would probably have known the sender, were the
// copies a meter's. It cannot know one at an address whose meters are all unpredictable.
func (w *Worker) predictionKnowsBetter() bool {
	return len(w.senders) > 0 || slices.ContainsFunc(w.voters, func(c *Copy) bool { return len(c.senders()) > 0 }) ||
		w.cfg.Predicts() && !slices.ContainsFunc(w.voters, func(c *Copy) bool { return c.Request != nil && c.showsMeter() })
}

var noMatch = new(infer.Match)

// betterMatch takes nil for none.
func betterMatch(a, b *infer.Match) *infer.Match {
	if a == nil || b != nil && b.Likeness > a.Likeness {
		return b
	}
	return a
}

func (g *group) certain() bool { return g.senderKnown || g.match != nil && g.match.Certain() }

// identified reports whether a match makes a group worth searching, whatever
// its copies look like. A fingerprint in the index adds to the likeness.
func identified(m *infer.Match, referred bool) bool {
	return m != nil && (m.Certain() || m.Found() && (referred || m.FCnt == m.Next))
}

func (g *group) referred() bool {
	return slices.ContainsFunc(g.copies, func(c *Copy) bool { return len(c.Referred) > 0 })
}

// Addresses returns the addresses, other than the one that it shows, of the meters
// that were expected to send what a frame carries. See seekNear for near.
func Addresses(index *predict.Index, lengths frame.Lengths, styles arrivals.Styles, r record.Report, near bool) []frame.NwkAddr {
	if near {
		return addressesNear(index, lengths, styles, r)
	}
	queries := Queries(make([]predict.Query, 0, 32), index, lengths, styles, r)
	index.Warm(queries)
	return index.Senders(nil, queries)
}

// Queries appends those that find a report's Addresses, in every layout of some styles that it may have.
func Queries(dst []predict.Query, index *predict.Index, lengths frame.Lengths, styles arrivals.Styles, r record.Report) []predict.Query {
	data := r.Frame()
	if plain := frame.FormatOf(frame.DefaultReadingLen).Layout(frame.Plain); r.CRC() != api.RadioCRC_RADIO_CRC_ABSENT {
		// Nobody need have registered its length.
		return index.QueriesOf(dst, func(n int) []byte { return trellis.Cipher(data, n) }, plain.NwkAddr(data))
	}
	var space [frame.MaxReadingLen]byte
	lookUp := func(l *frame.Layout) {
		if styles.Has(l) {
			dst = index.Queries(dst, l.AppendCipher(space[:0], data), l.NwkAddr(data))
		}
	}
	lean, strong := lengths.Layouts(len(data))
	if lean != nil && slices.Contains(lengths, lean.ReadingLen()) {
		lookUp(lean)
		lookUp(lean.Format().Layout(frame.Spread))
	}
	for _, n := range lengths {
		if frame.Carries(len(data), n) {
			late := frame.FullLayout(len(data), n, 0)
			lookUp(late)
			lookUp(late.InVersion(frame.EarlyVersion))
		}
	}
	if strong != nil {
		lookUp(strong)
	}
	return dst
}
