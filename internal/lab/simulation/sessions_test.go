package simulation

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
)

// This file is docs/meters.md and promise 3 as a model. The reading of every frame that has an
// acknowledged clean copy is owed, whatever happens to its meter, unless one of the calls of
// forgo below names the rule that excuses it. The times are the docs', not the code's.
const (
	keptFor, graceFor, rowLasts = 72 * time.Hour, 7 * 24 * time.Hour, 72 * time.Hour
	// keptOvertime is how much longer frames may be kept while some have yet to be tried.
	keptOvertime = 2 * time.Hour
	// clockSlack is how far a shard's clock may be ahead of the calendar, by elections.
	clockSlack = time.Minute
	// windowCounters below a meter's latest stay open without room in any table.
	// So do ringCounters.
	windowCounters, ringCounters = 128, 704
	// A frame at most plainStep ahead needs no second one to bear out its counter.
	plainStep = 32
	// paidBehind is how far below its meter's counter a kept frame is believed by itself.
	paidBehind = 4 * 256
	// lastCounter leaves two for the frames that end a run.
	lastCounter = math.MaxUint32 - 2
)

// session is an address and a network key, with the counters and frames that belong to them.
type session struct {
	frame.Session
	eui, id uint64
	// readingLen is that of every reading.
	readingLen int
	// The meter began at counter first, is at next, and has never been as far as top.
	first, next, top uint64
	sent             map[uint32][]*transmission
	// reflashed says that it has changed its profile, after which a frame in an unexpected one needs a second.
	reflashed bool
	inOrder   []*transmission

	// row is how the operator has listed it, or is listing it, or nil. lastEUI is what it had last.
	row     *api.Meter
	lastEUI uint64
	// Counters under closedBelow are closed to the frames that were not stored by closedAt.
	closedBelow uint64
	closedAt    time.Duration
	// overtaken are its frames below the counter of its first import that were not stored when that began.
	overtaken []*transmission
	// These are times on the calendar, or 0, at which the operator began to replace or remove it.
	replacedAt, removedAt time.Duration
	// grace is how long it is accepted after replacedAt. mayBeHeard says that it may have a new reading in that time, and so go on.
	grace      time.Duration
	mayBeHeard bool
	// supersededAt is when the import of a later session was complete, or 0.
	supersededAt time.Duration
	// deliveredTo is past the highest counter of which a consumer has had a reading.
	deliveredTo uint64
	// lastReadingAt is when a consumer last got a new reading of it. Its shard made that no later.
	lastReadingAt time.Duration
	// renewedBy is where the leap landed that passed the end of its grace. The next grace begins only there.
	renewedBy time.Duration
	// seenLiveAt is a time that its shard's clock had reached when the operator last found it replaced and not ended.
	seenLiveAt time.Duration
	// otherRowEndedAt is when it was first removed under an EUI that it then changed. That row leaves a tombstone too.
	otherRowEndedAt time.Duration
	// topAtRemoval is where a tombstone would have it, after so many removals.
	topAtRemoval, removals uint64
	// closesOnRemoval says that it has been erased, so that a tombstone closes its unused counters too.
	closesOnRemoval bool
	// suspended says that it may be, since it was last put with another AppSKey. From suspendedAt, if that is not 0, it surely is.
	suspended   bool
	suspendedAt time.Duration
	// wrongKey is an AppSKey with which it has been listed, if any. keyRightAt is when that last ended, or 0.
	wrongKey   *frame.Key
	keyRightAt time.Duration
	// garbled are the readings of that key which the operator has yet to correct.
	garbled []garbled
	// disturbed says that its frames may have been kept even after its first import.
	disturbed bool
	// doubted says the same of a suspension whose frames must not expire.
	doubted bool
	// erasures are those of its meter that have returned.
	erasures []erasure
	// ended says that it will deliver nothing more for sure.
	ended bool
	// story is what has happened to it, for the account of a failure.
	story []string
}

func (c *cluster) tell(s *session, format string, args ...any) {
	s.story = append(s.story, fmt.Sprintf("%.3f ", c.Now().Seconds())+fmt.Sprintf(format, args...))
}

// describeDebts tells the stories of the first few sessions that owe readings.
func (c *cluster) describeDebts(b *strings.Builder) {
	owing := slices.DeleteFunc(slices.Clone(c.sessions), func(s *session) bool { return !s.owes() })
	for _, s := range owing[:min(len(owing), 3)] {
		var heard []string
		for _, tx := range s.inOrder {
			if tx.owed() {
				heard = append(heard, fmt.Sprintf("%d (OWED)", tx.fcnt))
			} else if tx.stored && !tx.delivered {
				heard = append(heard, fmt.Sprintf("%d (excused)", tx.fcnt))
			}
		}
		fmt.Fprintf(b, "meter %016x, %v of %d bytes at %v, counters %d to %d, lacks %s\n\t%s\n", s.eui, s.Profile, s.readingLen, s.Addr, s.first, s.top, strings.Join(heard[:min(len(heard), 40)], ", "), strings.Join(s.story, "\n\t"))
	}
}

