package audit

import (
	"errors"
	"fmt"
	"slices"
)

// Result is the outcome of an audit, or of its progress so far.
type Result struct {
	// Readings counts the transmissions of which some copy was offered.
	Readings int64 `json:"readings"`
	// NoCleanCopy counts those of which only damaged copies were.
	NoCleanCopy int64 `json:"no_clean_copy"`
	// Recovered counts those of them delivered within Deadline of the first
	// offer, and RecoveredLate those delivered after it.
	Recovered     int64 `json:"recovered"`
	RecoveredLate int64 `json:"recovered_late"`

	Reports int64 `json:"reports"`
	Acked   int64 `json:"acked"`
	// Refused counts the reports refused at least once; Refusals, each time.
	Refused  int64 `json:"refused"`
	Refusals int64 `json:"refusals"`
	Verdicts int64 `json:"verdicts"`
	// Delivered counts distinct, right readings; DeliveredRebuilt, those of them
	// labelled as recovered, even if a clean copy followed.
	Delivered        int64 `json:"delivered"`
	DeliveredRebuilt int64 `json:"delivered_rebuilt"`
	// FromEarlierRuns counts the right readings that Config.Earlier accounts for. They are in no other figure.
	FromEarlierRuns int64 `json:"from_earlier_runs"`

	Wrong           int64 `json:"wrong"`
	Duplicates      int64 `json:"duplicates"`
	CleanMissed     int64 `json:"clean_missed"`
	AckedUnresolved int64 `json:"acked_unresolved"`

	// Waits are as measured, excused or not. Percentiles are good to 1%.
	AckP50Ms      float64 `json:"ack_p50_ms"`
	AckP99Ms      float64 `json:"ack_p99_ms"`
	AckP999Ms     float64 `json:"ack_p999_ms"`
	AckMaxMs      float64 `json:"ack_max_ms"`
	ResolveP99Ms  float64 `json:"resolve_p99_ms"`
	ResolveMaxMs  float64 `json:"resolve_max_ms"`
	DeliverP50Ms  float64 `json:"deliver_p50_ms"`
	DeliverP99Ms  float64 `json:"deliver_p99_ms"`
	DeliverP999Ms float64 `json:"deliver_p999_ms"`
	DeliverMaxMs  float64 `json:"deliver_max_ms"`
	// These are of the deliveries of confirmed uplinks.
	ConfirmedCleanP50Ms    float64 `json:"confirmed_clean_p50_ms"`
	ConfirmedCleanP99Ms    float64 `json:"confirmed_clean_p99_ms"`
	ConfirmedRepairedP50Ms float64 `json:"confirmed_repaired_p50_ms"`
	ConfirmedRepairedP99Ms float64 `json:"confirmed_repaired_p99_ms"`

	Violations []Violation `json:"violations"`
	// EvidenceFile has every example of the violations, each with its evidence. EvidenceError says why not, if not.
	EvidenceFile  string `json:"evidence_file,omitzero"`
	EvidenceError string `json:"evidence_error,omitzero"`
}

// Count returns the number of violations of the given kinds.
func (r Result) Count(kinds ...Kind) (n int64) {
	for _, v := range r.Violations {
		for _, kind := range kinds {
			if v.Kind == kind {
				n += v.Count
			}
		}
	}
	return n
}

// Without returns the result less one kind of violation, for a history that is known to lack what would judge it.
func (r Result) Without(kind Kind) Result {
	r.Violations = slices.DeleteFunc(slices.Clone(r.Violations), func(v Violation) bool { return v.Kind == kind })
	return r
}

// Err returns nil if every promise was kept.
func (r Result) Err() error {
	var errs []error
	for _, v := range r.Violations {
		errs = append(errs, v)
	}
	if len(errs) == 0 {
		return nil
	}
	if r.EvidenceFile != "" {
		errs = append(errs, fmt.Errorf("the evidence for each is in %s", r.EvidenceFile))
	}
	if r.EvidenceError != "" {
		errs = append(errs, fmt.Errorf("some evidence could not be saved: %s", r.EvidenceError))
	}
	return errors.Join(errs...)
}

