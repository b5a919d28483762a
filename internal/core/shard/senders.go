package shard

import (
	"fernmoor.example/reweave/frame"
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
		if !m.usable() || m.profile() == frame.Plain {
			continue
		}
		layout := frame.LayoutOf(m.profile(), size)
		if layout == nil {
			continue
		}
		kind, ok := s.traceKind(m, layout.ReadingLen())
		if !ok || !l.Models.Predicts(kind) {
			continue
		}
		place, found := s.traces.find(r, layout.ReadingLen())
		if !found {
			continue
		}
		trace, _, _ := s.traces.at(place)
		if model := l.Models.For(kind, trace); model != nil {
			senders = append(senders, infer.Sender{Layout: layout, Addr: m.addr(), Next: m.next(), AppKey: m.appKey(), Trace: trace, Model: model})
			bytes += len(trace)
		}
	}
	traces := make([]byte, 0, bytes)
	for i := range senders {
		traces = append(traces, senders[i].Trace...)
		senders[i].Trace = traces[len(traces)-len(senders[i].Trace):]
	}
	return append([]infer.Sender(nil), senders...)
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
