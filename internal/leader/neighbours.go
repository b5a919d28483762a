package leader

import (
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/repair/trellis"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// Referred returns the address that a referral is about. Among neighbours, that is the one whose meter is certainly like the copy, if any is.
func (l *Leader) Referred(stray *peerpb.Stray, r record.Report) (_ frame.NwkAddr, found bool) {
	layout := l.layoutOf(r)
	if len(stray.Neighbours) == 0 || layout == nil {
		return frame.NwkAddr(stray.Sender), true
	}
	s, scope := &l.sieve, l.scopeOf(r, false)
	s.frames, s.layout, s.kind = append(s.frames[:0], r.Frame()), nil, record.ReadingKind{}
	defer clear(s.frames)
	for some := range slices.Chunk(stray.Neighbours, table.WarmBatch) {
		l.warmMeters(len(some), func(i int) frame.NwkAddr { return frame.NwkAddr(some[i]) })
		for _, addr := range some {
			for row := range l.shard.Sessions.FindNwkAddr(frame.NwkAddr(addr)) {
				if layout.IsStandard() && s.isConformantSender(row) || !layout.IsStandard() && s.resemblanceOf(row, scope) == certainlyLike {
					return frame.NwkAddr(addr), true
				}
			}
		}
	}
	return 0, false
}

func (s *sieve) isConformantSender(r table.Row) bool {
	m := s.Sessions.At(r)
	if !m.Usable() || !record.SendsPayloadTags(m) {
		return false
	}
	for readingLen := range s.Sessions.Ways().Formats(m) {
		trace := s.predictableTrace(r, m, readingLen)
		if trace == nil || !trellis.Fits(len(s.frames[0]), frame.PayloadTagLen+readingLen) {
			continue
		}
		s.ciphers[0] = append(s.ciphers[0][:0], trellis.Cipher(s.frames[0], readingLen)...)
		s.measure(readingLen)
		stream := (&frame.Session{Addr: m.Addr(), AppSKey: m.AppSKey()}).KeyStream(1).ForReadings(frame.Conformant)
		if s.compare(stream, trace, m.Next(), siftedCounters) == certainlyLike {
			return true
		}
	}
	return false
}
