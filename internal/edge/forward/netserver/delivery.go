package netserver

import (
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/edge/station/semtech"
)

// maxSetAside readings wait in memory for their turns, and for gateways that the server ignores.
// Any more are left in doubt.
const maxSetAside = 1 << 17

// delivery follows one transmission's copies through the pusher. One
// acknowledged copy ends it.
type delivery struct {
	server    *Server
	firstSent time.Time // the pusher's goroutine owns it

	// The server's fates guards the rest.
	place
	item      *forward.Item
	expires   time.Time   // zero for a reading, which is tried until the server takes or refuses it
	copies    []*outbound // one for each gateway in whose name it goes
	tried     int         // copies that have not been refused
	hopeful   int         // those of them that are neither ignored nor delayed
	ignored   int         // those that are ignored
	searched  reach       // where its copies have been looked for
	searching bool
	late      []heard   // copies that came after it was sent, and go only if the others are not likely to be taken
	readAt    time.Time // when the reading last came from the cluster
	rereading bool
	passedBy  uint32    // the highest counter that has gone to the server while it stood in line
	withheld  bool      // from the pusher, until its shard can be asked about erasures
	resting   bool      // from the pusher, until the server has handled its meter's last frame
	unknown   bool      // it is of a device that the cluster does not know
	cameLate  bool      // and it is counted among its gateway's
	counted   bool      // among all its gateway's
	queued    bool      // it is set aside for its wait alone, and is no station's backlog
	turnAt    time.Time // at the earliest
}

// outbound is one copy, and a semtech.Outbound.
type outbound struct {
	*delivery
	gateway        uint64
	rxpk           string
	sent, unlikely bool
	recalled       atomic.Bool // it is not to go, though another may take its place
}

func (s *Server) push(next dispatch, now time.Time) {
	rxpks := make([]string, 0, 8)
	for _, c := range next.copies { // before the lock, for which the pusher waits
		rxpks = append(rxpks, semtech.RXPKOf(next.phyPayload, api.RadioCRC_RADIO_CRC_GOOD, c.report))
	}
	s.fates.Lock()
	defer s.fates.Unlock()
	if next.delivery == nil { // if a retransmission has no answer when it expires, the meter tries again
		next.delivery = &delivery{server: s, item: new(forward.Item), expires: now.Add(copiesWithin)}
		if next.item == nil && s.lines.haveBelow(next.uplink) {
			next.delivery.expires = now
		}
	}
	d := next.delivery
	if next.item != nil {
		d.adopt(next, now)
	}
	for i, c := range next.copies {
		rxpk := rxpks[i]
		if !slices.ContainsFunc(d.copies, func(f *outbound) bool { return f.gateway == c.station && f.rxpk == rxpk }) {
			d.pushCopy(c.station, rxpk)
		}
	}
}

// adopt makes a delivery a reading's. If the reading was held up, its frame may have gone already, as a retransmission.
func (d *delivery) adopt(next dispatch, now time.Time) {
	item, fate, lapsed := next.item, d.item.Fate(), !now.Before(d.expires)
	d.item, d.expires, d.readAt = item, time.Time{}, item.ReadAt(now)
	if d.wasAnsweredInTurn() {
		fate = forward.Delivered
	}
	if next.gathered {
		d.searched = ownShard
	}
	d.server.undelivered[uplinkOf(item.Reading)] = d
	d.server.lines.join(d)
	waitsLong := d.enqueue(next.cameLate, now)
	d.setFate(fate)
	switch _, waiting := d.server.withheld[item.Shard]; {
	case fate == forward.Delivered:
		d.pass(now)
	case waiting:
		d.withhold()
	case waitsLong || d.ahead != nil && d.ahead.item.Fate() == forward.SetAside && !d.ahead.queued:
		d.release()
		if d.setAsideInLine(); d.server.setAside > maxSetAside {
			d.setFate(forward.Unsure)
		}
	case d.isCrowded() && d.server.mayQueue(next.caughtUp, now):
		d.release()
		d.queue()
	case d.ahead != nil || lapsed || len(d.copies) == 0:
		d.release()
	default:
		d.review()
	}
}

