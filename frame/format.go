// Package frame is Reweave's on-air format: how a meter writes an uplink, how a
// station marks its damaged chunks, and how the service checks its tag.
//
// Every frame stands for an ordinary LoRaWAN 1.0.x data uplink. A Format holds
// the profiles' layouts for one reading length. Formats and Layouts are
// immutable and safe for concurrent use.
package frame

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"
)

const (
	// Version is the newest version of the frame. It is not sent. The tag of version 2
	// proves both session keys, and that of version 1 only the network key. For version 3, see EarlyVersion.
	Version = 3
	// DefaultReadingLen is the usual length of a reading, in bytes.
	DefaultReadingLen = 40
	// MaxSize is the longest frame that a LoRa radio carries.
	MaxSize = 255
	// MaxReadingLen is the longest reading whose strong frame fits MaxSize.
	MaxReadingLen = MaxSize - strongOverhead
)

// Header is the part of a LoRaWAN header that rarely changes for a meter.
type Header struct {
	Confirmed bool // the message type: the meter wants an acknowledgement
	ADR       bool
	ACK       bool
	Port      uint8
}

// Session is what a meter and the service both know.
type Session struct {
	Addr    DevAddr
	NwkSKey Key
	AppSKey Key
	Profile Profile
	// Usual is the header that the meter's frames stand for, unless they are plain
	// or explicit. They do not carry it, but their tag covers it.
	Usual Header
	// Form is how a full frame is to be read. Encode ignores it.
	Form Form
	// Version is that of its frames. 0 stands for 1, and new meters should send the newest.
	Version uint8
}

// Uplink is one message from a meter, in the clear.
type Uplink struct {
	FCnt    uint32
	Header  Header
	Payload []byte

	// Only a plain or a full frame can carry these, and only a plain one ClassB.
	FOpts     []byte // at most 15 bytes of MAC commands, and none on port 0
	ADRACKReq bool
	ClassB    bool
	NoPort    bool // neither port nor payload

	// SF is the spreading factor that the frame will be sent with, or 0 for FSK.
	// A full frame fills that rate's last block.
	SF int
	// MaxOnAir is the most bytes, any radio CRC included, that the region allows at the
	// data rate: its largest MACPayload plus 7. Zero sets no limit.
	MaxOnAir int
}

func (u *Uplink) maxOnAir() int { return cmp.Or(u.MaxOnAir, MaxSize) }

// Format is the profiles at one reading length.
type Format struct {
	readingLen int
	layouts    [Conformant + 1]*Layout // but for Full
	full       fullLayouts
}

// NewFormat returns the format for readings of readingLen bytes. It builds
// tables, so keep the result.
func NewFormat(readingLen int) (*Format, error) {
	f, err := NewCustomFormat(readingLen, LeanSpec(), StrongSpec())
	if err != nil {
		return nil, err
	}
	f.layouts[Spread] = newSlotted(f.layouts[Lean], Spread, spreadSlot)
	f.full.parts = make([][MaxFill + 1]atomic.Pointer[Layout], readingLen+1)
	f.full.whole = sync.OnceValue(func() *Layout {
		return pairVersions(newSlotted(f.layouts[Lean], Full, fullSlot), newSlotted(f.layouts[Lean], Full, earlySlot))
	})
	return f, nil
}

// NewCustomFormat is NewFormat with other splits of the spare bits, for
// experiments. No meter, station or node speaks the result. Its Spread is its Lean,
// and it has no Full.
func NewCustomFormat(readingLen int, lean, strong Spec) (*Format, error) {
	if readingLen < 1 || readingLen > MaxReadingLen {
		return nil, fmt.Errorf("a reading must be 1 to %d bytes, not %d", MaxReadingLen, readingLen)
	}
	f := &Format{readingLen: readingLen}
	f.layouts[Plain] = &Layout{profile: Plain, spec: Spec{TagBits: 8 * micLen}, size: readingLen + plainOverhead, readingLen: readingLen}
	f.layouts[Plain].code = f.layouts[Plain]
	f.layouts[Conformant] = &Layout{profile: Conformant, spec: f.layouts[Plain].spec, size: f.layouts[Plain].size + PayloadTagLen, readingLen: readingLen, code: f.layouts[Plain]}
	var err error
	for p, spec := range map[Profile]Spec{Lean: lean, Strong: strong} {
		f.layouts[p], err = newLayout(p, spec, readingLen)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", p, err)
		}
	}
	f.layouts[Spread] = f.layouts[Lean]
	for _, l := range f.layouts {
		if l != nil {
			l.format = f
		}
	}
	return f, nil
}

