package netserver

import (
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/forward"
)

// A station gives a frame with a good CRC to the server itself, and its report says whether the server answered. If not, the frame is
// the forwarder's to send. An agent of release 0.7 does not say, so the forwarder vouches for its frame only if it was fresh
// and the server was answering all the while.

// mayHavePassed reports whether the server may have had the frame from its station.
func mayHavePassed(r *api.Report) bool {
	return r.Crc == api.RadioCRC_RADIO_CRC_GOOD && r.Relay() != api.Relay_RELAY_OWED
}

func wasAnswered(r *api.Report) bool {
	return r.Crc == api.RadioCRC_RADIO_CRC_GOOD && r.Relay() == api.Relay_RELAY_ANSWERED
}

func anyReception(r *api.Reading, is func(*api.Report) bool) bool {
	return slices.ContainsFunc(r.Receptions, func(heard *api.Reception) bool { return is(heard.Report) })
}

// watch knows for how long the server has been answering, and holds the readings that await its word. It has no clock of its own.
type watch struct {
	since, last time.Time // the answers of the present run
	silentAfter time.Duration
	waiting     []unvouched // oldest first
}

type unvouched struct {
	item *forward.Item
	came time.Time
}

// hear takes the time of the server's last answer, and how long one may take.
func (w *watch) hear(answeredAt time.Time, patience time.Duration) {
	if w.silentAfter = 2*patience + probeEvery; answeredAt.Sub(w.last) > w.silentAfter {
		w.since = answeredAt
	}
	w.last = answeredAt
}

func (w *watch) isSilent(now time.Time) bool { return now.Sub(w.last) > w.silentAfter }

// judge delivers the readings that it can vouch for, and returns those that it never will.
func (w *watch) judge(now time.Time) (toSend []*forward.Item) {
	for ; len(w.waiting) > 0; w.waiting[0], w.waiting = (unvouched{}), w.waiting[1:] {
		p, came := w.waiting[0].item, w.waiting[0].came
		switch r := p.Reading; {
		case p.Replay, r.TimeUncertain, isStale(r.TimeUnixMs, came), r.TimeUnixMs < w.since.UnixMilli(), w.isSilent(now):
			toSend = append(toSend, p)
		case w.last.After(came):
			p.SetFate(forward.Delivered)
		default:
			return toSend
		}
	}
	return toSend
}

// cameBehindALaterFrame notes a frame that an agent may have passed on. If the cluster had its meter's next one first, so may the
// server, whose answer then proves nothing. But an agent's backlog is often out of turn, and went to the server when it was heard:
// that is doubted only if the later frame is known to be nearly as old, or its gateway's clock says so. It needs the server's mu.
func (s *Server) cameBehindALaterFrame(p *forward.Item, now time.Time) bool {
	r := p.Reading
	s.direct.note(uplinkOf(r), r.TimeUnixMs, now)
	soonAfter := r.TimeUnixMs + staleAfter.Milliseconds()
	if last, _ := s.direct.of(uplinkOf(r).meter); last.fcnt > r.Fcnt && last.heardUnixMs < soonAfter {
		return true
	}
	return r.OutOfTurn && (s.newest[p.Shard] < soonAfter || wasHeldByGateway(r))
}

// wasHeldByGateway reports whether a gateway's own time for a reading is far earlier than its agent's.
func wasHeldByGateway(r *api.Reading) bool {
	return anyReception(r, func(report *api.Report) bool {
		var radio api.Radio
		return radio.UnmarshalVT(report.Radio) == nil && radio.Time != 0 && isStale(int64(radio.Time/1000), time.UnixMilli(r.TimeUnixMs))
	})
}

// noteDirect takes frames that agents may have given to the server, ahead of any readings that wait here.
func (s *Server) noteDirect(frames []*api.Reading) {
	s.fates.Lock()
	defer s.fates.Unlock()
	now := time.Now()
	for _, r := range frames {
		s.lines.pass(uplinkOf(r))
		s.sidings.pass(uplinkOf(r))
		s.passages.note(uplinkOf(r), r.TimeUnixMs, now)
	}
}

// takeAnswered ends a delivery if a verdict shows that the server has answered another gateway's copy. It needs the server's fates.
func (s *Server) takeAnswered(v *api.Verdict, now time.Time) {
	if v.Outcome == api.Outcome_OUTCOME_UNRECOVERABLE || v.Erased || !wasAnswered(v.Report) {
		return
	}
	u := uplink{meter{v.DevEui, v.Session}, v.Fcnt}
	s.passages.noteAnswered(u, v.TimeUnixMs, now)
	if d := s.undelivered[u]; d != nil && d.wasAnsweredInTurn() {
		d.setFate(forward.Delivered)
	}
}

// wasAnsweredInTurn reports whether the server has answered a station's copy of a reading, and no later frame is known to have gone.
func (d *delivery) wasAnsweredInTurn() bool {
	r := d.item.Reading
	return d.server.passages.wasAnswered(uplinkOf(r)) && !r.OutOfTurn && !d.isOvertaken()
}

// sendUnknown passes on the owed frames that give no reading, since their devices may be the server's all the same.
// Nothing keeps those, so they go first, and are tried only while they are fresh.
func (s *Server) sendUnknown(verdicts []*api.Verdict) {
	now := time.Now()
	if !s.pusher.AnsweredSince(now.Add(-staleAfter)) { // or an outage would pile them up
		return
	}
	for _, v := range verdicts {
		if v.Outcome == api.Outcome_OUTCOME_UNRECOVERABLE && v.Report.GetCrc() == api.RadioCRC_RADIO_CRC_GOOD && !mayHavePassed(v.Report) &&
			!v.TimeUncertain && !isStale(v.TimeUnixMs, now) {
			d := &delivery{server: s, item: new(forward.Item), expires: time.UnixMilli(v.TimeUnixMs).Add(staleAfter), unknown: true}
			s.fates.Lock()
			d.push(v.Report.Frame, []heard{heardBy(v.Station, v.Report, v.TimeUnixMs)})
			s.fates.Unlock()
		}
	}
}
