package record

import (
	"cmp"

	"fernmoor.example/reweave/frame"
)

// Lean, spread and full frames share one code, so only the tag tells which of them
// a frame is. Firmware reaches meters over weeks, and may be taken back, so
// a meter may send any profile at any time. Its row remembers the one that
// it was last heard in, which is tried first. So a change costs a trial or two, once.
// The same goes for the frame's version.

// Usual is a header that frames leave out, and how they are read: flags, then port.
// It goes into a proof, so that a frame is read as it was verified, even if the
// meter's settings change on the way.
//
//	flags: | confirmed | ADR | frame.Form (3 bits) | version 2 | full | spread |
//
// Both of the last two stand for full in version 3. A standard frame has a PayloadTag in place of the form.
type Usual [2]byte

// The flags of a Usual.
const (
	UsualConfirmed         = 1
	UsualADR               = 2
	usualFull, usualSpread = 0x40, 0x80
	usualEarly             = usualFull | usualSpread
	usualVersion2          = 0x20
	usualFormShift         = 2
)

// UsualOf returns a bare header in its stored form.
func UsualOf(confirmed, adr bool, port uint8) (u Usual) {
	if confirmed {
		u[0] |= UsualConfirmed
	}
	if adr {
		u[0] |= UsualADR
	}
	u[1] = port
	return u
}

// Header undoes UsualOf.
func (u Usual) Header() frame.Header {
	return frame.Header{Confirmed: u[0]&UsualConfirmed != 0, ADR: u[0]&UsualADR != 0, Port: u[1]}
}

// In returns a bare header as a profile sends it. Only Full has a form.
func (u Usual) In(p frame.Profile, form frame.Form) Usual {
	switch p {
	case frame.Spread:
		u[0] |= usualSpread
	case frame.Full:
		u[0] |= usualFull | byte(form)<<usualFormShift
	default:
	}
	return u
}

// PayloadTag is what a leader has found at the start of a standard frame's payload. It is always 0 before level 7.
type PayloadTag uint8

// A payload with neither of these has no tag.
const (
	TagHolds PayloadTag = 1 + iota
	TagInDoubt
)

// WithPayloadTag returns it for a standard frame.
func (u Usual) WithPayloadTag(tag PayloadTag) Usual {
	u[0] = u[0]&^(7<<usualFormShift) | byte(tag)<<usualFormShift
	return u
}

// PayloadTag undoes WithPayloadTag, for a frame of some layout.
func (u Usual) PayloadTag(layout *frame.Layout) PayloadTag {
	if !layout.IsStandard() {
		return 0
	}
	return PayloadTag(u[0] >> usualFormShift & 7)
}

// ProfileOf returns the profile of a verified frame that was sent in some layout.
func (u Usual) ProfileOf(sent *frame.Layout) frame.Profile {
	if u.PayloadTag(sent) == TagHolds {
		return frame.Conformant
	}
	return sent.Profile()
}

// InVersion returns it for frames of a version. Its profile must have been given, since only full has a version 3 of its own.
func (u Usual) InVersion(version uint8) Usual {
	if u[0] &^= usualVersion2; version >= 2 {
		u[0] |= usualVersion2
	}
	if u[0]&usualFull != 0 {
		if u[0] &^= usualSpread; version >= frame.EarlyVersion {
			u[0] |= usualEarly
		}
	}
	return u
}

// Version undoes InVersion.
func (u Usual) Version() uint8 {
	if u[0]&usualEarly == usualEarly {
		return frame.EarlyVersion
	}
	return 1 + u[0]&usualVersion2/usualVersion2
}

// Keys returns the session as package frame wants it, for frames that are read as u says.
func (s Session) Keys(u Usual) (keys frame.Session) {
	ReadKeys(&keys, s, u)
	return keys
}

