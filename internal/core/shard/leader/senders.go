package leader

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/history"
	"fernmoor.example/reweave/internal/core/infer"
	"fernmoor.example/reweave/internal/core/repair"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shard/sessions"
	"fernmoor.example/reweave/internal/core/shard/table"
)

// countersAt returns the next counters at an address, under every prefix in use,
// of the meters whose frames may have a layout's size. It weighs them for a copy that some station heard.
func (s *searches) countersAt(layout *frame.Layout, addr frame.NwkAddr, station uint64, again bool) repair.Counters {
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
		if again {
			s.expectOpen(&all, r)
		}
	}
	return all
}

// sendersAt returns the meters at an address that send frames of some size, and
// whose next reading can be predicted. The result shares nothing with the shard.
func (s *searches) sendersAt(addr frame.NwkAddr, size int) []infer.Sender {
	var space [16]infer.Sender
	senders, bytes := space[:0], 0
	if s.Models == nil || s.shard.Traces.Count() == 0 {
		return nil
	}
	for r := range s.shard.Sessions.FindNwkAddr(addr) {
		m := s.shard.Sessions.At(r)
		if !m.Usable() {
			continue
		}
		var space [sessions.MostWays]*frame.Layout
		for _, layout := range s.shard.Sessions.Ways().AppendLayouts(space[:0], m, size) {
			if trace, model := s.historyOf(r, m, layout.ReadingLen()); model != nil {
				senders = append(senders, infer.Sender{Layout: layout, Session: m.ID(), Addr: m.Addr(), Next: m.Next(), AppKey: m.AppSKey(), Trace: trace, Model: model})
				bytes += len(trace)
			}
		}
	}
	traces := make([]byte, 0, bytes)
	for i := range senders {
		traces = append(traces, senders[i].Trace...)
		senders[i].Trace = traces[len(traces)-len(senders[i].Trace):]
	}
	return append([]infer.Sender(nil), senders...)
}

// historyOf returns a session's trace of one length, and its model if it can be predicted.
func (s *searches) historyOf(r table.Row, m record.Session, readingLen int) (history.Trace, *history.Model) {
	kind, ok := s.shard.Sessions.Ways().TraceKind(m, readingLen)
	if !ok || !s.Models.Predicts(kind) {
		return nil, nil
	}
	place, found := s.shard.Traces.Find(r, readingLen)
	if !found {
		return nil, nil
	}
	trace, _, _ := s.shard.Traces.At(place)
	return trace, s.Models.For(kind, trace)
}