// Progress cheaply returns what is known so far: the report and delivery
// counts, and the violations that need no hindsight.
func (a *Auditor) Progress() Result {
	r := Result{
		Reports: a.reports.Load(), Acked: a.acked.Load(), Refused: a.refused.Load(), Refusals: a.refusals.Load(),
		Verdicts: a.verdictCount.Load(), Delivered: a.delivered.Load(), DeliveredRebuilt: a.deliveredRecovered.Load(),
		FromEarlierRuns: a.deliveredEarlier.Load(), Violations: a.findings.list(),
	}
	r.Wrong, r.Duplicates = r.Count(Wrong), r.Count(Duplicate)
	r.CleanMissed, r.AckedUnresolved = r.Count(CleanMissed), r.Count(AckedUnresolved)
	return r
}

// Finish ends the history and judges it. What is still owed counts as lost,
// except a report that was refused and never acknowledged. If a promise was broken, it
// saves the evidence. So call it for a run that was cut short, too. Later calls give the same result.
func (a *Auditor) Finish() Result {
	a.finishing.Do(func() {
		a.result = a.judgeAll()
		if len(a.result.Violations) == 0 {
			return
		}
		var err error
		if a.result.EvidenceFile, err = a.saveEvidence(a.result.Violations); err != nil {
			a.result.EvidenceError = err.Error()
		}
	})
	return a.result
}

func (a *Auditor) judgeAll() Result {
	a.judgeOverdue()
	a.mu.Lock()
	for _, s := range a.subscriptions {
		s.finish()
	}
	a.mu.Unlock()
	for _, s := range a.stations.list() {
		a.finishStation(s.eui, s)
	}
	var heard, noClean, inTime, late int64
	for i := range a.meters {
		s := &a.meters[i]
		s.mu.Lock()
		for j := range s.count {
			t := s.at(j)
			a.finishTransmission(Origin(j*stripes+uint32(i)+1), t)
			if !t.is(txOffered) {
				continue
			}
			heard++
			if t.is(txCleanOffered) {
				continue
			}
			noClean++
			if t.is(txInTime) {
				inTime++
			} else if t.is(txDelivered) {
				late++
			}
		}
		s.mu.Unlock()
	}
	r := a.Progress()
	r.Readings, r.NoCleanCopy, r.Recovered, r.RecoveredLate = heard, noClean, inTime, late
	all := a.allWaits()
	ack, resolve, deliver := &all[stageAck], &all[stageResolve], &all[stageDeliver]
	r.AckP50Ms, r.AckP99Ms, r.AckP999Ms, r.AckMaxMs = ack.ms(50), ack.ms(99), ack.ms(99.9), ack.ms(100)
	r.ResolveP99Ms, r.ResolveMaxMs = resolve.ms(99), resolve.ms(100)
	r.DeliverP50Ms, r.DeliverP99Ms, r.DeliverP999Ms, r.DeliverMaxMs = deliver.ms(50), deliver.ms(99), deliver.ms(99.9), deliver.ms(100)
	clean, repaired := &all[stageConfirmedClean], &all[stageConfirmedRepaired]
	r.ConfirmedCleanP50Ms, r.ConfirmedCleanP99Ms, r.ConfirmedRepairedP50Ms, r.ConfirmedRepairedP99Ms = clean.ms(50), clean.ms(99), repaired.ms(50), repaired.ms(99)
	return r
}

func (a *Auditor) finishStation(eui uint64, s *station) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for number, p := range s.pages {
		for i, r := range p.reports {
			id := number*reportsPerPage + uint64(i)
			switch {
			case r.is(reportAcked) && !r.is(reportResolved):
				a.findings.add(AckedUnresolved, about(reportOf(eui, id)), "station %016x report %d, acknowledged at %s", eui, id, a.clock(p.timings[i].answered))
			case r.is(reportOffered) && !r.is(reportAcked|reportRefused):
				a.findings.add(Unanswered, about(reportOf(eui, id)), "station %016x report %d, offered at %s", eui, id, a.clock(p.timings[i].offered))
			}
		}
	}
}

func (a *Auditor) finishTransmission(o Origin, t *truth) {
	if t.is(txDelivered | txErased) {
		return
	}
	if t.is(txCleanAcked) && !t.is(txOptional) {
		a.findings.add(CleanMissed, about(transmissionOf(o)), "%v, acknowledged at %s", t, a.clock(t.cleanAck))
	}
	if t.is(txNamed) {
		a.findings.add(VerdictWithoutReading, about(transmissionOf(o)), "%v, first offered at %s", t, a.clock(t.firstOffer))
	}
}
