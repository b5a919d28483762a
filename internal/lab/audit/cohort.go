package audit

// Cohort is the caller's name for some transmissions whose fate it wants to know apart from the others'.
type Cohort uint8

// Fate counts what became of some transmissions in the end, however late.
type Fate struct {
	Sent      int64 `json:"sent"`
	Offered   int64 `json:"offered"`
	Delivered int64 `json:"delivered"`
	// NoCleanCopy counts those of which only damaged copies were offered, and Recovered those of them that were delivered.
	NoCleanCopy int64 `json:"no_clean_copy"`
	Recovered   int64 `json:"recovered"`
}

// Fate covers the cohorts from first to last. Call it after recording has stopped.
func (a *Auditor) Fate(first, last Cohort) (f Fate) {
	for t := range a.truths {
		if t.cohort < first || t.cohort > last {
			continue
		}
		if f.Sent++; !t.is(txOffered) {
			continue
		}
		if f.Offered++; t.is(txDelivered) {
			f.Delivered++
		}
		if t.is(txCleanOffered) {
			continue
		}
		if f.NoCleanCopy++; t.is(txDelivered) {
			f.Recovered++
		}
	}
	return f
}

func (a *Auditor) truths(yield func(*truth) bool) {
	for i := range a.meters {
		s := &a.meters[i]
		for j := range s.count {
			if !yield(s.at(j)) {
				return
			}
		}
	}
}