// name is a session under an EUI, right or mistyped, which readings and verdicts may bear.
type name struct {
	*session
	// goneAt is when its removal was complete, or 0 while it may be live.
	goneAt time.Duration
}

func (c *cluster) beginSession(eui uint64, keys frame.Session, readingLen int, counter uint64) *session {
	s := &session{Session: keys, eui: eui, readingLen: readingLen, id: record.SessionID(listing(eui, keys)), first: counter, next: counter, top: counter, sent: map[uint32][]*transmission{}}
	c.sessions = append(c.sessions, s)
	return s
}

// listedRightly reports whether its frames are delivered under its own EUI.
func (s *session) listedRightly() bool {
	return s.row != nil && s.row.DevEui == s.eui && s.row.Fport == uint32(s.Usual.Port) && s.row.ReadingBytes == uint32(s.readingLen) && frame.Key(s.row.AppSKey) == s.AppSKey && !s.suspended
}

// wide reports whether some frame of it may have to wait for a second.
func (s *session) wide() bool { return s.top-s.first >= plainStep-2 || s.reflashed }

// mayHaveKept reports whether a frame that has been heard can have had any reason to wait.
func (s *session) mayHaveKept(tx *transmission) bool {
	return s.closedAt == 0 || tx.heardAt <= s.closedAt || s.disturbed || s.doubted || s.wide()
}

// mayExpire reports whether a frame that was heard three days ago can have waited in vain for so long.
func (c *cluster) mayExpire(s *session, tx *transmission) bool {
	if s.closedAt == 0 || tx.heardAt <= s.closedAt || s.disturbed || s.reflashed || tx.profile == frame.Plain {
		return s.mayHaveKept(tx)
	}
	// Its keys have been right all along, so only a counter that is not expected makes it wait.
	return s.wide() && (uint64(tx.fcnt) >= s.deliveredTo+plainStep-2 || uint64(tx.fcnt)+windowCounters < s.deliveredTo)
}

// nearEnough is how close a second frame must be. One in an unexpected profile is tried only with counters that are very near.
func (s *session) nearEnough() uint32 {
	if s.reflashed {
		return 3
	}
	return windowCounters
}

func (c *cluster) forgo(why string, tx *transmission) {
	if !tx.forgone && !tx.delivered {
		c.see("excused: " + why)
	}
	tx.forgone = true
	c.history.Forgo(tx.origin)
	c.history.Postpone(tx.origin)
}

func (c *cluster) forgoWhere(why string, s *session, excused func(*transmission) bool) {
	for _, tx := range s.inOrder {
		if !tx.forgone && excused(tx) {
			c.forgo(why, tx)
		}
	}
}

func everyFrame(*transmission) bool { return true }

// newFrame makes a session's next one.
func (c *cluster) newFrame(s *session) *transmission {
	fcnt := uint32(s.next)
	tx := c.encode(s.eui, &s.Session, fcnt, c.randomBytes(s.readingLen), true)
	switch {
	case s.ended:
		c.forgo("its session has ended", tx)
	case s.next < s.top: // only one of the frames of a counter is delivered, and that may be either
		c.forgo("its counter is used twice", tx)
		for _, rival := range s.sent[fcnt] { // the audit would want this very frame, and the model wants any reading of its counter
			c.history.Forgo(rival.origin)
			c.history.Postpone(rival.origin)
			rival.contested = true
		}
	case s.next < s.closedBelow:
		c.forgo("its counter was imported as used", tx)
	}
	s.sent[fcnt], s.inOrder = append(s.sent[fcnt], tx), append(s.inOrder, tx)
	s.next++
	s.top = max(s.top, s.next)
	return tx
}

// beforePut must come before a call that may list a session, and afterPut once that has succeeded.
// Only the import of a meter that is not known closes counters, and only if it is a handover.
func (c *cluster) beforePut(s *session, row *api.Meter, known bool) {
	if s.lastEUI == 0 {
		s.overtaken = slices.DeleteFunc(slices.Clone(s.inOrder), func(tx *transmission) bool { return tx.fcnt >= row.NextFcnt || tx.stored })
		if !known {
			c.closeBelow(s, row)
		}
	}
	s.suspendedAt = 0
	if key := frame.Key(row.AppSKey); key != s.AppSKey {
		s.wrongKey, s.keyRightAt = &key, 0
	}
	c.tell(s, "import begins: EUI %x, port %d, %d bytes, counter %d, unknown %t", row.DevEui, row.Fport, row.ReadingBytes, row.NextFcnt, row.CounterUnknown)
	s.row, c.names[record.SessionID(row)] = row, &name{session: s}
}