// noteLate gives each undelivered reading its copies among some verdicts. They also tell of agents' frames that the readings have yet to reach.
func (s *Server) noteLate(verdicts []*api.Verdict) {
	s.flushing.Lock() // so that no reading is between the gatherer and its delivery
	defer s.flushing.Unlock()
	s.fates.Lock()
	defer s.fates.Unlock()
	now := time.Now()
	for _, v := range verdicts {
		u := uplink{meter{v.DevEui, v.Session}, v.Fcnt}
		if v.Outcome != api.Outcome_OUTCOME_UNRECOVERABLE && !v.Erased && mayHavePassed(v.Report) {
			s.passages.note(u, v.TimeUnixMs, now)
			s.takeAnswered(v, now)
		}
		if d := s.undelivered[u]; d != nil && len(d.late) < maxCopies && isSpareCopy(v) {
			d.late = append(d.late, heardBy(v.Station, v.Report, v.TimeUnixMs))
			d.review()
		}
	}
}

// push needs the server's fates, as do a delivery's methods below.
func (d *delivery) push(phyPayload []byte, copies []heard) {
	for _, c := range copies {
		if !d.goesBy(c.station) {
			d.pushCopy(c.station, semtech.RXPKOf(phyPayload, api.RadioCRC_RADIO_CRC_GOOD, c.report))
		}
	}
}

func (d *delivery) goesBy(gateway uint64) bool {
	return slices.ContainsFunc(d.copies, func(f *outbound) bool { return f.gateway == gateway })
}

func (d *delivery) pushCopy(gateway uint64, rxpk string) {
	f := &outbound{delivery: d, gateway: gateway, rxpk: rxpk}
	if d.copies = append(d.copies, f); d.waits() || d.item.Fate() == forward.Unsure {
		return
	}
	rank := semtech.Live
	if d.unknown {
		rank = semtech.Fleeting
	} else if d.cameLate {
		rank = semtech.Backlog
	}
	d.tried, d.hopeful = d.tried+1, d.hopeful+1
	d.server.pusher.Push(gateway, rank, f)
}

// rest keeps a reading whose turn has come from the pusher, until its meter's last frame has had its time.
func (d *delivery) rest() {
	s := d.server
	if wait := time.Until(s.passages.restsUntil(d.item.Reading)); wait > 0 && !d.waits() {
		d.resting = true
		time.AfterFunc(wait, func() {
			s.fates.Lock()
			defer s.fates.Unlock()
			if d.resting = false; !d.withheld && d.item.Fate() != forward.Delivered {
				d.release()
			}
		})
	}
}

// pass notes that the server has had a reading.
func (d *delivery) pass(now time.Time) {
	r := d.item.Reading
	d.server.sidings.pass(uplinkOf(r))
	d.server.passages.note(uplinkOf(r), r.TimeUnixMs, now)
}

// waits reports whether its copies are kept from the pusher.
func (d *delivery) waits() bool { return d.withheld || d.resting || d.ahead != nil }

// makeWay lets its meter's next reading go.
func (d *delivery) makeWay() {
	next := d.server.lines.leave(d)
	if d.dequeue(); next != nil && !next.withheld {
		next.release()
	}
}

// setAsideInLine is also for those behind it, which would otherwise hold up other meters' readings.
func (d *delivery) setAsideInLine() {
	for ; d != nil && d.item.Fate() != forward.SetAside; d = d.behind {
		d.setFate(forward.SetAside)
	}
}

func (d *delivery) setFate(fate forward.Fate) {
	if d.item.Fate() == forward.SetAside {
		d.server.setAside--
	}
	if fate == forward.SetAside {
		d.server.setAside++
	}
	if r := d.item.Reading; r != nil && (fate == forward.Delivered || fate == forward.Unsure) {
		delete(d.server.undelivered, uplinkOf(r))
		d.server.sidings.leave(d)
		d.makeWay()
	}
	d.item.SetFate(fate)
}

