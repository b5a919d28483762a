package sessions

import (
	"cmp"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/verify"
)

// Ways says how the frames of a shard's sessions may be read.
type Ways struct{ v *View }

// Ways returns them.
func (v *View) Ways() Ways { return Ways{v} }

// Way is how a session's frames of some size may be read. Each is a tag trial of its own.
type Way struct {
	Usual record.Usual
	Odds  verify.Odds
}

// MostWays is one each for lean and spread, and for full an explicit one and one for each format, in each version.
const MostWays = frame.Version * (3 + 1 + MaxOtherFormats)

// formatsOf appends a session's usual format and its others.
func (s Ways) formatsOf(all []otherFormat, m record.Session) []otherFormat {
	k := s.v.kindOf(m)
	return append(append(all, otherFormat{cmp.Or(k.readingLen, uint8(s.v.format.ReadingLen())), m.Usual()}), k.otherFormats()...)
}

// HeaderFor returns the bare header of a session's readings of some length, if it has such.
func (s Ways) HeaderFor(m record.Session, readingLen int) (record.Usual, bool) {
	k := s.v.kindOf(m)
	if readingLen == cmp.Or(int(k.readingLen), s.v.format.ReadingLen()) {
		return m.Usual(), true
	}
	for _, f := range k.otherFormats() {
		if int(f.readingLen) == readingLen {
			return f.usual, true
		}
	}
	return record.Usual{}, false
}

// HasRoomForTag reports whether a payload has a registered port, and is a conformant tag longer than that format's reading.
func (s Ways) HasRoomForTag(m record.Session, port uint8, payloadLen int) bool {
	usual, ok := s.HeaderFor(m, payloadLen-frame.PayloadTagLen)
	return ok && usual.Header().Port == port
}

// Append appends the ways in which a session may have sent a frame of some layout, likeliest first.
func (s Ways) Append(ways []Way, m record.Session, layout *frame.Layout) []Way {
	if layout.IsStandard() {
		return append(ways, Way{Usual: m.Usual()})
	}
	first := len(ways)
	ways = s.appendInOwnVersion(ways, m, layout)
	own := ways[first:]
	for _, version := range [...]uint8{2, 1, frame.EarlyVersion} {
		if version == frame.EarlyVersion && !s.v.readsEarly {
			continue
		}
		for _, w := range own {
			if other := w.Usual.InVersion(version); other != w.Usual && other.Version() == version {
				if w.Odds != verify.Remote {
					w.Odds = verify.OtherVersion
				}
				ways = append(ways, Way{other, w.Odds})
			}
		}
	}
	return ways
}

func (s Ways) appendInOwnVersion(ways []Way, m record.Session, layout *frame.Layout) []Way {
	sending, registered := m.Sending(), m.Profile()
	if layout.Profile() == frame.Strong {
		return s.AppendIn(ways, m, layout, frame.Lean, verify.Expected)
	}
	others := verify.Possible
	if record.HasLeanCode(sending) {
		ways, others = s.AppendIn(ways, m, layout, sending, verify.Expected), verify.Remote
	}
	if record.HasLeanCode(registered) && registered != sending {
		ways, others = s.AppendIn(ways, m, layout, registered, verify.Possible), verify.Remote
	}
	for _, p := range [...]frame.Profile{frame.Full, frame.Spread, frame.Lean} {
		if p != sending && p != registered {
			ways = s.AppendIn(ways, m, layout, p, others)
		}
	}
	return ways
}

// AppendIn appends those in one profile, and in the session's own version.
func (s Ways) AppendIn(ways []Way, m record.Session, layout *frame.Layout, p frame.Profile, odds verify.Odds) []Way {
	var space [1 + MaxOtherFormats]otherFormat
	formats, explicit := s.formatsOf(space[:0], m), odds
	if p != frame.Full {
		for _, f := range formats { // only a replaced session has two of one length: see Proved.Beside
			if int(f.readingLen) == layout.ReadingLen() {
				ways, odds = append(ways, Way{f.usual.In(p, 0).InVersion(m.Version()), odds}), max(odds, verify.Possible)
			}
		}
		return ways
	}
	// The shorter reading has more check bytes, so other frames are less often taken for it.
	slices.SortFunc(formats, func(a, b otherFormat) int { return cmp.Compare(a.readingLen, b.readingLen) })
	for _, f := range formats {
		if form, ok := frame.FormOf(layout.Size(), int(f.readingLen)); ok {
			ways, explicit = append(ways, Way{f.usual.In(p, form).InVersion(m.Version()), odds}), max(odds, verify.Possible)
		}
	}
	return append(ways, Way{record.Usual{}.In(p, frame.Explicit).InVersion(m.Version()), explicit})
}

