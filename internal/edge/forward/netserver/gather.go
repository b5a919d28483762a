package netserver

import (
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/forward"
)

const (
	// sameUplinkFor is how long after the first copy another may go. Servers choose among the copies of
	// 200 ms. ChirpStack discards further ones for as long again, and takes any later one for a retransmission.
	sameUplinkFor = 350 * time.Millisecond
	// A clean reading waits at most verdictLag for its own verdict. That brings the copies which were
	// committed with it, and so the true reception, if the reading came by a ghost.
	verdictLag = 40 * time.Millisecond
	// What may be a retransmission of an unknown frame waits readingLag, in case it is a first transmission.
	readingLag = 100 * time.Millisecond
	// lingerFor is how long copies wait for a reading that is held up.
	lingerFor = 3 * time.Second
	// maxCopies bounds the memory that one frame can take.
	maxCopies = 64
	// maxBehind readings of a shard go out before a retransmission could overtake them.
	maxBehind = 256
)

// dispatch is what is to go next of a transmission.
type dispatch struct {
	*transmission
	copies []heard
	// item is set at most once for a transmission, and never for a retransmission.
	item *forward.Item
	// gathered means that the audit feed was being read when the item's copies came.
	gathered bool
	cameLate bool // the item is of a station's backlog
	caughtUp bool // its shard is
}

// gathering is what has come of one frame, from both feeds.
type gathering struct {
	uplink
	shard      uint32
	opened     time.Time
	phyPayload []byte
	confirmed  bool
	// mayBeFirst means that a copy was not called a retransmission, so a reading may follow.
	mayBeFirst bool
	copies     []heard
	sorted     int // so many of the copies have been told from retransmissions

	item      *forward.Item // until it is dispatched
	cameLate  bool
	waitUntil time.Time
	latest    *transmission
}

func (g *gathering) newTransmission(known heard, now time.Time) *transmission {
	return &transmission{uplink: g.uplink, phyPayload: g.phyPayload, known: known, began: now}
}

// gatherer joins each reading with the other stations' copies, which only the audit
// feed has, and finds retransmissions among those. It has no clock of its own, and is not
// safe for concurrent use.
type gatherer struct {
	open    map[uplink]*gathering
	changed []*gathering
	// unsent has each meter's reading that has not been dispatched, by EUI. Its next must not overtake it.
	unsent map[uint64]*gathering
	// A gathering ends sameUplinkFor after its reading has gone, or else after lingerFor. The oldest are first.
	read, lingering []*gathering
	ready           []dispatch
	repeats         repeats
	// caughtUp holds the shards whose earlier readings are on their way. Elsewhere a
	// retransmission would overtake them, and the server drop them as too old.
	caughtUp map[uint32]bool
	// followedSince has the time of each shard's first verdict.
	followedSince map[uint32]time.Time
	arrivals      arrivals
}

func newGatherer() *gatherer {
	return &gatherer{open: map[uplink]*gathering{}, unsent: map[uint64]*gathering{}, caughtUp: map[uint32]bool{}, followedSince: map[uint32]time.Time{}, arrivals: arrivals{}}
}

// change returns a frame's gathering, which the next call of due looks at.
func (t *gatherer) change(u uplink, shard uint32, now time.Time) *gathering {
	g := t.open[u]
	if g == nil {
		g = &gathering{uplink: u, shard: shard, opened: now, waitUntil: now.Add(readingLag)}
		t.open[u], t.lingering = g, append(t.lingering, g)
	}
	t.changed = append(t.changed, g)
	return g
}

func isStale(unixMs int64, now time.Time) bool { return now.Sub(time.UnixMilli(unixMs)) > staleAfter }

// addVerdict takes the verdict on a copy of a delivered reading.
func (t *gatherer) addVerdict(shard uint32, v *api.Verdict, now time.Time) {
	u := uplink{meter{v.DevEui, v.Session}, v.Fcnt}
	t.repeats.noteCounter(u, now)
	if t.followedSince[shard].IsZero() {
		t.followedSince[shard] = now
	}
	// A plain frame's damaged copy counts only beside its repaired reading. Any other frame is its stations' to send.
	if mayHavePassed(v.Report) || v.Report.Crc == api.RadioCRC_RADIO_CRC_BAD && t.open[u] == nil || isStale(v.TimeUnixMs, now) {
		return
	}
	g := t.change(u, shard, now)
	if len(g.copies) < maxCopies {
		g.copies = append(g.copies, heardBy(v.Station, v.Report, v.TimeUnixMs))
	}
	if len(v.PhyPayload) > 0 {
		g.phyPayload, g.confirmed = v.PhyPayload, true
	} else {
		g.mayBeFirst = true
	}
}

