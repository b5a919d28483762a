package leader

import (
	"math"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/repair/predict"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/table"
)

// A meter's next reading is mostly like its last. So under the right key stream a copy is nearer to that reading than chance
// allows, and a few blocks of AES tell which meter at an address sent it. Preparing a model for each would take five times as long.
//
// The sift knows nothing of a meter that has missed many readings, or whose readings change wholly. So whoever takes its word
// that no meter sent a copy must have a way back: the search for a glimpse, and the probes of the lobby for the search.

// A resemblance is that of some copies to what a meter would send.
type resemblance uint8

const (
	unlike resemblance = iota
	// untold is for a meter that history cannot predict.
	untold
	like
	certainlyLike
)

const (
	// A stranger is like a meter under one counter in 740, by likeDeviations.
	likeDeviations = 3
	// siftedCounters cover a meter that has missed two readings.
	siftedCounters = 3
)

// sieve has the copies that are being sifted, which all have one size.
type sieve struct {
	*View
	settings *Settings
	frames   [][]byte
	layout   *frame.Layout // of the ciphers
	ciphers  [repair.MaxCopies][]byte
	// likeBits and certainBits are the most that may differ from a reading.
	likeBits, certainBits int
	kind                  record.ReadingKind // the last that was found predictable
	passed                []table.Row
	// strangers has the hashes of some copies that every meter was unlike, since the search asks again right after the glimpse.
	strangers [1 << 10]uint64
}

// sift returns the best resemblance of any meter at an address to some copies. It also returns the meter
// that is certainly like them, or else all that are like them, in a slice that is valid until the next call.
func (s *sieve) sift(addr frame.NwkAddr, scope scope, frames ...[]byte) (best resemblance, rows []table.Row) {
	if hash := xxhash.Sum64(frames[0]); len(frames) == 1 && *s.stranger(hash) == hash {
		return unlike, nil
	}
	s.frames, s.layout, s.kind, s.passed = append(s.frames[:0], frames...), nil, record.ReadingKind{}, s.passed[:0]
	defer clear(s.frames)
	for r := range s.Sessions.FindNwkAddr(addr) {
		one := s.resemblanceOf(r, scope)
		if best = max(best, one); one == certainlyLike {
			return best, append(s.passed[:0], r)
		} else if one == like {
			s.passed = append(s.passed, r)
		}
	}
	for i := 0; i < len(frames) && best == unlike && s.layout != nil; i++ {
		hash := xxhash.Sum64(frames[i])
		*s.stranger(hash) = hash
	}
	return best, s.passed
}

func (s *sieve) stranger(hash uint64) *uint64 { return &s.strangers[hash%uint64(len(s.strangers))] }

func (s *sieve) resemblanceOf(r table.Row, scope scope) (best resemblance) {
	m := s.Sessions.At(r)
	if !m.Usable() {
		return unlike
	}
	var space [sessions.MostWays]*frame.Layout
	for _, layout := range s.Sessions.Ways().AppendLayouts(space[:0], m, len(s.frames[0])) {
		trace := s.predictableTrace(r, m, layout.ReadingLen())
		if trace == nil {
			best = max(best, untold)
			continue
		}
		s.readAs(layout)
		stream, next := (&frame.Session{Addr: m.Addr(), AppSKey: m.AppSKey()}).KeyStream(1), m.Next()
		if best = max(best, s.compare(stream, trace, next, siftedCounters)); best == certainlyLike {
			break
		}
		if scope.isUsual() {
			continue
		}
		// These are the other counters that elsewhere calls likely.
		for _, mark := range s.Bookmarks.Of(m.ID(), len(trace)) {
			best = max(best, s.compare(stream, mark, next+uint32(1-mark.Gap(next)), 2))
		}
		if scope.leap > 0 {
			best = max(best, s.compare(stream, trace, next+scope.leap-1, 3))
		}
	}
	return best
}

// predictableTrace returns nil unless a session has a trace of some length, and there are models of its kind, which it leaves in s.kind. The trace lies in the shard.
func (s *sieve) predictableTrace(r table.Row, m record.Session, readingLen int) record.Trace {
	kind, ok := s.Sessions.Ways().TraceKind(m, readingLen)
	if !ok || kind != s.kind && (s.settings.Models == nil || !s.settings.Models.Predicts(kind)) {
		return nil
	}
	s.kind = kind
	place, found := s.Traces.Find(r, readingLen)
	if !found {
		return nil
	}
	trace, _, _ := s.Traces.At(place)
	return trace
}

func (s *sieve) readAs(layout *frame.Layout) {
	if s.layout == layout {
		return
	}
	for i, data := range s.frames {
		s.ciphers[i] = layout.AppendCipher(s.ciphers[i][:0], data)
	}
	s.layout = layout
	s.measure(layout.ReadingLen())
}

func (s *sieve) measure(readingLen int) {
	mean := float64(4 * readingLen)
	deviation := math.Sqrt(mean / 2)
	s.likeBits, s.certainBits = int(math.Floor(mean-likeDeviations*deviation)), int(math.Floor(mean-predict.Certain*deviation))
}

// compare tries some counters in a row.
func (s *sieve) compare(stream *frame.KeyStream, trace record.Trace, from, count uint32) (best resemblance) {
	var space [frame.MaxReadingLen]byte
	for fcnt := from; fcnt != from+count; fcnt++ {
		expected := space[:copy(space[:], trace.Last())]
		stream.XOR(expected, fcnt)
		for _, cipher := range s.ciphers[:len(s.frames)] {
			if differing := bitsApart(cipher, expected); differing <= s.certainBits {
				return certainlyLike
			} else if differing <= s.likeBits {
				best = like
			}
		}
	}
	return best
}

func bitsApart(a, b []byte) (n int) {
	for ; len(a) >= 8 && len(b) >= 8; a, b = a[8:], b[8:] {
		n += bits.OnesCount64(le.Uint64(a) ^ le.Uint64(b))
	}
	for i := range a {
		n += bits.OnesCount8(a[i] ^ b[i])
	}
	return n
}
