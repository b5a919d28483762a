package audit

import (
	"fmt"
	"time"

	"fernmoor.example/reweave/api"
)

// Reader is a consumer that follows the readings feed from its own cursors.
type Reader struct{ cursors }

// Reader starts the record of such a consumer. Keep it across reconnections.
func (a *Auditor) Reader(name string) *Reader {
	return &Reader{cursors{consumer: consumer{auditor: a, name: "reader " + name}, feed: aboutReading, next: map[uint32]uint64{}}}
}

// Readings records a batch that the consumer got.
func (r *Reader) Readings(at time.Time, batch *api.ReadingBatch) {
	advance(&r.cursors, batch.Shard, batch.Readings, batch.NextOffset, Duplicate)
	r.checkDescent(batch.Shard, len(batch.Readings), batch.Children)
	r.auditor.enterReadings(at, r.source(batch.Shard), batch)
}

// enterReadings judges each reading when the first consumer sees it. The rest
// must see the same at that offset.
func (a *Auditor) enterReadings(at time.Time, source uint64, batch *api.ReadingBatch) {
	feed := a.readings.lock(batch.Shard)
	defer feed.mu.Unlock()
	for _, r := range batch.Readings {
		if r.Erased {
			continue
		}
		fresh, changed := feed.enter(r.Offset, mix(r.DevEui, r.Session, uint64(r.Fcnt), sum(r.Payload), sum(r.PhyPayload), uint64(r.TimeUnixMs), sum(r.ExpectedPayload)))
		if changed {
			a.findings.add(OffsetChanged, about(readingAt(batch.Shard, r.Offset)), "shard %d offset %d now holds meter %016x counter %d", batch.Shard, r.Offset, r.DevEui, r.Fcnt)
		}
		if !fresh || feed.isRenumbered(r.Offset) {
			continue
		}
		e := event{kind: eventOtherReading, at: a.instant(at), numbers: [mostNumbers]uint64{source, uint64(batch.Shard), r.Offset, 0, r.DevEui, r.Session, uint64(r.Fcnt)}}
		if r.Recovered {
			e.numbers[3] = 1
		}
		if a.audits(r.DevEui) {
			e.origin, e.bytes = a.judgeReading(e.at, batch.Shard, r), [2][]byte{r.Payload, r.PhyPayload}
		}
		if e.origin != Noise {
			e.kind = eventReading
		}
		a.note(&e, uint64(batch.Shard))
	}
}

// identify finds the transmission that a reading claims to be. If the meter
// used its counter for several, it also says whether another was delivered.
func (a *Auditor) identify(r *api.Reading) (match Origin, counterUsed, rivalDelivered bool) {
	stripe, key := locate(r.DevEui, r.Fcnt)
	s := &a.meters[stripe]
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, t := range s.from(key) {
		if !t.bears(r.DevEui, r.Session, r.Fcnt) {
			continue
		}
		counterUsed = true
		if match == Noise && t.is(txOffered) && t.holds(r.Payload, r.PhyPayload) {
			match = Origin(i*stripes + stripe + 1)
		} else if t.is(txDelivered) {
			rivalDelivered = true
		}
	}
	return match, counterUsed, rivalDelivered
}

// judgeReading returns the transmission that a reading is, or Noise if it is wrong.
func (a *Auditor) judgeReading(now instant, shard uint32, r *api.Reading) Origin {
	flag := func(kind Kind, why string) {
		subjects := append(a.sentWith(r.DevEui, r.Fcnt), readingAt(shard, r.Offset))
		for _, c := range r.Receptions {
			subjects = append(subjects, reportOf(c.Station, c.Report.GetId()))
		}
		a.findings.add(kind, subjects, "meter %016x counter %d, at shard %d offset %d: %s; %v", r.DevEui, r.Fcnt, shard, r.Offset, why, (*readingBytes)(r))
	}
	origin, counterUsed, rivalDelivered := a.identify(r)
	if origin == Noise {
		if counterUsed {
			flag(Wrong, "no station was offered these bytes")
		} else if payload, sent := a.sentEarlier(r.DevEui, r.Fcnt); sent {
			a.judgeEarlier(r, payload, flag)
		} else {
			flag(Wrong, "the meter never used that session and counter")
		}
		return Noise
	}
	var was truth
	a.withTruth(origin, func(t *truth) {
		was = *t
		t.state |= txDelivered
		if now.since(t.firstOffer) <= Deadline {
			t.state |= txInTime
		}
	})
	if rivalDelivered || was.is(txDelivered) {
		flag(Duplicate, "it stands at another offset too")
		return origin
	}
	a.delivered.add(uint64(shard), 1)
	switch {
	case r.Recovered:
		a.deliveredRecovered.add(uint64(shard), 1)
		if !a.wasSentAs(origin, r.RebuiltFrame) {
			flag(FrameChanged, "the rebuilt frame is not the one that was sent")
		}
	case !was.is(txIntactOffered):
		flag(Mislabelled, "it is called clean, and every copy was damaged")
	}
	if was.is(txCleanAcked) && !was.is(txKept) {
		a.checkDeadline(overdue{period{was.cleanAck, now}, DeliveredLate, r.DevEui, uint64(r.Fcnt)})
	}

	// The copy that sufficed is the last to be offered of those that it names.
	sufficed := was.firstOffer
	for _, c := range r.Receptions {
		if a.byAgent(c.Station) {
			continue
		}
		copied, times := a.mark(c.Station, c.Report.GetId(), 0, now)
		if frame := c.Report.GetFrame(); len(frame) > 0 && copied.is(reportOffered) && uint16(sum(frame)) != copied.frame {
			flag(FrameChanged, "a copy differs from what its station sent")
		}
		if copied.origin == origin {
			sufficed = max(sufficed, times.offered)
		} else if !r.Recovered {
			flag(Mislabelled, "it names a report that is no copy of it")
		}
	}
	if !was.is(txSpooled) {
		a.recordWait(uint64(shard), stageDeliver, sufficed, now)
		if r.Confirmed && r.Recovered {
			a.recordWait(uint64(shard), stageConfirmedRepaired, sufficed, now)
		} else if r.Confirmed {
			a.recordWait(uint64(shard), stageConfirmedClean, sufficed, now)
		}
	}
	return origin
}

// readingBytes prints what is needed to trace a reading to its sender and its run.
type readingBytes api.Reading

func (r *readingBytes) String() string {
	text := fmt.Sprintf("session %016x, time %d, payload %x, standard frame %x, rebuilt %x", r.Session, r.TimeUnixMs, r.Payload, r.PhyPayload, r.RebuiltFrame)
	for _, c := range r.Receptions {
		text += fmt.Sprintf(", station %016x report %d frame %x", c.Station, c.Report.GetId(), c.Report.GetFrame())
	}
	return text
}
