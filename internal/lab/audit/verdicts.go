package audit

import (
	"fmt"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// VerdictReader is a consumer that follows the whole verdicts feed.
type VerdictReader struct{ cursors }

// VerdictReader starts the record of such a consumer. Keep it across
// reconnections.
func (a *Auditor) VerdictReader(name string) *VerdictReader {
	return &VerdictReader{cursors{consumer: consumer{auditor: a, name: "verdict reader " + name}, feed: aboutVerdict, next: map[uint32]uint64{}}}
}

// Verdicts records a batch that the consumer got.
func (r *VerdictReader) Verdicts(at time.Time, batch *api.VerdictBatch) {
	advance(&r.cursors, batch.Shard, batch.Verdicts, batch.NextOffset, OffsetRepeated)
	r.checkDescent(batch.Shard, len(batch.Verdicts), batch.Children)
	a, source := r.auditor, r.source(batch.Shard)
	feed := a.verdicts.lock(batch.Shard)
	defer feed.mu.Unlock()
	for _, v := range batch.Verdicts {
		if v.Erased {
			continue
		}
		frameSum := sum(v.Report.GetFrame())
		fresh, changed := feed.enter(v.Offset, mix(v.Station, v.Report.GetId(), frameSum, uint64(v.Outcome)<<8|uint64(v.Reason), v.DevEui+uint64(v.Fcnt)))
		if changed {
			a.findings.add(OffsetChanged, about(subject{aboutVerdict, uint64(batch.Shard), v.Offset}), "verdict offset %d of shard %d now holds station %016x report %d", v.Offset, batch.Shard, v.Station, v.Report.GetId())
		}
		if !fresh {
			continue
		}
		e := event{kind: eventVerdict, at: a.instant(at), numbers: [mostNumbers]uint64{
			source, uint64(batch.Shard), v.Offset, a.stations.findOrAdd(v.Station).number, v.Report.GetId(), uint64(v.Outcome), uint64(v.Reason),
		}}
		if a.byAgent(v.Station) {
			e.origin = a.judgeRelayed(batch.Shard, v)
		} else {
			e.origin = a.judgeVerdict(e.at, batch.Shard, v, frameSum)
		}
		a.note(&e, uint64(batch.Shard))
	}
}

// Untimed records that a report's first verdict may have gone unread, so that the one which comes has no deadline.
func (a *Auditor) Untimed(station, id uint64) { a.mark(station, id, reportUntimed, 0) }

func (a *Auditor) flagVerdict(kind Kind, why string, shard uint32, v *api.Verdict) {
	a.findings.add(kind, append(a.sentWith(v.DevEui, v.Fcnt), reportOf(v.Station, v.Report.GetId())),
		"station %016x report %d, %v %v for meter %016x counter %d, at shard %d offset %d: %s; time %d, frame %x, rebuilt %x",
		v.Station, v.Report.GetId(), v.Outcome, v.Reason, v.DevEui, v.Fcnt, shard, v.Offset, why, v.TimeUnixMs, v.Report.GetFrame(), v.RebuiltFrame)
}

// judgeRelayed is judgeVerdict for an agent's report, whose id the audit was never told. The frames that
// agents hear are exact copies, so the verdict's own frame must be one that the meter which it names has sent.
func (a *Auditor) judgeRelayed(shard uint32, v *api.Verdict) Origin {
	belongs := v.Outcome == api.Outcome_OUTCOME_CLEAN || v.Outcome == api.Outcome_OUTCOME_RECOVERED
	if !belongs && (v.Outcome != api.Outcome_OUTCOME_UNRECOVERABLE || v.Reason == api.Reason_REASON_UNSPECIFIED) {
		a.flagVerdict(Mislabelled, "it lacks an outcome or a reason", shard, v)
	}
	if !belongs || !a.audits(v.DevEui) {
		return Noise
	}
	origin := a.sentAs(v.DevEui, v.Session, v.Fcnt, v.Report.GetFrame())
	if origin == Noise {
		a.flagVerdict(VerdictWrongMeter, "that meter sent no such frame with that counter", shard, v)
	} else if v.Outcome == api.Outcome_OUTCOME_RECOVERED {
		a.flagVerdict(Mislabelled, "the report was an undamaged copy", shard, v)
	}
	return origin
}

// judgeVerdict returns the transmission that the report is a copy of.
func (a *Auditor) judgeVerdict(now instant, shard uint32, v *api.Verdict, frameSum uint64) Origin {
	flag := func(kind Kind, why string) { a.flagVerdict(kind, why, shard, v) }
	belongs := v.Outcome == api.Outcome_OUTCOME_CLEAN || v.Outcome == api.Outcome_OUTCOME_RECOVERED
	was, times := a.mark(v.Station, v.Report.GetId(), reportResolved, now)
	if !was.is(reportOffered) {
		if _, earlier := a.sentEarlier(v.DevEui, v.Fcnt); earlier && belongs {
			return Noise
		}
		if a.config.Audited == nil || belongs && a.audits(v.DevEui) {
			flag(AnswerUnoffered, "no such report was offered")
		}
		return Noise
	}
	a.verdictCount.add(uint64(shard), 1)
	if was.is(reportAcked) && !was.is(reportResolved) {
		a.recordWait(uint64(shard), stageResolve, times.answered, now)
		if !was.is(reportUntimed) {
			a.checkDeadline(overdue{period{times.answered, now}, ResolvedLate, v.Station, v.Report.GetId()})
		}
		defer a.unresolved.add(uint64(shard), -1) // last, so that Pending is never empty too soon
	}
	if uint16(frameSum) != was.frame {
		flag(FrameChanged, "the stored frame is not the one that was offered")
	}
	if !belongs && (v.Outcome != api.Outcome_OUTCOME_UNRECOVERABLE || v.Reason == api.Reason_REASON_UNSPECIFIED) {
		flag(Mislabelled, "it lacks an outcome or a reason")
	}
	namesMeter := belongs || v.DevEui != 0
	if was.origin == Noise {
		if namesMeter {
			flag(VerdictWrongMeter, "the report was noise")
		}
		return Noise
	}

	var sent truth
	a.withTruth(was.origin, func(t *truth) {
		if belongs && t.bears(v.DevEui, v.Session, v.Fcnt) {
			t.state |= txNamed
		}
		sent = *t
	})
	gaveUp := v.Reason == api.Reason_REASON_TOO_DAMAGED || v.Reason == api.Reason_REASON_NOISE
	if right, _ := a.corrected.Load(sent.devEUI); right == v.DevEui && !belongs && v.Fcnt == sent.fcnt {
		namesMeter = false
	}
	switch {
	case v.Reason == api.Reason_REASON_COUNTER_RESET && !sent.is(txOptional) && !a.hasRestarted(sent.devEUI):
		flag(Mislabelled, "the meter never began counting again")
	case namesMeter && !sent.bears(v.DevEui, v.Session, v.Fcnt):
		flag(VerdictWrongMeter, "the report was of "+sent.String())
	case len(v.RebuiltFrame) > 0 && !a.wasSentAs(was.origin, v.RebuiltFrame):
		flag(FrameChanged, "the rebuilt frame is not the one that was sent")
	case v.Outcome == api.Outcome_OUTCOME_CLEAN && !was.is(reportIntact):
		flag(Mislabelled, "the report was a damaged copy of "+sent.String())
	case was.clean() && !sent.is(txOptional) && (v.Outcome == api.Outcome_OUTCOME_RECOVERED || gaveUp):
		flag(Mislabelled, "the report was an undamaged copy of "+sent.String())
	case gaveUp && !was.clean() && !isForeign(v.Report) && now.since(sent.firstOffer) < Hold:
		flag(GaveUpEarly, fmt.Sprintf("%v after the first copy of %s", now.since(sent.firstOffer), sent.String()))
	}
	return was.origin
}

// isForeign reports whether a frame passed the radio's CRC, as some damage does, and is no data uplink. The promise lets it be given up at once.
func isForeign(r *api.Report) bool {
	return r.GetCrc() == api.RadioCRC_RADIO_CRC_GOOD && !frame.Default().Layout(frame.Plain).Intact(r.Frame)
}
