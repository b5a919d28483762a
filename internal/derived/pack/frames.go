package pack

import (
	"bytes"
	"math/bits"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/store/column"
)

// frameColumns hold bytes as their difference from others of the same length, or else whole.
type frameColumns struct {
	changed column.Numbers // a bit for each of 64 bytes
	raw     column.Raw
}

func (p *frameColumns) add(data, like []byte) {
	if len(data) != len(like) {
		p.raw.Add(data)
		return
	}
	for from := 0; from < len(data); from += 64 {
		some := data[from:min(from+64, len(data))]
		changed := differing(some, like[from:])
		p.changed.Add(changed)
		p.raw.AddChosen(some, changed)
	}
}

// differing returns a bit for each of up to 64 bytes. It has no branch that depends on them, since damage is random.
func differing(data, like []byte) (changed uint64) {
	if len(data) < 8 {
		for i := range data {
			changed |= nonzeroBytes(uint64(data[i]^like[i])) << i
		}
		return changed
	}
	last := len(data) - 8
	for at := 0; at < last; at += 8 {
		changed |= nonzeroBytes(le.Uint64(data[at:])^le.Uint64(like[at:])) << (at & 63)
	}
	return changed | nonzeroBytes(le.Uint64(data[last:])^le.Uint64(like[last:]))<<(last&63)
}

// nonzeroBytes returns a bit for each byte of a word.
func nonzeroBytes(word uint64) uint64 {
	const low7, gather = 0x7f7f7f7f7f7f7f7f, 0x0002040810204081
	return (word&low7 + low7 | word) &^ low7 * gather >> 56
}

func (p *frameColumns) appendNext(dst []byte, size int, like []byte) []byte {
	if size != len(like) {
		return append(dst, p.raw.Next(size)...)
	}
	dst = append(dst, like...)
	data := dst[len(dst)-size:]
	for from := 0; from < size; from += 64 {
		for changed := p.changed.Next(); changed != 0; changed &= changed - 1 {
			data[min(from+bits.TrailingZeros64(changed), size-1)] = p.raw.Next(1)[0]
		}
	}
	return dst
}

// standardFrames guesses the standard frame that a frame stands for: all but the meter's usual header.
type standardFrames struct {
	scratch []byte
	last    frame.Profile // that closest found, which a fleet's next frame will have too
}

// of returns the guess, of a given size if it can, for a frame of some profile. It is valid until the next call.
func (s *standardFrames) of(p frame.Profile, size int, sent, identity []byte) []byte {
	const overhead = 13
	if !p.Valid() || p.IsStandard() {
		return sent
	}
	session, l := frame.Session{Profile: p, Form: frame.Explicit}, frame.LayoutOf(frame.Lean, len(sent))
	if p != frame.Full {
		if format := frame.FormatOf(size - overhead); format != nil {
			l = format.Sized(p, len(sent))
		} else {
			l = nil
		}
	} else if form, ok := frame.FormOf(len(sent), size-overhead); ok {
		session.Form = form
	}
	if l == nil {
		return sent
	}
	session.Addr = l.Addr(sent)
	if !l.HasForm(sent, &session) {
		session.Form = frame.Explicit
	}
	s.scratch = l.AppendPHYPayload(s.scratch[:0], sent, &session, le.Uint32(identity[16:]))
	return s.scratch
}

// closest returns the profile whose guess has the MIC of phy, and that guess.
func (s *standardFrames) closest(phy, sent, identity []byte) (frame.Profile, []byte) {
	mic := phy[max(0, len(phy)-4):]
	for _, p := range [...]frame.Profile{s.last, frame.Lean, frame.Spread, frame.Strong, frame.Full} {
		if guess := s.of(p, len(phy), sent, identity); bytes.HasSuffix(guess, mic) {
			s.last = p
			return p, guess
		}
	}
	return frame.Plain, sent
}
