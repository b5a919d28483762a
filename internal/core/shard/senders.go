package shard

import (
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/history"
	"fernmoor.example/reweave/internal/core/infer"
)

// sendersAt returns the meters at an address that send frames of some size, and
// whose next reading can be predicted. The result shares nothing with the state.
func (l *Leader) sendersAt(addr frame.NwkAddr, size int) []infer.Sender {
	var space [16]infer.Sender
	s, senders, bytes := l.state, space[:0], 0
	if l.Models == nil || s.traces.count == 0 {
		return nil
	}
	for r := range l.rowsAt(addr) {
		m := session(s.sessions.at(r))
		if !m.usable() {
			continue
		}
		var space [mostWays]*frame.Layout
		for _, layout := range s.appendLayouts(space[:0], m, size) {
			if trace, model := l.historyOf(r, m, layout.ReadingLen()); model != nil {
				senders = append(senders, infer.Sender{Layout: layout, Addr: m.addr(), Next: m.next(), AppKey: m.appKey(), Trace: trace, Model: model})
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

// appendLayouts appends those of a session's readings in frames of some size, for the
// profile that it sends and the one that it is registered with.
func (s *State) appendLayouts(layouts []*frame.Layout, m session, size int) []*frame.Layout {
	var space [1 + MaxOtherFormats]otherFormat
	for _, p := range slices.Compact([]frame.Profile{m.sending(), m.profile()}) {
		for _, f := range s.formatsOf(space[:0], m) {
			if layout := frame.FormatOf(int(f.readingLen)).Sized(p, size); layout != nil {
				layouts = append(layouts, layout)
			}
		}
	}
	return layouts
}

// historyOf returns a session's trace of one length, and its model if it can be predicted.
func (l *Leader) historyOf(r row, m session, readingLen int) (history.Trace, *history.Model) {
	kind, ok := l.state.traceKind(m, readingLen)
	if !ok || !l.Models.Predicts(kind) {
		return nil, nil
	}
	place, found := l.state.traces.find(r, readingLen)
	if !found {
		return nil, nil
	}
	trace, _, _ := l.state.traces.at(place)
	return trace, l.Models.For(kind, trace)
}

// Consider is for a copy that another shard holds, and that may be from a meter
// at addr although it shows another address. It returns the copy's finding if
// that transmission is known, and otherwise the meters that may have sent it.
func (l *Leader) Consider(addr frame.NwkAddr, r Report) (*Finding, []infer.Sender) {
	layout := r.Layout(l.state.format)
	if layout == nil || layout.Profile() == frame.Plain {
		return nil, nil
	}
	if f, ok := l.siblingAt(addr, layout, r.Frame()); ok {
		return &f, nil
	}
	return nil, l.sendersAt(addr, len(r.Frame()))
}
