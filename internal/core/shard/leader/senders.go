package leader

import (
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/history"
	"fernmoor.example/reweave/internal/core/infer"
	"fernmoor.example/reweave/internal/core/repair"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shard/sessions"
	"fernmoor.example/reweave/internal/core/shard/table"
	"fernmoor.example/reweave/internal/core/trellis"
)

// countersAt returns the next counters at an address, under every prefix in use,
// of the meters whose frames may have a layout's size. It weighs them for a copy that some station heard.
func (s *searches) countersAt(layout *frame.Layout, addr frame.NwkAddr, station uint64, scope scope) repair.Counters {
	all, sessions := repair.NoMeters(), s.shard.Sessions
	s.warmMeters(1, func(int) frame.NwkAddr { return addr })
	for r := range sessions.FindNwkAddr(addr) {
		switch m := sessions.At(r); {
		case !sessions.Ways().MayUse(m, layout):
			continue
		case s.isFar(r, station):
			all.AddFar(m.Next(), s.Earshot.FarCost())
		default:
			all.Add(m.Next())
		}
		if !scope.isUsual() {
			s.expectElsewhere(&all, scope, r)
		}
	}
	return all
}

// sendersAt returns the meters at an address that may have sent a report's frame. Unless it is plain,
// those are only the ones whose next reading can be predicted. The result shares nothing with the shard.
func (s *searches) sendersAt(addr frame.NwkAddr, r record.Report, scope scope, foreign bool) []infer.Sender {
	var space [4]infer.Sender
	var senders []infer.Sender
	if s.layoutOf(r).IsStandard() {
		senders = s.appendPlainSenders(space[:0], addr, len(r.Frame()), scope)
	} else {
		senders = s.appendSenders(space[:0], addr, len(r.Frame()), scope, foreign)
	}
	return append([]infer.Sender(nil), senders...)
}

// appendSenders appends those whose frames of some size are not plain.
func (t *term) appendSenders(senders []infer.Sender, addr frame.NwkAddr, size int, scope scope, foreign bool) []infer.Sender {
	if t.Models == nil || t.shard.Traces.Count() == 0 {
		return senders
	}
	for r := range t.shard.Sessions.FindNwkAddr(addr) {
		m := t.shard.Sessions.At(r)
		if !m.Usable() {
			continue
		}
		var space [sessions.MostWays]*frame.Layout
		for _, layout := range t.shard.Sessions.Ways().AppendLayouts(space[:0], m, size) {
			if trace, model := t.historyOf(r, m, layout.ReadingLen()); model != nil {
				senders = append(senders, infer.Sender{
					Layout: layout, Session: m.ID(), Addr: m.Addr(), Next: m.Next(), AppKey: m.AppSKey(),
					Trace: trace, Model: model, Usual: m.Usual().Header(), Elsewhere: t.elsewhere(scope, m, len(trace), foreign),
				})
			}
		}
	}
	return senders
}

// appendPlainSenders appends each meter once for each of its readings that fits a plain frame of some size, or else with any one.
// A meter of another profile is among them, since it sends its unusual uplinks as plain.
func (s *searches) appendPlainSenders(senders []infer.Sender, addr frame.NwkAddr, size int, scope scope) []infer.Sender {
	const most = 16 // a crowded address must not fill the search's memory
	for r := range s.shard.Sessions.FindNwkAddr(addr) {
		m, first := s.shard.Sessions.At(r), len(senders)
		if !m.Usable() || first >= most {
			continue
		}
		add := func(readingLen int, usual frame.Header) {
			one := infer.Sender{Layout: frame.FormatOf(readingLen).Layout(frame.Plain), Session: m.ID(), Addr: m.Addr(), Next: m.Next(), Usual: usual}
			fits := trellis.Fits(size, readingLen)
			if fits && s.Models != nil {
				one.Trace, one.Model = s.historyOf(r, m, readingLen)
			}
			if one.Model != nil {
				one.AppKey, one.Elsewhere = m.AppSKey(), s.elsewhere(scope, m, len(one.Trace), true)
			}
			if fits || len(senders) == first {
				senders = append(senders, one)
			}
		}
		ways := s.shard.Sessions.Ways()
		for readingLen := range s.shard.Traces.Lengths(r) {
			if _, registered := ways.HeaderFor(m, readingLen); !registered {
				usual := m.Usual().Header()
				usual.Port = trellis.UnknownPort
				add(readingLen, usual)
			}
		}
		for readingLen, usual := range ways.Formats(m) {
			add(readingLen, usual.Header())
		}
	}
	return senders
}

// historyOf returns a copy of a session's trace of one length, and its model if it can be predicted.
func (t *term) historyOf(r table.Row, m record.Session, readingLen int) (history.Trace, *history.Model) {
	kind, ok := t.shard.Sessions.Ways().TraceKind(m, readingLen)
	if !ok || !t.Models.Predicts(kind) {
		return nil, nil
	}
	place, found := t.shard.Traces.Find(r, readingLen)
	if !found {
		return nil, nil
	}
	trace, _, _ := t.shard.Traces.At(place)
	return slices.Clone(trace), t.Models.For(kind, trace)
}