func (c *cluster) closeBelow(s *session, row *api.Meter) {
	if !row.Handover {
		if len(s.overtaken) > 0 {
			c.see("meter: is first imported past frames that stations hold")
		}
		return
	}
	s.closedBelow, s.disturbed = uint64(row.NextFcnt), s.disturbed || !row.Handover
	for _, tx := range s.overtaken {
		if !tx.forgone {
			c.forgo("its counter was imported as used", tx)
		}
	}
}

// excuseIfForgotten must come before afterPut. A removed meter is known only until the rows of its
// earlier sessions are freed. Once they may have been, the import of a new session may close counters or not.
func (c *cluster) excuseIfForgotten(s *session, earlier []*session) {
	remembered := func(old *session) bool {
		return old.row != nil || c.sweeping.After == 0 && c.calendar()-min(old.removedAt, old.replacedAt+old.grace) <= rowLasts-clockSlack
	}
	if s.lastEUI == 0 && len(earlier) > 0 && !slices.ContainsFunc(earlier, remembered) {
		c.closeBelow(s, s.row)
		s.disturbed = true
	}
}

func (c *cluster) afterPut(s *session) {
	if s.lastEUI == 0 {
		s.closedAt = c.calendar()
	}
	if s.lastEUI != 0 && s.lastEUI != s.row.DevEui && s.otherRowEndedAt == 0 {
		s.otherRowEndedAt = s.removedAt
	}
	if s.removedAt > 0 && s.closesOnRemoval && (c.sweeping.After > 0 || c.calendar()-cmp.Or(s.otherRowEndedAt, s.removedAt) > rowLasts-clockSlack) {
		c.forgoWhere("a tombstone has closed its counter", s, func(tx *transmission) bool { return uint64(tx.fcnt) < s.topAtRemoval })
	}
	if frame.Key(s.row.AppSKey) == s.AppSKey {
		s.keyRightAt = cmp.Or(s.keyRightAt, c.calendar())
	}
	s.lastEUI, s.removedAt, s.suspended = s.row.DevEui, 0, false
	s.disturbed = s.disturbed || !s.listedRightly()
	if s.listedRightly() && !s.wide() {
		for _, tx := range s.inOrder {
			if tx.owed() { // one that has expired comes only with a later copy
				c.history.Settleable(c.wall(), tx.origin)
			}
		}
	}
}

// beforeRemoval and afterRemoval go round a call that removes a session's meter.
func (c *cluster) beforeRemoval(s *session) {
	c.tell(s, "removal begins")
	s.removedAt, s.closesOnRemoval = c.calendar(), s.closesOnRemoval || c.erasures.begun[s.eui] || c.erasures.begun[s.eui|mistyped]
	c.postpone(s)
}

func (c *cluster) postpone(s *session) {
	s.disturbed = true
	for _, tx := range s.inOrder {
		c.history.Postpone(tx.origin)
	}
}

// beforeSuspension relies on room for the renewal of kept frames.
func (c *cluster) beforeSuspension(s *session) {
	was := s.disturbed
	if c.postpone(s); c.keptBytes == 0 {
		s.disturbed, s.doubted = was, true
	}
}

func (c *cluster) afterRemoval(s *session) {
	c.names[record.SessionID(s.row)].goneAt = c.calendar()
	s.row, s.topAtRemoval, s.removals = nil, s.top, s.removals+1
}

// beforeReplacement must come before a later session may be listed.
func (c *cluster) beforeReplacement(s *session) {
	s.replacedAt, s.grace = c.calendar(), graceFor
	s.mayBeHeard = slices.ContainsFunc(s.inOrder, func(tx *transmission) bool { return !tx.delivered })
}

// graceOverBy is the latest end of the grace in which a replaced session had its last reading, or else of its first.
func (s *session) graceOverBy() time.Duration {
	return max(s.supersededAt, s.lastReadingAt) + graceFor + clockSlack
}

// endsBy allows a replaced session one more grace if it has had a reading since.
func (s *session) endsBy() time.Duration {
	if s.lastReadingAt < s.replacedAt {
		return s.graceOverBy()
	}
	return max(s.graceOverBy(), s.renewedBy) + graceFor + clockSlack
}

