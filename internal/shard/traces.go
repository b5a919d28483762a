package shard

import (
	"math"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/table"
)

// BytesToCome returns the memory that a shard's sessions may yet take, as their readings come.
func BytesToCome(s *State) uint64 { return s.traces.BytesToCome() }

// memory keeps the meters' last readings.
type memory struct{ *parts }

// remember adds a delivered reading to its meter's trace. keys have decrypted it, or are nil if those are not its session's any more.
func (d memory) remember(r table.Row, m record.Session, u *frame.Uplink, keys *frame.KeyStream, wasKept bool) {
	kind, ok := d.sessions.Ways().TraceKind(m, len(u.Payload))
	if !ok || record.LacksAppSKey(m) || !d.belongsInTrace(r, m, u, kind) {
		return
	}
	trace := d.traces.Edit(r, byte(kind.Len), byte(d.format.ReadingLen()))
	if trace.Gap(u.FCnt) <= 0 && u.FCnt+1 == m.Next() {
		clear(trace) // its counter's low bits only seem to lie ahead
	}
	t := &d.traced
	t.Row, t.Session, t.Kind, t.FCnt, t.Payload, t.Keys, t.WasKept = r, m, kind, u.FCnt, u.Payload, keys, wasKept
	t.Before, t.After = append(t.Before[:0], trace...), trace
	t.Overtaken = !trace.Push(u.FCnt, u.Payload)
	d.observer.Traced(t)
}

// belongsInTrace lets an unmodified meter have traces for the lengths that it is registered with, and for the first few that it sends.
func (d memory) belongsInTrace(r table.Row, m record.Session, u *frame.Uplink, kind record.ReadingKind) bool {
	if !m.Sending().IsStandard() {
		return u.Header.Port == kind.Port
	}
	if frame.UsesNwkSKey(u.Header.Port) {
		return false
	}
	if _, has := d.traces.Find(r, kind.Len); has {
		return true
	}
	_, registered := d.sessions.Ways().HeaderFor(m, kind.Len)
	return registered || len(d.traces.AppendLengths(make([]int, 0, 8), r)) <= sessions.MaxOtherFormats
}

// forget erases a session's trace.
func (d memory) forget(r table.Row) {
	d.traces.Forget(r)
	d.observer.Forgotten(d.sessions.At(r).ID())
}

// bequest returns a copy of a session's trace for the first length that it has sent, or nil.
func (d memory) bequest(r table.Row) []byte { return slices.Clone(d.traces.First(r)) }

// inherit gives new sessions the traces of those that they replace, as if their last readings had come just before counter 0.
func (d memory) inherit(put *commandpb.Put) {
	for i, data := range put.Traces[:min(len(put.Traces), len(put.Meters))] {
		inherited := record.Trace(data)
		if !inherited.Sound() {
			continue
		}
		r, stored := d.sessions.RowOf(record.OriginOfMeter(put.Meters[i]))
		if !stored || !d.sessions.At(r).Live() || record.LacksAppSKey(d.sessions.At(r)) || d.traces.First(r) != nil {
			continue
		}
		if kind, ok := d.sessions.Ways().TraceKind(d.sessions.At(r), len(inherited.Last())); ok {
			trace := d.traces.Edit(r, byte(kind.Len), byte(d.format.ReadingLen()))
			copy(trace, inherited)
			trace.Renumber(math.MaxUint32)
			d.observer.Inherited(kind, d.sessions.At(r), trace)
		}
	}
}
