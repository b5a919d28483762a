package predict

import (
	"sync/atomic"

	"fernmoor.example/reweave/internal/shard/record"
)

// A distance says where a reading lies from the trace that predicts it. Each has its own sample and models, so
// that a backlog is learned in a second, however rare such readings were before, and spoils nothing for live ones.
type distance int

const (
	farAhead distance = iota // as after an outage
	behind                   // a later reading has overtaken it
	nearAhead
)

// distanceOf measures a gap by the meter's last, since a daily log among hourly readings always skips many counters.
func distanceOf(t record.Trace, gap int) distance {
	switch {
	case gap < 0:
		return behind
	case gap > max(maxProbes, 4*int(t.LastGap())) && (t.LastGap() > 0 || gap > longestPeriod):
		return farAhead
	}
	return nearAhead
}

// longestPeriod is the longest first gap that is taken for a meter's usual one.
const longestPeriod = 32

// distant has a kind's learners for the distances other than nearAhead. Their samples are not saved.
type distant [nearAhead]*learner

// At returns the model for a counter at any distance from a trace. While too few such readings have been
// seen, that is m itself, whose guesses allow for the gap, and whose confidence is too high.
func (m *Model) At(t record.Trace, fcnt uint32) *Model {
	r := distanceOf(t, t.Gap(fcnt))
	if r == nearAhead {
		return m
	}
	var space viewSpace
	v := unpack(t, space[:])
	return m.within(r, &v)
}

func (m *Model) within(r distance, v *view) *Model {
	if r == nearAhead || m.distant[r] == nil {
		return m
	}
	if f := m.distant[r].family.Load(); f != nil {
		if far := f.pick(v); far != nil {
			return far
		}
	}
	return m
}

// fitDistant fits rows of another distance to the layouts that near readings have shown.
func (f *family) fitDistant(rows []row) *family {
	groups := make([][]row, len(f.layouts)+1)
	for r := range rows {
		k := f.place(&rows[r].view)
		groups[k] = append(groups[k], rows[r])
	}
	far := &family{met: make([]atomic.Uint32, len(groups))}
	for k, near := range f.layouts {
		far.layouts = append(far.layouts, layout{look: near.look})
		if near.model != nil && len(groups[k]) >= leastRows {
			far.layouts[k].model = fitModel(groups[k], near.model)
		}
	}
	return far
}
