package shard

import (
	"cmp"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/verify"
)

// Lean, spread and full frames share one code, so only the tag tells which of them
// a frame is. Firmware reaches meters over weeks, and may be taken back, so at the
// third level a meter may send any profile at any time. Its row remembers the one that
// it was last heard in, which is tried first. So a change costs a trial or two, once.

// usual is a header that frames leave out, and how they are read: flags, then port.
// It goes into a proof, so that a frame is read as it was verified, even if the
// meter's settings change on the way.
//
//	flags: | confirmed | ADR | frame.Form (3 bits) | unused | full | spread |
type usual [2]byte

const (
	usualConfirmed, usualADR = 1, 2
	usualFull, usualSpread   = 0x40, 0x80
	usualFormShift           = 2
)

func headerFlags(confirmed, adr bool) (flags byte) {
	if confirmed {
		flags |= usualConfirmed
	}
	if adr {
		flags |= usualADR
	}
	return flags
}

// in returns a bare header as a profile sends it. Only Full has a form.
func (u usual) in(p frame.Profile, form frame.Form) usual {
	switch p {
	case frame.Spread:
		u[0] |= usualSpread
	case frame.Full:
		u[0] |= usualFull | byte(form)<<usualFormShift
	default:
	}
	return u
}

// keys returns the session as package frame wants it, for frames that are read as u says.
func (s session) keys(u usual) frame.Session {
	profile := s.sending()
	switch {
	case u[0]&usualSpread != 0:
		profile = frame.Spread
	case u[0]&usualFull != 0:
		profile = frame.Full
	case hasLeanCode(profile):
		profile = frame.Lean
	}
	return frame.Session{
		Addr: s.addr(), NwkSKey: frame.Key(s[40:]), AppSKey: frame.Key(s[56:]), Profile: profile, Form: frame.Form(u[0] >> usualFormShift & 7),
		Usual: frame.Header{Confirmed: u[0]&usualConfirmed != 0, ADR: u[0]&usualADR != 0, Port: u[1]},
	}
}

func hasLeanCode(p frame.Profile) bool { return p != frame.Plain && p != frame.Strong }

// In a session's row, the flags of the usual header share their byte with what it has been heard to send:
//
//	| confirmed | ADR | last profile other than plain, or 0 (3 bits) | plain readings since (3 bits) |
const (
	headerMask                = usualConfirmed | usualADR
	heardShift, plainRunShift = 2, 5
	// plainRun readings in a row show that a meter has gone back to plain. Fewer may be uplinks that its profile cannot carry.
	plainRun = 7
)

// usual returns the session's bare header.
func (s session) usual() usual { return usual{s[usualAt] & headerMask, s[usualAt+1]} }

// heardIn returns the profile of a meter's latest readings, if any is known.
func (s session) heardIn() (_ frame.Profile, known bool) {
	return min(frame.Profile(s[usualAt]>>heardShift&7), frame.Full), s[usualAt]&^headerMask != 0
}

// sending returns the profile to expect of a frame that is not plain.
func (s session) sending() frame.Profile {
	heard, _ := s.heardIn()
	return cmp.Or(heard, s.profile())
}

// sendsOnlyPlain reports whether a meter is registered as plain, or still or again has such firmware.
func (s session) sendsOnlyPlain() bool {
	heard, known := s.heardIn()
	return s.profile() == frame.Plain || known && heard == frame.Plain
}

// noteProfile takes that of a meter's newest reading.
func (s session) noteProfile(p frame.Profile) {
	heard, _ := s.heardIn()
	run := min(s[usualAt]>>plainRunShift+1, plainRun)
	if p != frame.Plain {
		heard, run = p, 0
	} else if run == plainRun {
		heard = frame.Plain
	}
	s[usualAt] = s[usualAt]&headerMask | byte(heard)<<heardShift | run<<plainRunShift
}

func (s session) describeProfile(info *api.SessionInfo) {
	info.Profile = apiProfile(s.profile())
	if heard, known := s.heardIn(); known {
		info.Sends = apiProfile(heard)
	}
}

// A way is how a session's frames of some size may be read. Each is a tag trial of its own.
type way struct {
	usual usual
	odds  verify.Odds
}

// mostWays is one each for lean and spread, and for full an explicit one and one for each format.
const mostWays = 3 + 1 + MaxOtherFormats