// abandon is for a session that will never be listed again.
func (c *cluster) abandon(why string, s *session) {
	s.ended = true
	c.forgoWhere(why, s, everyFrame)
}

// lapse is for a session whose grace may be over. A cold one must still deliver the spool's frames, which are then sent with their true wait.
// Any other may reach the cluster as if heard after the lapse, and a plain one with a far counter would wait for a second that never comes.
func (c *cluster) lapse(s *session) {
	s.disturbed, s.ended = true, true
	c.forgoWhere("its session was replaced long ago", s, func(tx *transmission) bool {
		const longestWait = 40 * 24 * time.Hour // that a batch can give
		owed := (!s.wide() || tx.profile != frame.Plain && !s.reflashed) && !c.erasures.covers(s.eui, tx.spooledOn) && tx.spooledOn > 0 && tx.copies == 0 && c.calendar()-tx.spooledOn < longestWait
		tx.dated = tx.dated || owed
		return !owed
	})
}

// noteLeap excuses what may have expired, now that the calendar has leapt.
func (c *cluster) noteLeap() {
	now, seen := c.calendar(), c.slowestClock()
	for _, s := range c.sessions {
		if min(s.renewedBy, seen) < s.graceOverBy() {
			s.renewedBy = now
		}
		if s.replacedAt > 0 && now-s.replacedAt > s.grace-clockSlack {
			c.lapse(s)
		}
		c.forgoWhere("it was kept for three days", s, func(tx *transmission) bool {
			return tx.heardAt > 0 && now-tx.heardAt > keptFor-clockSlack && c.mayExpire(s, tx)
		})
	}
	for _, f := range c.keptOfFleet {
		if now > f.until-clockSlack {
			c.forgo("it is the fleet's, and may have been kept for three days", f.transmission)
		}
	}
	for _, f := range c.replacedOfFleet {
		if now > f.until-clockSlack && !f.stored {
			c.forgo("it is the fleet's, and its session was replaced long ago", f.transmission)
		}
	}
}

// perishable is a frame of the fleet whose reading is owed only until some time on the calendar.
type perishable struct {
	*transmission
	until time.Duration
}

// review checks a batch for the readings that must not come, and gives each its meter's true name and
// payload, which are all that the audit knows. askedAt is when the call that gave the batch began.
func (c *cluster) review(batch *api.ReadingBatch, askedAt time.Duration) *api.ReadingBatch {
	for _, r := range batch.Readings {
		first := c.reviewPlace(c.erasures.readings, place{batch.Shard, r.Offset}, r.DevEui, r.Erased)
		if first && r.Erased {
			c.see(readingErased)
		}
		n := c.names[r.Session]
		if n == nil {
			if first && !r.Erased && r.DevEui <= uint64(len(c.meters)) && c.meters[r.DevEui-1].session.Addr == frame.DevAddr(r.DevAddr) {
				c.lastOfFleet = r
			}
			continue
		}
		heardBy := func(limit time.Duration) bool {
			return slices.ContainsFunc(n.sent[r.Fcnt], func(tx *transmission) bool { return tx.heardAt > 0 && tx.heardAt <= limit })
		}
		var but string
		switch {
		case n.goneAt > 0 && !heardBy(n.goneAt):
			but = "was removed before any station heard it"
		case !n.disturbed && !n.doubted && !n.wide() && n.closedAt > 0 && uint64(r.Fcnt) < n.closedBelow && !heardBy(n.closedAt):
			but = "was imported with a higher counter before any station heard it"
		case n.suspendedAt > 0 && !heardBy(n.suspendedAt):
			but = "was suspended before any station heard it"
		case c.withheld(n.session, r.Fcnt, askedAt):
			but = "has been erased"
		case n.wrongKey == nil || !n.ungarble(batch.Shard, r, first):
		case n.Version >= 2 && !n.reflashed && r.Profile != api.Profile_PROFILE_PLAIN:
			but = "has a tag that proves another AppSKey"
		case n.keyRightAt > 0 && !heardBy(n.keyRightAt):
			but = "had the right AppSKey before any station heard it"
		}
		if but != "" {
			c.fail("shard %d offset %d has counter %d of meter %016x, which %s\n\t%s", batch.Shard, r.Offset, r.Fcnt, r.DevEui, but, strings.Join(n.story, "\n\t"))
		}
		for _, tx := range n.sent[r.Fcnt] {
			if !tx.delivered {
				if tx.delivered, n.lastReadingAt = true, c.calendar(); tx.dated && !tx.forgone {
					c.see("meter: has a lapsed session's backlog delivered")
				}
			}
		}
		n.deliveredTo = max(n.deliveredTo, uint64(r.Fcnt)+1)
		c.rename(&r.DevEui, &r.Session)
	}
	return batch
}

