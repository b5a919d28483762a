package simulation

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/pki"
)

const (
	sendEvery   = 50 * ms
	maxInFlight = 4096
)

// station follows api/README.md: it offers each report until it is acknowledged,
// and leaves a node that is silent or asks it to.
type station struct {
	*host
	eui       uint64
	datesEach bool
	lastID    uint64
	node      uint32
	stream    *call
	waiting   []*offer // oldest first
	// unjudged has the reports of which no verdict has been read.
	unjudged map[uint64]*offer
}

type offer struct {
	*api.Report
	heardAt, notBefore, sentAt time.Duration // sentAt is 0 unless an answer is owed
	heardOn, datedOn           time.Duration // on the calendar. The second is the earliest that a batch has said
	acked, guessed             bool
	sent, resent               bool
	of, clean                  *transmission // of which it is a copy, and a clean one, if any
	// wait is what its last batch said of it. lostWait is the least that one said which was never answered, if lost.
	wait, lostWait time.Duration
	lost           bool
	// answeredAsOf is the latest time on the calendar that a node which has answered it can have given it.
	answeredAsOf time.Duration
}

// latestDate is the latest that a node with a right clock can have given it by now. A node dates it by its arrival, less its wait.
func (o *offer) latestDate(now time.Duration) time.Duration {
	date := o.answeredAsOf
	if o.sentAt > 0 {
		date = max(date, now-o.wait)
	}
	if o.lost {
		date = max(date, now-o.lostWait)
	}
	return date
}

// noteLost is for an offer whose answer will never come. It may still be on its way to a node.
func (o *offer) noteLost() {
	if !o.lost || o.wait < o.lostWait {
		o.lost, o.lostWait = true, o.wait
	}
	o.sentAt = 0
}

func (o *offer) noteResent() {
	if o.resent = true; o.of != nil {
		o.of.resent = true
	}
}

// hear takes a copy of a transmission, or noise if that is nil.
func (s *station) hear(report *api.Report, of *transmission) {
	o, origin := &offer{Report: report, of: of, heardAt: s.Now(), heardOn: s.c.calendar(), datedOn: s.c.calendar()}, audit.Noise
	if of != nil {
		origin, of.heardAt = of.origin, cmp.Or(of.heardAt, s.c.calendar())
		if of.offers = append(of.offers, o); bytes.Equal(report.Frame, of.frame) {
			o.clean = of
		}
		if of.dated {
			o.heardAt -= s.c.calendar() - of.spooledOn
		}
	}
	s.lastID++
	report.Id, s.unjudged[s.lastID] = s.lastID, o
	s.c.history.Offered(s.c.wall(), s.eui, report, origin)
	s.waiting = append(s.waiting, o)
}

// noteVerdict reports whether it may be the report's second, though no first has been read. A node that was
// paused may pass a report on long after it was sent again, and the first verdict may have been erased or aged out.
func (s *station) noteVerdict(id uint64) (maybeSecond bool) {
	o := s.unjudged[id]
	if o == nil {
		return false
	}
	if delete(s.unjudged, id); o.of != nil {
		o.of.judged++
	}
	return o.resent && s.c.mayBeUnread(o)
}

func (s *station) run(ctx context.Context) {
	for loop.Sleep(ctx, s, 10*ms) {
		servers := slices.DeleteFunc(s.c.activeNodes(), func(id uint32) bool { return id == s.node })
		s.node = servers[s.c.IntN(len(servers))]
		if stream, err := (channel{s.host, s.node, pki.StationIdentity(s.eui)}).open(ctx, api.Station_Offer_FullMethodName); err == nil {
			s.stream = stream
			s.c.history.Connected(s.c.wall(), s.eui, nodeName(s.node))
			s.use(stream)
			_ = stream.Close()
		}
		for _, o := range s.waiting {
			if o.sentAt > 0 {
				o.noteLost()
			}
		}
	}
}

func (s *station) use(stream *call) {
	var greeting api.Receipt
	if !stream.pending(connectWithin) || stream.RecvMsg(&greeting) != nil || greeting.Move {
		return
	}
	leaving, inFlight := false, 0
	for heard, sent := s.Now(), time.Duration(0); stream.ctx.Err() == nil && (inFlight > 0 || !leaving); {
		if stream.closed {
			return
		}
		if inFlight == 0 {
			heard = s.Now()
		}
		if !leaving && s.Now()-sent >= sendEvery {
			sent = s.Now()
			inFlight += s.sendDue(stream, maxInFlight-inFlight)
		}
		if !stream.pending(sendEvery) {
			if s.Now()-heard > timing.ClientSilence {
				return
			}
			continue
		}
		var receipt api.Receipt
		if stream.RecvMsg(&receipt) != nil {
			return
		}
		if receipt.Move {
			s.c.see(stationMoved)
		}
		heard, leaving = s.Now(), leaving || receipt.Move
		inFlight -= s.settle(&receipt)
	}
}