// formatsOf appends a session's usual format and its others.
func (s *State) formatsOf(all []otherFormat, m session) []otherFormat {
	k := s.kindOf(m)
	return append(append(all, otherFormat{cmp.Or(k.readingLen, uint8(s.format.ReadingLen())), m.usual()}), k.otherFormats()...)
}

// headerFor returns the bare header of a session's readings of some length, if it has such.
func (s *State) headerFor(m session, readingLen int) (usual, bool) {
	var space [1 + MaxOtherFormats]otherFormat
	for _, f := range s.formatsOf(space[:0], m) {
		if int(f.readingLen) == readingLen {
			return f.usual, true
		}
	}
	return usual{}, false
}

// appendWays appends the ways in which a session may have sent a frame of some layout, likeliest first.
func (s *State) appendWays(ways []way, m session, layout *frame.Layout) []way {
	sending, registered := m.sending(), m.profile()
	switch {
	case layout.Profile() == frame.Plain:
		return append(ways, way{usual: m.usual()})
	case layout.Profile() == frame.Strong || !s.final() && !hasLeanCode(registered):
		return s.appendWaysIn(ways, m, layout, frame.Lean, verify.Expected)
	}
	others := verify.Possible
	if hasLeanCode(sending) {
		ways, others = s.appendWaysIn(ways, m, layout, sending, verify.Expected), verify.Remote
	}
	if hasLeanCode(registered) && registered != sending {
		ways, others = s.appendWaysIn(ways, m, layout, registered, verify.Possible), verify.Remote
	}
	for _, p := range [...]frame.Profile{frame.Full, frame.Spread, frame.Lean} {
		if s.final() && p != sending && p != registered {
			ways = s.appendWaysIn(ways, m, layout, p, others)
		}
	}
	return ways
}

func (s *State) appendWaysIn(ways []way, m session, layout *frame.Layout, p frame.Profile, odds verify.Odds) []way {
	if p != frame.Full {
		if header, ok := s.headerFor(m, layout.ReadingLen()); ok {
			ways = append(ways, way{header.in(p, 0), odds})
		}
		return ways
	}
	var space [1 + MaxOtherFormats]otherFormat
	formats, explicit := s.formatsOf(space[:0], m), odds
	// The shorter reading has more check bytes, so other frames are less often taken for it.
	slices.SortFunc(formats, func(a, b otherFormat) int { return cmp.Compare(a.readingLen, b.readingLen) })
	for _, f := range formats {
		if form, ok := frame.FormOf(layout.Size(), int(f.readingLen)); ok {
			ways, explicit = append(ways, way{f.usual.in(p, form), odds}), max(odds, verify.Possible)
		}
	}
	return append(ways, way{usual{}.in(p, frame.Explicit), explicit})
}

// likeliestWay returns the first of a session's ways, if it is at least as likely as some odds.
func (s *State) likeliestWay(m session, layout *frame.Layout, odds verify.Odds) (usual, bool) {
	var space [mostWays]way
	if ways := s.appendWays(space[:0], m, layout); len(ways) > 0 && ways[0].odds <= odds {
		return ways[0].usual, true
	}
	return usual{}, false
}

// mayUse reports whether a session's frames can have a layout's size, in a profile
// that it sends or is registered with, or with a usual reading in any other.
func (s *State) mayUse(m session, layout *frame.Layout) bool {
	var space [mostWays]way
	explicit := usual{}.in(frame.Full, frame.Explicit)
	return !m.is(flagEnded) && (m.uses(frame.Full) && layout.Profile() == frame.Lean ||
		slices.ContainsFunc(s.appendWays(space[:0], m, layout), func(w way) bool { return w.usual != explicit }))
}

// uses reports whether a meter sends a profile, or is registered with it.
func (s session) uses(p frame.Profile) bool { return s.sending() == p || s.profile() == p }

// sends reports whether a live session uses a profile that has frames of a layout's code and size.
func (s *State) sends(m session, layout *frame.Layout) bool {
	_, hasLength := s.headerFor(m, layout.ReadingLen())
	if layout.Profile() == frame.Strong {
		return !m.is(flagEnded) && hasLength && m.uses(frame.Strong)
	}
	return !m.is(flagEnded) && (m.uses(frame.Full) || hasLength && (m.uses(frame.Lean) || m.uses(frame.Spread)))
}