// ReadKeys is Session.Keys in place. A value that has just been written byte by byte cannot be copied without a stall.
func ReadKeys(keys *frame.Session, s Session, u Usual) {
	profile := s.Sending()
	switch {
	case u[0]&usualFull != 0:
		profile = frame.Full
	case u[0]&usualSpread != 0:
		profile = frame.Spread
	case HasLeanCode(profile):
		profile = frame.Lean
	}
	keys.Addr, keys.Profile, keys.Form, keys.Usual, keys.Version = s.Addr(), profile, frame.Form(u[0]>>usualFormShift&7), u.Header(), u.Version()
	keys.NwkSKey = frame.Key(s[NwkSKeyAt:])
	keys.AppSKey = frame.Key(s[AppSKeyAt:])
}

// HasLeanCode reports whether only the tag tells a profile's frames from lean ones.
func HasLeanCode(p frame.Profile) bool { return !p.IsStandard() && p != frame.Strong }

// In a session's row, the flags of the usual header share their byte with what it has been heard to send:
//
//	| confirmed | ADR | last profile other than plain, or 0 (3 bits) | plain readings since (3 bits) |
const (
	headerMask                = UsualConfirmed | UsualADR
	heardShift, plainRunShift = 2, 5
	// PlainRun readings in a row show that a meter has gone back to plain. Fewer may be uplinks that its profile cannot carry.
	PlainRun = 7
	// A session that is expected to send version 3 has one of these in place of full, or of 0.
	heardEarly, expectedEarly = 5, 6
	heardConformant           = 7
)

func heardOf(s Session) (_ frame.Profile, early bool) {
	switch code := s[UsualAt] >> heardShift & 7; code {
	case heardEarly:
		return frame.Full, true
	case expectedEarly:
		return frame.Plain, true
	case heardConformant:
		return frame.Conformant, false
	default:
		return frame.Profile(code), false
	}
}

func setHeard(s Session, p frame.Profile, early bool) {
	code := byte(p)
	if early && p == frame.Full {
		code = heardEarly
	} else if early && p == frame.Plain {
		code = expectedEarly
	} else if p == frame.Conformant {
		code = heardConformant
	}
	s[UsualAt] = s[UsualAt]&^(7<<heardShift) | code<<heardShift
}

// Usual returns the session's bare header.
func (s Session) Usual() Usual { return Usual{s[UsualAt] & headerMask, s[UsualAt+1]} }

// HeardIn returns the profile of a meter's latest readings, if any is known.
func (s Session) HeardIn() (_ frame.Profile, known bool) {
	heard, _ := heardOf(s)
	return heard, heard != frame.Plain || s[UsualAt]>>plainRunShift != 0
}

// Sending returns the profile to expect of a frame that is not plain.
func (s Session) Sending() frame.Profile {
	heard, _ := s.HeardIn()
	return cmp.Or(heard, s.Profile())
}

// SendsOnlyPlain reports whether a meter is registered with standard frames, or still or again has such firmware.
func (s Session) SendsOnlyPlain() bool {
	heard, known := s.HeardIn()
	return s.Profile().IsStandard() || known && heard.IsStandard()
}

// SendsPayloadTags reports whether a meter is registered as conformant, and has not been heard to send otherwise.
func SendsPayloadTags(s Session) bool {
	heard, known := s.HeardIn()
	return s.Profile() == frame.Conformant && (!known || heard == frame.Conformant)
}

// NoteProfile takes that of a meter's newest reading.
func (s Session) NoteProfile(p frame.Profile) {
	heard, early := heardOf(s)
	run := min(s[UsualAt]>>plainRunShift+1, PlainRun)
	if p != frame.Plain {
		heard, run = p, 0
	} else if run == PlainRun {
		heard = frame.Plain
	}
	s[UsualAt] = s[UsualAt]&headerMask | run<<plainRunShift
	setHeard(s, heard, early)
}

// Uses reports whether a meter sends a profile, or is registered with it.
func (s Session) Uses(p frame.Profile) bool { return s.Sending() == p || s.Profile() == p }

// Configure sets what a session is registered with, and leaves what it has been heard to send.
func (s Session) Configure(p frame.Profile, u Usual) {
	s[ProfileAt] = s[ProfileAt]&^profileMask | byte(p)
	s[UsualAt], s[UsualAt+1] = s[UsualAt]&^headerMask|u[0], u[1]
}