// garbled is a reading that a wrong AppSKey has decrypted, with its true payload.
type garbled struct {
	shard   uint32
	reading *api.Reading
	payload []byte
}

// ungarble reports whether the session's wrong AppSKey has decrypted a reading, which then must not name another. If so, it applies the right one.
func (s *session) ungarble(shard uint32, r *api.Reading, first bool) bool {
	wrong := (&frame.Session{Addr: s.Addr, AppSKey: *s.wrongKey}).KeyStream(uint8(r.GetFport()))
	ciphertext, fingerprint := slices.Clone(r.Payload), wrong.Fingerprint()
	if wrong.XOR(ciphertext, r.Fcnt); !bytes.Equal(ciphertext, r.Ciphertext()) || !bytes.HasPrefix(fingerprint[:], r.AppSKeyFingerprint) {
		return false
	}
	given := proto.CloneOf(r)
	r.Payload = ciphertext
	s.KeyStream(uint8(r.GetFport())).XOR(r.Payload, r.Fcnt)
	if first && r.DevEui == s.eui {
		s.garbled = append(s.garbled, garbled{shard, given, r.Payload})
	}
	return true
}

// reviewVerdicts is review for verdicts.
func (c *cluster) reviewVerdicts(batch *api.VerdictBatch, askedAt time.Duration) *api.VerdictBatch {
	for _, v := range batch.Verdicts {
		at := place{batch.Shard, v.Offset}
		if from := c.erasures.withheldFrom[at]; from > 0 && from <= askedAt && !v.Erased {
			c.fail("shard %d gives verdict %d of meter %016x, which has been erased", batch.Shard, v.Offset, v.DevEui)
		}
		switch first := c.reviewPlace(c.erasures.verdicts, at, v.DevEui, v.Erased); {
		case first && v.Erased:
			c.see(verdictErased)
			c.erasedAt = c.clients.Now()
		case first:
			if c.stations[v.Station-1].noteVerdict(v.Report.GetId()) {
				c.history.Untimed(v.Station, v.Report.GetId())
			}
			c.reviewReason(v)
		}
		c.rename(&v.DevEui, &v.Session)
	}
	return batch
}

// reviewReason checks that it is true, as far as the model knows.
func (c *cluster) reviewReason(v *api.Verdict) {
	if v.Reason != api.Reason_REASON_UNSPECIFIED {
		c.see(unrecoverable(v.Reason))
	}
}

// rename leaves alone a name that no import has had, so that the audit finds it wrong.
func (c *cluster) rename(eui, id *uint64) {
	if n := c.names[*id]; n != nil && record.SessionID(listing(*eui, n.Session)) == *id {
		*eui, *id = n.eui, n.id
	}
}

// owes reports whether some reading of a session has yet to come.
func (s *session) owes() bool {
	return slices.ContainsFunc(s.inOrder, (*transmission).owed)
}

// owesContested reports whether a counter that was used twice has yet to give any reading.
func (s *session) owesContested() bool {
	return slices.ContainsFunc(s.inOrder, func(tx *transmission) bool { return tx.contested && tx.owed() })
}

// excuseAtTheEnd is for the rules that can be judged only once every frame is stored.
func (c *cluster) excuseAtTheEnd() {
	for _, s := range c.sessions {
		if c.worstSkew > 24*time.Hour {
			c.forgoWhere("a wrong clock may date it after its session's lapse", s, func(tx *transmission) bool { return tx.dated })
		}
		// The search for such a counter is not paid from the risk budget, so its find needs a second frame: see docs/risk.md.
		c.forgoWhere("it waits for a second frame near it", s, func(tx *transmission) bool {
			return tx.owed() && tx.profile != frame.Plain && (s.reflashed || uint64(tx.fcnt)+paidBehind < s.top) && !slices.ContainsFunc(s.inOrder, func(other *transmission) bool {
				return other.owed() && other.fcnt != tx.fcnt && max(other.fcnt, tx.fcnt)-min(other.fcnt, tx.fcnt) <= s.nearEnough()
			})
		})
	}
}

// sendSecondFrames is the life that goes on after a run. A frame whose counter has jumped may wait for a second one.
func (c *cluster) sendSecondFrames() {
	for _, s := range c.sessions {
		if s.wide() && s.owes() && s.top <= lastCounter {
			c.see("meter: sends a second frame at the end")
			s.next = s.top
			c.broadcast(c.newFrame(s), 0, 0)
			c.broadcast(c.newFrame(s), 0, 0)
		}
	}
}
