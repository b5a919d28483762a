package predict

import "slices"

// Forget drops the samples of some meters, and reports whether there were any. Models that were fitted to them stay until the next fit.
func (ms *Models) Forget(meters []uint64) (dropped bool) {
	hashes := make(map[uint32]bool, len(meters))
	for _, meter := range meters {
		hashes[uint32(mix(meter))] = true
	}
	for _, l := range *ms.learners.Load() {
		for _, l := range l.byDistance() {
			dropped = l.forget(hashes) || dropped
		}
	}
	return dropped
}

func (l *learner) forget(meters map[uint32]bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	r, before := &l.reservoir, len(l.reservoir.samples)
	r.samples = slices.DeleteFunc(r.samples, func(s sample) bool {
		if meters[s.meter] {
			r.release(s.meter)
		}
		return meters[s.meter]
	})
	l.erased = l.erased || len(r.samples) < before
	return len(r.samples) < before
}
