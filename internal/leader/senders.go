package leader

import (
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/repair/infer"
	"fernmoor.example/reweave/internal/repair/predict"
	"fernmoor.example/reweave/internal/repair/trellis"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/table"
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

// sendersAt returns the meters at an address that may have sent a report's frame. Unless it is plain, those are only
// the ones whose next reading can be predicted, or the one that it is certainly like. The result shares nothing with the shard.
func (s *searches) sendersAt(addr frame.NwkAddr, r record.Report, scope scope, foreign bool) []infer.Sender {
	var space [8]infer.Sender
	senders, size := space[:0], len(r.Frame())
	if s.layoutOf(r).IsStandard() {
		return append([]infer.Sender(nil), s.appendPlainSenders(senders, addr, size, scope)...)
	}
	if s.Models == nil || s.shard.Traces.Count() == 0 {
		return nil
	}
	if _, alone := s.onlyMeterAt(addr); !alone {
		if best, rows := s.sieve.sift(addr, scope, r.Frame()); best == certainlyLike {
			senders = s.appendSender(senders, rows[0], size, scope, foreign)
		}
	}
	if len(senders) == 0 {
		for row := range s.shard.Sessions.FindNwkAddr(addr) {
			senders = s.appendSender(senders, row, size, scope, foreign)
		}
	}
	return append([]infer.Sender(nil), senders...)
}

// onlyMeterAt reports whether an address has just one session, and returns that.
func (t *term) onlyMeterAt(addr frame.NwkAddr) (row table.Row, alone bool) {
	for r := range t.shard.Sessions.FindNwkAddr(addr) {
		if alone {
			return 0, false
		}
		row, alone = r, true
	}
	return row, alone
}

// appendSender appends a meter once for each way in which it sends predictable frames of some size that are not plain.
func (t *term) appendSender(senders []infer.Sender, r table.Row, size int, scope scope, foreign bool) []infer.Sender {
	m := t.shard.Sessions.At(r)
	if !m.Usable() {
		return senders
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
		add := func(p frame.Profile, readingLen int, usual frame.Header) {
			one := infer.Sender{Layout: frame.FormatOf(readingLen).Layout(p), Session: m.ID(), Addr: m.Addr(), Next: m.Next(), Usual: usual}
			fits := trellis.Fits(size, p.PayloadTagLen()+readingLen)
			one.Provable = fits && p == frame.Conformant && s.provesPayloadTags(m)
			if fits && s.Models != nil {
				one.Trace, one.Model = s.historyOf(r, m, readingLen)
			}
			if one.Provable {
				one.AppKey = m.AppSKey()
			}
			if one.Model != nil {
				one.AppKey, one.Elsewhere = m.AppSKey(), s.elsewhere(scope, m, len(one.Trace), true)
			}
			if fits || len(senders) == first {
				senders = append(senders, one)
			}
		}
		ways := s.shard.Sessions.Ways()
		for _, readingLen := range s.shard.Traces.AppendLengths(make([]int, 0, 8), r) {
			if _, registered := ways.HeaderFor(m, readingLen); !registered {
				usual := m.Usual().Header()
				usual.Port = trellis.UnknownPort
				add(frame.Plain, readingLen, usual)
			}
		}
		for readingLen, usual := range ways.Formats(m) {
			if m.Profile() == frame.Conformant {
				add(frame.Conformant, readingLen, usual.Header())
			}
			if !record.SendsPayloadTags(m) || !trellis.Fits(size, frame.PayloadTagLen+readingLen) {
				add(frame.Plain, readingLen, usual.Header())
			}
		}
	}
	return senders
}

// historyOf returns a copy of a session's trace of one length, and its model if it can be predicted.
func (t *term) historyOf(r table.Row, m record.Session, readingLen int) (record.Trace, *predict.Model) {
	trace := t.sieve.predictableTrace(r, m, readingLen)
	if trace == nil {
		return nil, nil
	}
	return slices.Clone(trace), t.Models.For(t.sieve.kind, trace)
}