func (s *station) sendDue(stream *call, room int) (sent int) {
	now := s.Now()
	s.waiting = slices.DeleteFunc(s.waiting, func(o *offer) bool { return o.acked })
	var live, backlog, guessed []*offer
	for _, o := range s.waiting {
		batch := &live
		if o.guessed {
			batch = &guessed
		} else if (now - o.heardAt).Milliseconds() > api.BacklogAfterMs {
			batch = &backlog
		}
		if o.sentAt == 0 && o.notBefore <= now && sent < room && len(*batch) < api.MaxBatchReports {
			if *batch = append(*batch, o); o.sent {
				o.noteResent()
			}
			if o.sentAt, o.sent = now, true; o.of != nil {
				o.of.firstSentAt = cmp.Or(o.of.firstSentAt, now)
			}
			sent++
		}
	}
	for _, offers := range [][]*offer{live, backlog, guessed} {
		if len(offers) > 0 {
			s.c.check(stream.SendMsg(s.batchOf(offers)))
		}
	}
	return sent
}

// batchOf dates each report by itself if the station does. Otherwise it dates them by the oldest, as those of release 0.5 did.
func (s *station) batchOf(offers []*offer) *api.ReportBatch {
	waitMs := func(o *offer) int64 { return (s.Now() - o.heardAt).Milliseconds() }
	oldest := slices.MinFunc(offers, func(a, b *offer) int { return cmp.Compare(a.heardAt, b.heardAt) })
	datesEach := s.datesEach && waitMs(oldest) < math.MaxInt32
	batch := &api.ReportBatch{WaitedMs: uint32(min(waitMs(oldest), math.MaxUint32)), WaitUncertain: oldest.guessed}
	batch.WaitedLongerS = uint32((waitMs(oldest) - int64(batch.WaitedMs)) / 1000)
	for i, o := range offers {
		datedBy := oldest
		if batch.Reports = append(batch.Reports, o.Report); datesEach && i == 0 {
			datedBy, batch.WaitedMs = o, uint32(waitMs(o))
		} else if datesEach {
			datedBy, batch.GapsMs = o, append(batch.GapsMs, int32(waitMs(offers[i-1])-waitMs(o)))
		}
		o.wait = s.Now() - datedBy.heardAt
		o.datedOn = min(o.datedOn, s.c.calendar()-o.wait)
		s.c.excuseIfBackdated(o)
	}
	if oldest.guessed { // a station that has rebooted knows only of the time since
		batch.WaitedMs, batch.WaitedLongerS, batch.GapsMs = 0, 0, nil
	}
	return batch
}

// settle returns how many reports the receipt answers.
func (s *station) settle(receipt *api.Receipt) (answers int) {
	answer := func(id uint64) *offer {
		i, found := slices.BinarySearchFunc(s.waiting, id, func(o *offer, id uint64) int { return int(int64(o.Id - id)) })
		if !found || s.waiting[i].sentAt == 0 {
			s.c.fail("station %d got an answer that it was not owed, for report %d", s.eui, id)
		}
		o := s.waiting[i]
		if s.Now()-o.sentAt > timing.Fresh { // its node may have given up on a silent leader
			o.noteResent()
		}
		s.c.slowestAnswer, o.sentAt = max(s.c.slowestAnswer, s.Now()-max(o.sentAt, s.c.watchedFrom)), 0
		o.answeredAsOf = max(o.answeredAsOf, s.c.calendar()-o.wait)
		answers++
		return o
	}
	for _, id := range receipt.Acked {
		o := answer(id)
		if o.acked = true; o.clean != nil {
			o.clean.stored = true
		}
		s.c.history.Acked(s.c.wall(), s.eui, id)
	}
	for _, refusal := range receipt.Refused {
		if refusal.Reason == api.RefusalReason_REFUSAL_REASON_MALFORMED {
			s.c.fail("a sound report was called malformed: %s", refusal.Detail)
		}
		s.c.seen[refused(refusal.Reason)] += len(refusal.Ids)
		for _, id := range refusal.Ids {
			answer(id).notBefore = s.Now() + time.Duration(refusal.RetryAfterMs)*ms
			s.c.history.Refused(s.eui, id)
		}
	}
	return answers
}