// review stops a reading from holding up others, if none of its copies is likely to be taken.
func (d *delivery) review() {
	s, fate := d.server, d.item.Fate()
	if d.hopeful > 0 || d.waits() || !d.expires.IsZero() || fate == forward.Delivered || fate == forward.Unsure {
		return
	}
	d.push(d.item.Reading.PhyPayload, d.late)
	if d.late = nil; d.hopeful > 0 {
		return
	}
	if d.tried == 0 || fate != forward.SetAside && s.setAside >= maxSetAside {
		d.setFate(forward.Unsure)
		return
	}
	if d.searchFurther(); d.searching && d.item.Replay { // which waits for no reading that is set aside
		return
	}
	if d.ignored >= d.tried && !d.searching { // whereas a copy that is only passed over may just have been lost twice
		s.sidings.enter(d)
		d.item.NoteShunned()
		d.makeWay()
	}
	d.setAsideInLine()
}

func (f *outbound) RXPK() string { return f.rxpk }

func (f *outbound) Wanted(now time.Time) bool {
	f.server.fates.Lock()
	defer f.server.fates.Unlock()
	switch fate := f.item.Fate(); {
	case fate == forward.Unsure || f.recalled.Load():
		return false
	case fate == forward.Delivered:
		return !f.sent && now.Sub(f.firstSent) < sameUplinkFor
	default:
		return f.expires.IsZero() || now.Before(f.expires)
	}
}

func (f *outbound) Sent(now time.Time) {
	f.sent = true
	if f.firstSent.IsZero() {
		f.firstSent = now
	}
	f.server.fates.Lock()
	if f.item.Fate() == forward.Unsent {
		f.setFate(forward.Sent)
	}
	if f.queued && f.server.counts != nil { // no round awaits its answer, so nothing else would notice a stall
		f.server.counts.Offer()
	}
	f.server.fates.Unlock()
	if s := f.server; now.Sub(f.firstSent) > time.Second && !s.pusher.AnsweredSince(now.Add(-max(probeFor, s.pusher.Patience()))) {
		s.downNote.Do(func() { s.log.Warn("the network server does not answer; trying again", "address", s.pusher.Address) })
	}
}

func (f *outbound) Acked() {
	f.server.fates.Lock()
	defer f.server.fates.Unlock()
	switch now := time.Now(); {
	case f.item.Fate() == forward.Unsure: // and its meter's next reading has had its turn
	case f.item.Reading == nil || f.item.Fate() == forward.Delivered:
		f.setFate(forward.Delivered)
	case f.mayBeDropped(now):
		f.server.lateNote.Do(func() {
			f.server.log.Warn("the network server has acknowledged late readings. It drops any that follow their meter's next frame, so they stay in doubt until you settle them")
		})
		f.pass(now)
		f.item.NoteHandedOver()
		f.setFate(forward.Unsure)
	default:
		f.pass(now)
		f.setFate(forward.Delivered)
	}
}

func (f *outbound) Ignored() {
	s := f.server
	s.ignoredNote.Do(func() {
		s.log.Warn("the network server answers other gateways but not this one; readings that only it heard wait, and are listed as in doubt",
			"gateway", frame.EUI64(f.gateway))
	})
	f.stopHoping(true)
}

func (f *outbound) Delayed() {
	s := f.server
	s.fates.Lock()
	replay := f.item.Replay
	s.fates.Unlock()
	if replay { // which holds up no live reading, and waits for none that is set aside
		return
	}
	s.delayedNote.Do(func() {
		s.log.Warn("the network server passes over some of this gateway's frames; readings that only it heard may be listed as in doubt until they arrive",
			"gateway", frame.EUI64(f.gateway))
	})
	f.stopHoping(false)
}

func (f *outbound) stopHoping(ignored bool) {
	f.server.fates.Lock()
	defer f.server.fates.Unlock()
	if f.recalled.Load() {
		return
	}
	if !f.unlikely {
		f.unlikely = true
		f.hopeful--
	}
	if ignored {
		f.ignored++
	}
	f.review()
}

func (f *outbound) Refused() {
	s := f.server
	s.refusedNote.Do(func() {
		s.log.Warn("the network server answers this gateway, but not one of its frames; unless another gateway heard it, that reading is listed as in doubt",
			"gateway", frame.EUI64(f.gateway))
	})
	s.fates.Lock()
	defer s.fates.Unlock()
	if f.recalled.Load() {
		return
	}
	if f.tried--; !f.unlikely {
		f.hopeful--
	}
	f.review()
}
