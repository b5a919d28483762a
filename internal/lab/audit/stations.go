package audit

import (
	"bytes"
	"sync"
	"time"

	"fernmoor.example/reweave/api"
)

// report is what is kept of a report for good, since a resent one may get a
// further verdict at any time.
type report struct {
	origin Origin
	frame  uint16 // fingerprint
	state  reportState
}

type reportState uint8

const (
	reportOffered reportState = 1 << iota
	reportIntact              // its bytes are those that the meter sent
	reportBadCRC
	reportRefused
	reportAcked
	reportResolved
	reportUntimed
	reportSpooled
)

func (r report) is(s reportState) bool { return r.state&s != 0 }
func (r report) clean() bool           { return r.is(reportIntact) && !r.is(reportBadCRC) }
func (r report) settled() bool         { return r.is(reportAcked) && r.is(reportResolved) }

// timing is needed only until a report is settled and its reading has come.
type timing struct {
	offered instant
	// answered is the first of the acknowledgement and the verdict.
	answered instant
}

const (
	reportsPerPage = 64
	// timingKept is how long a settled report's times wait for its reading.
	timingKept = 60 * time.Second
)

// page holds the reports with consecutive ids.
type page struct {
	reports [reportsPerPage]report
	timings *[reportsPerPage]timing // nil once all are long settled
}

func (p *page) retired(now instant) bool {
	for i, r := range p.reports {
		if r.is(reportOffered) && (!r.settled() || now.since(p.timings[i].answered) < timingKept) {
			return false
		}
	}
	return true
}

type station struct {
	eui    uint64
	number uint64   // its place in the stationTable's list
	next   *station // in its chain of the stationTable

	mu          sync.Mutex
	connections []connection
	pages       map[uint64]*page
	timed       []*page // those with timings, in the order in which to try retiring them
	// recent caches pages by their number's low bits. It spans the seconds
	// between a busy station's offer and its verdict.
	recent [32]struct {
		number uint64
		page   *page
	}
}

// page returns the page that holds an id, or nil.
func (s *station) page(id uint64) *page {
	number := id / reportsPerPage
	cached := &s.recent[number%uint64(len(s.recent))]
	if cached.page == nil || cached.number != number {
		cached.number, cached.page = number, s.pages[number]
	}
	return cached.page
}

// open returns the page for a new report, and retires up to two for each that
// it makes, so that retiring keeps up.
func (s *station) open(id uint64, now instant) *page {
	p := s.page(id)
	if p == nil {
		p = new(page)
		s.pages[id/reportsPerPage] = p
	}
	if p.timings != nil {
		return p
	}
	for range min(2, len(s.timed)) {
		oldest := s.timed[0]
		s.timed = s.timed[1:]
		if oldest.retired(now) {
			oldest.timings = nil
		} else {
			s.timed = append(s.timed, oldest)
		}
	}
	p.timings = new([reportsPerPage]timing)
	s.timed = append(s.timed, p)
	return p
}

// mark adds states to a report, and returns it as it was. The timing is zero
// if it is no longer kept, and all is zero for a report never offered.
func (a *Auditor) mark(eui, id uint64, add reportState, now instant) (report, timing) {
	s, i := a.stations.find(eui), id%reportsPerPage
	if s == nil {
		return report{}, timing{}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.page(id)
	if p == nil || !p.reports[i].is(reportOffered) {
		return report{}, timing{}
	}
	was := p.reports[i]
	p.reports[i].state |= add
	if p.timings == nil {
		return was, timing{}
	}
	if add&(reportAcked|reportResolved) != 0 && !was.is(reportAcked|reportResolved) {
		p.timings[i].answered = now
	}
	return was, p.timings[i]
}

// Offered records that a station offers a report, which is a copy of origin.
// Call it before the report can reach a node; under open-loop load, at is the
// scheduled time. Calling it again for a resend changes nothing. Different
// reports of one station need different ids, which should count upwards:
// scattered ids cost 1 KB each.
func (a *Auditor) Offered(at time.Time, eui uint64, r *api.Report, origin Origin) {
	now, s := a.instant(at), a.stations.findOrAdd(eui)
	fresh := report{origin: origin, frame: uint16(sum(r.Frame)), state: reportOffered}
	var start, end int
	if r.Crc == api.RadioCRC_RADIO_CRC_BAD {
		fresh.state |= reportBadCRC
	}
	if origin != Noise {
		a.withFrame(origin, func(t *truth, frame []byte) {
			if !t.is(txOffered) || now < t.firstOffer {
				t.firstOffer = now
			}
			t.state |= txOffered
			if t.is(txSpooled) {
				fresh.state |= reportSpooled
			}
			if bytes.Equal(frame, r.Frame) {
				fresh.state |= reportIntact
				t.state |= txIntactOffered
				start = len(frame)
			} else {
				start, end = difference(frame, r.Frame)
			}
			if fresh.clean() {
				t.state |= txCleanOffered
			}
		})
	}

	a.note(&event{
		kind: eventOffered, at: now, origin: origin, bytes: [2][]byte{r.Frame[start : len(r.Frame)-end]},
		numbers: [mostNumbers]uint64{s.number, r.Id, uint64(r.Crc), uint64(r.Marks), uint64(start), uint64(end)},
	}, s.number)

	i := r.Id % reportsPerPage
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.open(r.Id, now)
	if old := p.reports[i]; old.is(reportOffered) {
		if old.frame != fresh.frame || old.origin != origin {
			a.findings.add(HistoryInvalid, about(reportOf(eui, r.Id)), "station %016x used id %d for two different reports", eui, r.Id)
		}
		return
	}
	p.reports[i], p.timings[i] = fresh, timing{offered: now}
	a.reports.add(eui, 1)
}

// Acked records an acknowledgement. Only a report's first one counts.
func (a *Auditor) Acked(at time.Time, eui, id uint64) {
	now := a.instant(at)
	was, times := a.mark(eui, id, reportAcked, now)
	if !was.is(reportOffered) {
		a.findings.add(AnswerUnoffered, nil, "station %016x got an acknowledgement of report %d", eui, id)
		return
	}
	if was.is(reportAcked) {
		return
	}
	a.noteAnswer(eventAcked, now, was.origin, eui, id)
	if !was.is(reportSpooled) {
		a.recordWait(eui, stageAck, times.offered, now)
	}
	if was.is(reportResolved) {
		a.recordWait(eui, stageResolve, now, now)
	} else {
		a.unresolved.add(eui, 1)
	}
	if was.clean() {
		a.withTruth(was.origin, func(t *truth) {
			if !t.is(txCleanAcked) {
				t.state, t.cleanAck = t.state|txCleanAcked, now
			}
		})
	}
	a.acked.add(eui, 1) // last, so that Pending is never empty too soon
}

// Refused records a refusal. The report may be offered again.
func (a *Auditor) Refused(eui, id uint64) {
	was, times := a.mark(eui, id, reportRefused, 0)
	if !was.is(reportOffered) {
		a.findings.add(AnswerUnoffered, nil, "station %016x got a refusal of report %d", eui, id)
		return
	}
	a.refusals.add(eui, 1)
	if !was.is(reportRefused) {
		a.noteAnswer(eventRefused, times.offered, was.origin, eui, id)
		a.refused.add(eui, 1)
	}
}

func (a *Auditor) noteAnswer(kind eventKind, at instant, origin Origin, eui, id uint64) {
	number := a.stations.find(eui).number
	a.note(&event{kind: kind, at: at, origin: origin, numbers: [mostNumbers]uint64{number, id}}, number)
}