// Default returns the format for DefaultReadingLen.
func Default() *Format { return FormatOf(DefaultReadingLen) }

// ReadingLen returns the length of a usual reading.
func (f *Format) ReadingLen() int { return f.readingLen }

// Layout returns the layout of p, which must be Valid. For Full it is that of
// the longest usual frame at any data rate.
func (f *Format) Layout(p Profile) *Layout {
	if p != Full {
		return f.layouts[p]
	}
	longest := f.Filled(MinSF)
	for sf := MinSF + 1; sf <= MaxSF; sf++ {
		if l := f.Filled(sf); l.size > longest.size {
			longest = l
		}
	}
	return longest
}

// Filled returns the layout of a usual full frame at a spreading factor.
func (f *Format) Filled(sf int) *Layout {
	bare := f.readingLen + leanOverhead
	size := min(BlockEnd(bare, sf), MaxReadingLen+leanOverhead)
	return FullLayout(size, f.readingLen, size-bare)
}

// Sized returns the layout in which a frame of some size and profile has one of the format's
// readings, or nil if it cannot. A full frame is taken for a usual one wherever its size allows.
func (f *Format) Sized(p Profile, size int) *Layout {
	form, usual := FormOf(size, f.readingLen)
	switch {
	case p == Full && usual:
		return FullLayout(size, f.readingLen, int(form))
	case p == Full && Carries(size, f.readingLen):
		return FullLayout(size, f.readingLen, 0)
	case p == Full || p.IsStandard() || f.layouts[p].size != size:
		return nil
	}
	return f.layouts[p]
}

// Classify names a reception's profile from what the radio's own header gives:
// the length, and whether the sender had the radio CRC on. It returns false if
// no profile has such frames. A Spread or Full frame of Lean's size is classed as Lean.
func (f *Format) Classify(length int, radioCRC bool) (Profile, bool) {
	switch {
	case radioCRC:
		return Plain, length >= minPlainSize && length <= MaxSize
	case length == f.layouts[Lean].size:
		return Lean, true
	case length == f.layouts[Strong].size:
		return Strong, true
	}
	return Plain, false
}

// Encode appends to dst the frame that the meter sends for u, and returns its
// profile: the session's own, or Plain if that cannot express u or would pass
// u.MaxOnAir. Only Plain is sent with the radio CRC on. A Conformant session's stack
// sends Plain: its application adds the tag, with TagKey.AppendPayload.
func (f *Format) Encode(dst []byte, s *Session, u Uplink) ([]byte, Profile, error) {
	if !s.Profile.Valid() {
		return dst, Plain, fmt.Errorf("unknown %s", s.Profile)
	}
	if s.Version > Version {
		return dst, Plain, fmt.Errorf("unknown frame version %d", s.Version)
	}
	if err := u.check(); err != nil {
		return dst, Plain, err
	}
	switch p, size := f.OnAir(s, u); p {
	case Plain:
		dst, err := AppendPHYPayload(dst, s, u)
		return dst, Plain, err
	case Full:
		return appendFull(dst, s, u, size, f.isUsual(s, u)), Full, nil
	default:
		return f.layouts[p].encode(dst, s, u), p, nil
	}
}

// OnAir returns the profile of the frame that Encode gives for a valid uplink, and its size with any radio CRC.
func (f *Format) OnAir(s *Session, u Uplink) (_ Profile, size int) {
	switch usual := f.isUsual(s, u); {
	case s.Profile == Full:
		if size, ok := u.fullSize(usual); ok {
			return Full, size
		}
	case !s.Profile.IsStandard() && usual && f.layouts[s.Profile].size <= u.maxOnAir():
		return s.Profile, f.layouts[s.Profile].size
	}
	return Plain, minPlainSize + len(u.FOpts) + int(flag(!u.NoPort, 1)) + len(u.Payload) + radioCRCLen
}

func (f *Format) isUsual(s *Session, u Uplink) bool {
	return u.Header == s.Usual && len(u.Payload) == f.readingLen && len(u.FOpts) == 0 && !u.ADRACKReq && !u.ClassB && !u.NoPort
}