// Expected returns the first of a session's ways, if such a frame is expected of it.
func (s Ways) Expected(m record.Session, layout *frame.Layout) (record.Usual, bool) {
	if p := m.Sending(); layout.Profile() == frame.Lean && (p == frame.Lean || p == frame.Spread) { // as most are, which spares listing the others
		if header, ok := s.HeaderFor(m, layout.ReadingLen()); ok {
			return header.In(p, 0).InVersion(m.Version()), true
		}
	}
	if k := s.v.kindOf(m); layout.Profile() == frame.Lean && m.Sending() == frame.Full && len(k.otherFormats()) == 0 {
		if form, ok := frame.FormOf(layout.Size(), cmp.Or(int(k.readingLen), s.v.format.ReadingLen())); ok {
			return m.Usual().In(frame.Full, form).InVersion(m.Version()), true
		}
	}
	var space [MostWays]Way
	if ways := s.Append(space[:0], m, layout); len(ways) > 0 && ways[0].Odds <= verify.Expected {
		return ways[0].Usual, true
	}
	return record.Usual{}, false
}

// MayUse reports whether a session's frames can have a layout's size, in a profile
// that it sends or is registered with, or with a usual reading in any other.
func (s Ways) MayUse(m record.Session, layout *frame.Layout) bool {
	if _, expected := s.Expected(m, layout); expected && layout.Profile() == frame.Lean {
		return !m.Is(record.Ended)
	}
	var space [MostWays]Way
	explicit := record.Usual{}.In(frame.Full, frame.Explicit)
	return !m.Is(record.Ended) && (m.Uses(frame.Full) && layout.Profile() == frame.Lean ||
		slices.ContainsFunc(s.Append(space[:0], m, layout), func(w Way) bool { return w.Usual.InVersion(1) != explicit }))
}

// Sends reports whether a live session uses a profile that has frames of a layout's code and size.
func (s Ways) Sends(m record.Session, layout *frame.Layout) bool {
	_, hasLength := s.HeaderFor(m, layout.ReadingLen())
	if layout.Profile() == frame.Strong {
		return !m.Is(record.Ended) && hasLength && m.Uses(frame.Strong)
	}
	return !m.Is(record.Ended) && (m.Uses(frame.Full) || hasLength && (m.Uses(frame.Lean) || m.Uses(frame.Spread)))
}

// AppendLayouts appends those of a session's readings in frames of some size, for the
// profile that it sends and the one that it is registered with.
func (s Ways) AppendLayouts(layouts []*frame.Layout, m record.Session, size int) []*frame.Layout {
	var space [1 + MaxOtherFormats]otherFormat
	for _, p := range slices.Compact([]frame.Profile{m.Sending(), m.Profile()}) {
		for _, f := range s.formatsOf(space[:0], m) {
			if layout := frame.FormatOf(int(f.readingLen)).Sized(p, size); layout != nil {
				layouts = append(layouts, layout.InVersion(m.Version()))
			}
		}
	}
	return layouts
}

// AnyPort is in the kind of an unmodified meter's readings of a length that it is not registered with.
// LoRaWAN reserves it, so no application has it.
const AnyPort = 255

// TraceKind returns the kind of a meter's repairable readings of some length, if it has such.
// Those on ports 0 and 226 are left out, since repair would need the network key for them.
func (s Ways) TraceKind(m record.Session, readingLen int) (record.ReadingKind, bool) {
	if readingLen < 1 || readingLen > frame.MaxReadingLen {
		return record.ReadingKind{}, false
	}
	header, ok := s.HeaderFor(m, readingLen)
	kind := record.ReadingKind{Type: s.v.kindOf(m).deviceType, Len: readingLen, Port: header[1]}
	if m.Sending().IsStandard() && (!ok || frame.UsesNwkSKey(kind.Port)) { // its frames spell out their length and port, so nobody need have registered those
		kind.Port, ok = AnyPort, true
	}
	return kind, ok && !frame.UsesNwkSKey(kind.Port)
}
