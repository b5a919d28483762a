package score

import (
	"math"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/derived"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/repair/predict"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/stats"
)

// fleetModels is what the node has learnt from the log's meters.
//
// The index is a scale model of the whole fleet's: it is as full, with silent meters
// if the log has too few, so it loses entries and gives false hits as often.
type fleetModels struct {
	meters *meters
	models *predict.Models
	index  *predict.Index
	scribe *predict.Scribe

	learnt, fitted int // readings that followed another: in all, and at the last fit
	// outOfOrder and fittedOutOfOrder are the same, for those that passed several counters or came behind.
	outOfOrder, fittedOutOfOrder int
	predicts                     bool
	recalled                     []derived.Lesson // during a refill, as many as silent meters borrow
}

// leastIndex is the room of the smallest index.
const leastIndex = 1 << 16

func newHistory(ms *meters) *fleetModels {
	h := &fleetModels{meters: ms, models: predict.NewModels(), index: predict.NewIndex()}
	h.index.Reserve(max(len(ms.listed), leastIndex))
	h.scribe = predict.NewScribe(h.models, h.index)
	return h
}

// Learn implements derived.Learner.
func (h *fleetModels) Learn(l *derived.Lesson) {
	if index, _ := h.meters.fleet.Meter(frame.EUI64(l.Meter)); h.meters.byIndex[index] == nil {
		return
	}
	switch {
	case l.Before.Known() && l.After != nil:
		if h.learnt++; l.BeforeStays {
			h.outOfOrder++
		}
	case l.Before == nil && len(h.meters.listed) < leastIndex:
		h.recalled = append(h.recalled, derived.Lesson{Kind: l.Kind, After: slices.Clone(l.After)})
	}
	l.Teach(h.scribe)
}

// Flush implements derived.Learner.
func (h *fleetModels) Flush() { h.scribe.Flush() }

// Predicts implements derived.Learner.
func (h *fleetModels) Predicts(kind record.ReadingKind) bool { return h.models.Predicts(kind) }

// due reports whether enough readings have passed for a fit. A node fits once a
// second, and a short log stands for a slow start.
func (h *fleetModels) due() bool {
	grown := func(now, then int) bool { return now >= then+min(max(then/2, 100), fleetRate) }
	return grown(h.learnt, h.fitted) || grown(h.outOfOrder, h.fittedOutOfOrder) && 16*(h.outOfOrder-h.fittedOutOfOrder) > h.learnt-h.fitted
}

func (h *fleetModels) fit(shards []*replica) {
	h.fitted, h.fittedOutOfOrder = h.learnt, h.outOfOrder
	refill, extra := h.models.Fit(), 0
	for _, s := range shards {
		_, bookmarks := derived.Of(s.state).Traces()
		extra += bookmarks
	}
	if !h.index.Lodge(extra, h.models.Leaping()) && !refill {
		return
	}
	h.predicts = true
	for _, s := range shards {
		derived.Of(s.state).Recall(new(stats.TracePlace), math.MaxInt)
	}
	for index, n := uint32(0), len(h.meters.listed); n < leastIndex && len(h.recalled) > 0; index++ {
		if h.meters.byIndex[index] == nil {
			like, s := &h.recalled[n%len(h.recalled)], h.meters.fleet.Session(index)
			h.scribe.Enter(like.Kind, s.Addr, s.KeyStream(s.Usual.Port), sim.FirstCounter(h.meters.fleet.Seed, index), nil, like.After)
			n++
		}
	}
	h.recalled = nil
	h.Flush()
}
