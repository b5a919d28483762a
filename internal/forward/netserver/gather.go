package netserver

import (
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/forward"
)

const (
	// Copies that are reported within copiesWindow of the first go with it.
	// Their verdicts may take verdictLag longer than a reading to come.
	copiesWindow, verdictLag = 300 * time.Millisecond, 200 * time.Millisecond
	gatherFor                = copiesWindow + verdictLag
	// lingerFor is how long copies wait for a reading that is held up.
	lingerFor = 3 * time.Second
	// maxCopies bounds the memory that one frame can take.
	maxCopies = 64
	// maxBehind readings of a shard go out before a retransmission could overtake them.
	maxBehind = 256
)

// transmission is a standard frame, and the receptions that it is to pass for.
type transmission struct {
	phyPayload []byte
	copies     []heard
	item       *forward.Item // nil for a retransmission
	// gathered means that the audit feed was being read when its copies came.
	gathered bool
}

// gathering is what has come of one frame, from both feeds.
type gathering struct {
	uplink
	transmission
	shard  uint32
	opened time.Time
	// mayBeFirst means that a copy was not called a retransmission, so a reading may follow.
	mayBeFirst bool
}

// gatherer joins each reading with the other stations' copies, which only the
// audit feed has, so that the server gets them together. It has no clock of its
// own, and is not safe for concurrent use.
type gatherer struct {
	open             map[uplink]*gathering
	young, lingering []*gathering // oldest first
	ready            []transmission
	repeats          repeats
	// caughtUp holds the shards whose earlier readings are on their way. Elsewhere a
	// retransmission would overtake them, and the server drop them as too old.
	caughtUp map[uint32]bool
}

func newGatherer() *gatherer {
	return &gatherer{open: map[uplink]*gathering{}, caughtUp: map[uint32]bool{}}
}

func (t *gatherer) gathering(u uplink, shard uint32, now time.Time) *gathering {
	g := t.open[u]
	if g == nil {
		g = &gathering{uplink: u, shard: shard, opened: now}
		t.open[u], t.young = g, append(t.young, g)
	}
	return g
}

// passedStraight reports whether the station's agent gave the frame to the
// network server itself.
func passedStraight(r *api.Report) bool { return r.Crc == api.RadioCRC_RADIO_CRC_GOOD }

func isStale(unixMs int64, now time.Time) bool { return now.Sub(time.UnixMilli(unixMs)) > staleAfter }

// addVerdict takes the verdict on a copy of a delivered reading.
func (t *gatherer) addVerdict(shard uint32, v *api.Verdict, now time.Time) {
	u := uplink{meter{v.DevEui, v.Session}, v.Fcnt}
	t.repeats.noteCounter(u, now)
	if v.Report.Crc != api.RadioCRC_RADIO_CRC_ABSENT || isStale(v.TimeUnixMs, now) {
		return
	}
	g := t.gathering(u, shard, now)
	if len(g.copies) < maxCopies {
		g.copies = append(g.copies, heardBy(v.Station, v.Report, v.TimeUnixMs))
	}
	if len(v.PhyPayload) > 0 {
		g.phyPayload = v.PhyPayload
	} else {
		g.mayBeFirst = true
	}
}

// addReading takes a lean or strong reading.
func (t *gatherer) addReading(p *forward.Item, now time.Time) {
	r := p.Reading
	g := &gathering{uplink: uplinkOf(r)}
	if !p.Replay && !isStale(r.TimeUnixMs, now) { // or else no other copy is waited for
		g = t.gathering(g.uplink, p.Shard, now)
	}
	g.item, g.phyPayload = p, r.PhyPayload
	if now.Sub(g.opened) >= gatherFor {
		t.closeReading(g, now)
	}
}

// due returns what is ready to be sent, in order.
func (t *gatherer) due(now time.Time) []transmission {
	for ; len(t.young) > 0 && now.Sub(t.young[0].opened) >= gatherFor; t.young[0], t.young = nil, t.young[1:] {
		switch g := t.young[0]; {
		case t.open[g.uplink] != g:
		case g.item != nil:
			t.closeReading(g, now)
		case g.mayBeFirst:
			t.lingering = append(t.lingering, g)
		default:
			t.closeRepeat(g, now)
		}
	}
	for ; len(t.lingering) > 0 && now.Sub(t.lingering[0].opened) >= lingerFor; t.lingering[0], t.lingering = nil, t.lingering[1:] {
		t.forget(t.lingering[0])
	}
	ready := t.ready
	t.ready = nil
	return ready
}

func (t *gatherer) forget(g *gathering) {
	if t.open[g.uplink] == g {
		delete(t.open, g.uplink)
	}
}

func (t *gatherer) closeReading(g *gathering, now time.Time) {
	t.forget(g)
	// A reading may be rebuilt from several transmissions, on any channels, and
	// only its last copy is sure to be of the one that can still be answered.
	r := g.item.Reading
	last := r.Receptions[len(r.Receptions)-1]
	g.gathered = len(g.copies) > 0
	g.copies = bestCopies(heardBy(last.Station, last.Report, r.TimeUnixMs), g.copies)
	if r.Confirmed && !isStale(r.TimeUnixMs, now) {
		for _, c := range g.copies {
			t.repeats.observe(g.uplink, c.sighting, now)
		}
	}
	t.ready = append(t.ready, g.transmission)
}

// closeRepeat passes on copies of a confirmed frame if they are of a new
// transmission, and the meter has not moved on to another frame.
func (t *gatherer) closeRepeat(g *gathering, now time.Time) {
	t.forget(g)
	if !t.caughtUp[g.shard] || !t.repeats.isLatest(g.uplink) {
		return
	}
	var first *heard
	var copies []heard
	for _, c := range g.copies {
		if t.repeats.observe(g.uplink, c.sighting, now) {
			first, copies = &c, nil
		} else if first != nil && t.repeats.isOfForwarded(g.uplink, c.sighting) {
			copies = append(copies, c)
		}
	}
	if first != nil {
		t.ready = append(t.ready, transmission{phyPayload: g.phyPayload, copies: bestCopies(*first, copies)})
	}
}
