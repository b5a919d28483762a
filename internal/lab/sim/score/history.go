package score

import (
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/history"
	"fernmoor.example/reweave/internal/core/infer"
	"fernmoor.example/reweave/internal/core/repair"
	"fernmoor.example/reweave/internal/lab/sim"
)

// fleetHistory is what a node has learnt from the readings that it delivered.
//
// The index is a scale model of the whole fleet's: it is as full, with silent meters
// if the log has too few, so it loses entries and gives false hits as often.
type fleetHistory struct {
	models *history.Models
	index  *history.Index
	batch  *history.Batch
	room   int // for so many meters, in the index

	learnt, fitted int // readings that followed another: in all, and at the last fit
	predicts       bool
}

// leastIndex is the room of the smallest index.
const leastIndex = 1 << 16

func (h *fleetHistory) init(meters int) {
	h.models, h.index, h.room = history.NewModels(), history.NewIndex(), max(meters, leastIndex)
	h.index.Reserve(h.room)
	h.batch = h.index.NewBatch()
}

// fitEvery returns how many readings pass between fits. A node fits once a second,
// and a short log stands for a slow start.
func (h *fleetHistory) fitEvery() int { return min(max(h.fitted/2, 100), fleetRate) }

// deliver moves the meters on, and learns from their readings.
func (r *registry) deliver(readings []delivery) {
	h := &r.history
	for _, d := range readings {
		m := r.byIndex[d.Meter]
		m.next = max(m.next, d.FCnt+1)
		if m.trace.Known() {
			h.learnt++
		}
		h.models.Learn(m.kind, uint64(m.index), m.trace, d.FCnt, d.payload)
		before := slices.Clone(m.trace)
		if m.trace.Push(d.FCnt, d.payload) {
			r.enter(*m, before)
		}
	}
}

func (r *registry) enter(m meter, before history.Trace) {
	if h := &r.history; h.predicts {
		s := r.fleet.Session(m.index)
		h.batch.Enter(h.models, m.kind, s.Addr, &s.AppSKey, m.next, before, m.trace)
	}
}

// fit refits the models if that is due.
func (r *registry) fit() {
	if h := &r.history; h.learnt >= h.fitted+h.fitEvery() {
		r.fitNow()
	}
	r.history.batch.Flush()
}

func (r *registry) fitNow() {
	h := &r.history
	h.fitted = h.learnt
	if !h.models.Fit() {
		return
	}
	h.predicts = true
	for index, n := uint32(0), len(r.listed); n < h.room; index++ {
		if r.byIndex[index] == nil {
			r.enter(r.silent(index), nil)
			n++
		}
	}
	for _, m := range r.listed {
		r.enter(m, nil)
	}
	h.batch.Flush()
}

// pick looks for the sender of a copy as a node does: among the meters at the
// address that it shows, and then among those that the index names.
func (l *lookup) pick(best infer.Match, c repair.Copy) infer.Match {
	layout := frame.LayoutOf(l.fleet.Profile, len(c.Frame))
	if best.Certain() {
		return best
	}
	copies, shown := []repair.Copy{c}, layout.NwkAddr(c.Frame)
	best = l.picker.Pick(best, copies, l.sendersAt(shown))
	if best.Certain() {
		return best
	}
	l.cipher = layout.AppendCipher(l.cipher[:0], c.Frame)
	l.addrs = l.history.index.Lookup(l.addrs[:0], l.cipher)
	for _, addr := range l.addrs {
		if addr != shown {
			best = l.picker.Pick(best, copies, l.sendersAt(addr))
		}
	}
	return best
}

// sendersAt lists the meters on an address whose readings can be predicted.
func (l *lookup) sendersAt(addr frame.NwkAddr) []infer.Sender {
	l.senders = l.senders[:0]
	l.each(sim.AddrPrefix|frame.DevAddr(addr), func(m meter) {
		model := l.history.models.For(m.kind, m.trace)
		if model == nil {
			return
		}
		if l.byIndex[m.index] == nil {
			m.trace = slices.Clone(m.trace)
			m.trace.Rebase(m.next)
		}
		s := l.fleet.Session(m.index)
		l.senders = append(l.senders, infer.Sender{
			Layout: frame.FormatOf(m.kind.Len).Layout(s.Profile), Addr: s.Addr, Next: m.next, AppKey: s.AppSKey, Trace: m.trace, Model: model,
		})
	})
	return l.senders
}