// addReading takes a reading that the server has not had from an agent.
func (t *gatherer) addReading(p *forward.Item, now time.Time) {
	r := p.Reading
	if earlier := t.unsent[r.DevEui]; earlier != nil {
		t.dispatchReading(earlier, now)
	}
	if cameLate := t.arrivals.cameLate(p, t.caughtUp[p.Shard], now); p.Replay || isStale(r.TimeUnixMs, now) { // no other copy will come
		t.dispatchReading(&gathering{uplink: uplinkOf(r), item: p, cameLate: cameLate, phyPayload: r.PhyPayload}, now)
		return
	}
	g := t.change(uplinkOf(r), p.Shard, now)
	g.item, g.phyPayload, g.confirmed, g.waitUntil = p, r.PhyPayload, r.Confirmed, now.Add(verdictLag)
	t.unsent[r.DevEui] = g
}

// due returns what is ready to be sent, in order.
func (t *gatherer) due(now time.Time) []dispatch {
	t.changed = slices.DeleteFunc(t.changed, func(g *gathering) bool { return t.advance(g, now) })
	for ; len(t.read) > 0 && !now.Before(t.read[0].waitUntil); t.read[0], t.read = nil, t.read[1:] {
		t.forget(t.read[0])
	}
	for ; len(t.lingering) > 0 && now.Sub(t.lingering[0].opened) >= lingerFor; t.lingering[0], t.lingering = nil, t.lingering[1:] {
		t.forget(t.lingering[0])
	}
	ready := t.ready
	t.ready = nil
	return ready
}

func (t *gatherer) forget(g *gathering) {
	if t.open[g.uplink] == g && g.item == nil {
		delete(t.open, g.uplink)
		g.phyPayload, g.copies, g.sorted, g.latest = nil, nil, 0, nil // which would keep whole batches in memory
	}
}

// advance dispatches what it can of a gathering, and reports false if it is to be called again.
func (t *gatherer) advance(g *gathering, now time.Time) bool {
	switch early := now.Before(g.waitUntil); {
	case g.item != nil:
		if early && len(g.copies) == 0 && !g.item.Reading.Recovered { // whose verdicts take another commit
			return false
		}
		t.dispatchReading(g, now)
	case g.phyPayload == nil || g.sorted == len(g.copies):
	case g.latest != nil || t.repeats.knows(g.uplink):
		t.dispatchCopies(g, now)
	case g.mayBeFirst:
	case early:
		return false
	default:
		t.dispatchCopies(g, now)
	}
	return true
}

func (t *gatherer) dispatchReading(g *gathering, now time.Time) {
	r, live := g.item.Reading, t.open[g.uplink] == g
	since, followed := t.followedSince[g.shard]
	next := dispatch{item: g.item, cameLate: g.cameLate, caughtUp: t.caughtUp[g.item.Shard], gathered: len(g.copies) > 0 || live && r.Recovered && followed && since.UnixMilli() < r.TimeUnixMs}
	// A reading may be rebuilt from several transmissions, on any channels. Only its last copy is sure
	// to be of the one that can still be answered, and only that station's counter can date any others.
	last := r.Receptions[len(r.Receptions)-1]
	if last.Report.Crc == api.RadioCRC_RADIO_CRC_BAD { // verdicts that were ahead of it have been passed over
		next.gathered = false
	}
	for _, other := range r.Receptions[:len(r.Receptions)-1] {
		if other.Station == last.Station {
			g.copies = append(g.copies, heardBy(other.Station, other.Report, r.TimeUnixMs))
		}
	}
	if g.latest == nil { // or else it was held up, and its copies have gone as a retransmission
		g.latest = g.newTransmission(heardBy(last.Station, last.Report, r.TimeUnixMs), now)
	}
	next.transmission, next.copies = g.latest, g.latest.take(g.copies, now)
	for _, c := range next.copies {
		if g.confirmed {
			t.repeats.observe(g.uplink, c.sighting, now)
		}
	}
	t.ready, g.item, g.sorted = append(t.ready, next), nil, len(g.copies)
	if live {
		delete(t.unsent, g.devEUI)
		g.waitUntil, t.read = now.Add(sameUplinkFor), append(t.read, g)
	}
}

// dispatchCopies passes on further copies of the latest transmission. Those of a confirmed
// frame may begin a new one, unless the meter has moved on to another frame.
func (t *gatherer) dispatchCopies(g *gathering, now time.Time) {
	copies, mayRepeat := g.copies[:g.sorted], g.confirmed && t.caughtUp[g.shard] && t.repeats.isLatest(g.uplink)
	if g.latest == nil && !mayRepeat { // its reading may yet come, and take them
		return
	}
	for _, c := range g.copies[g.sorted:] {
		if mayRepeat && t.repeats.observe(g.uplink, c.sighting, now) {
			copies, g.latest = append(copies[:0], c), g.newTransmission(c, now)
		} else if g.latest != nil && (!mayRepeat || t.repeats.isOfForwarded(g.uplink, c.sighting)) {
			copies = append(copies, c)
		}
	}
	if g.copies, g.sorted = copies, len(copies); g.latest != nil {
		if unsent := g.latest.take(copies, now); len(unsent) > 0 {
			t.ready = append(t.ready, dispatch{transmission: g.latest, copies: unsent})
		}
	}
}
