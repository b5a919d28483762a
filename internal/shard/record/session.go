package record

import (
	"math/bits"
	"time"

	"fernmoor.example/reweave/frame"
)

// Session is a row of the session table: one meter at one address under one network
// key. All that a reading needs lies in one row, so that it costs one visit to memory.
// Three packages share the row. Any may read it, and each field has one that writes it.
//
//	package sessions      package counters                   package stats
//	 0 address (4)         4 next counter (4)                77 latest rescues (1)
//	 8 meter EUI (8)      24 window (16)                     84 last reading's day (2)
//	16 session id (8)     76 tracked (1)
//	40 network key (16)   78 MIC ends of counters 0, 1 (2)
//	56 app key (16)       82 accounted (2)
//	72 profile (1)        86 when last heard (1)
//	74 usual header (2)
//	80 kind, version (2)
//
// They also share the flags, at 73. At level 6, byte 77 is a count that package counters keeps.
type Session []byte

// The places of a Session's fields, and its size.
const (
	NextAt      = 4
	EUIAt       = 8
	SessionIDAt = 16
	WindowAt    = 24
	NwkSKeyAt   = 40
	AppSKeyAt   = 56

	ProfileAt = 72
	FlagsAt   = 73
	UsualAt   = 74
	TrackedAt = 76
	RescuesAt = 77
	MICEndsAt = 78

	KindAt      = 80
	AccountedAt = 82
	LastDayAt   = 84
	HeardAt     = 86

	SessionBytes = 87
)

// Flag is a bit of a Session.
type Flag byte

// The flags, each with the package that sets it. Ending a session clears all but LastUsed and HeardEarlier.
const (
	Ended          Flag = 1 << iota // sessions: it has no keys
	Superseded                      // sessions: a newer one has replaced it, and it will end
	Reset                           // counters: the meter began counting again
	LastUsed                        // counters: the highest counter, which next cannot pass, was delivered
	CounterUnknown                  // counters: next is only a lower bound
	HeardEarlier                    // stats: a delivered counter has left the window
	Moved                           // sessions: the row only points to its session's new one
	KeyConflict                     // sessions: another live session has its address and network key
)

// Is reports whether it has any of some flags.
func (s Session) Is(f Flag) bool { return s[FlagsAt]&byte(f) != 0 }

// Set sets or clears some flags.
func (s Session) Set(f Flag, on bool) {
	s[FlagsAt] &^= byte(f)
	if on {
		s[FlagsAt] |= byte(f)
	}
}

// Addr returns its address.
func (s Session) Addr() frame.DevAddr { return frame.DevAddr(le.Uint32(s)) }

// EUI returns its meter.
func (s Session) EUI() uint64 { return le.Uint64(s[EUIAt:]) }

// ID returns its SessionID.
func (s Session) ID() uint64 { return le.Uint64(s[SessionIDAt:]) }

// Kind returns the number of the settings that it shares with others.
func (s Session) Kind() uint16 { return s.kindBits(kindMask) }

// SetKind changes that.
func (s Session) SetKind(kind uint16) { s.setKindBits(kindMask, kind) }

// The kind's number shares its bytes:
//
//	| kind (14 bits) | rekeyed | version 2 |
const kindMask, rekeyedBit, version2Bit = 1<<14 - 1, 1 << 14, 1 << 15

func (s Session) kindBits(mask uint16) uint16 { return le.Uint16(s[KindAt:]) & mask }

func (s Session) setKindBits(mask, value uint16) {
	le.PutUint16(s[KindAt:], s.kindBits(^mask)|value&mask)
}

// Version returns the version to expect of its frames.
func (s Session) Version() uint8 {
	if _, early := heardOf(s); early {
		return frame.EarlyVersion
	}
	return 1 + uint8(s.kindBits(version2Bit)/version2Bit)
}

// SetVersion changes that. For a meter that was last heard in another profile than full, version 3 is version 2.
func (s Session) SetVersion(version uint8) {
	profile, _ := heardOf(s)
	setHeard(s, profile, version >= frame.EarlyVersion)
	s.setKindBits(version2Bit, uint16(min(version, 2)-1)*version2Bit)
}

// Rekeyed reports whether its row may have had another AppSKey.
func (s Session) Rekeyed() bool { return s.kindBits(rekeyedBit) != 0 }

// SetRekeyed says so.
func (s Session) SetRekeyed() { s.setKindBits(rekeyedBit, rekeyedBit) }

// NwkSKey returns the network key of one that has not ended.
func (s Session) NwkSKey() []byte { return s[NwkSKeyAt:AppSKeyAt] }

// LacksAppSKey reports whether a session has only a stand-in for one. It then has no trace, and its readings have no payload.
func LacksAppSKey(s Session) bool { return (*frame.Key)(s[AppSKeyAt:]).IsWithheld() }

// AppSKey returns the application key of one that has not ended.
func (s Session) AppSKey() frame.Key { return frame.Key(s[AppSKeyAt:]) }

// Profile returns the one that it is registered with.
func (s Session) Profile() frame.Profile { return frame.Profile(s[ProfileAt] & profileMask) }

// The profile shares its byte with five bits:
//
//	current     | profile (3 bits) | unproved formats (4 bits) | suspended |
//	superseded  | profile (3 bits) | contested | 0 | readings while replaced (2 bits) | suspended |
const (
	profileMask, unprovedMask, lateMask, suspendedBit = 0x07, 0x78, 0x60, 0x80
	ContestedBit                                      = 0x08
	unprovedShift, lateShift                          = 3, 5
)

// Unproved has a bit for each of a pending session's formats that no frame has needed yet, the usual one's lowest.
func (s Session) Unproved() byte {
	if s.Is(Superseded) {
		return 0
	}
	return s[ProfileAt] & unprovedMask >> unprovedShift
}

// SetUnproved changes that, for a session that is not superseded.
func (s Session) SetUnproved(formats byte) {
	s[ProfileAt] = s[ProfileAt]&^unprovedMask | formats<<unprovedShift
}

// ReadingsWhileReplaced returns how many new readings, up to 3, a superseded session has had in its present grace.
func (s Session) ReadingsWhileReplaced() int {
	if !s.Is(Superseded) {
		return 0
	}
	return int(s[ProfileAt] & lateMask >> lateShift)
}

// SetReadingsWhileReplaced changes that.
func (s Session) SetReadingsWhileReplaced(n int) {
	s[ProfileAt] = s[ProfileAt]&^lateMask | byte(min(n<<lateShift, lateMask))
}

// Suspended reports whether it is not known which of two AppSKeys its meter uses.
func (s Session) Suspended() bool { return s[ProfileAt]&suspendedBit != 0 }

// SetSuspended changes that.
func (s Session) SetSuspended(on bool) {
	s[ProfileAt] &^= suspendedBit
	if on {
		s[ProfileAt] |= suspendedBit
	}
}

// Live is false for an ended session, and for a free row.
func (s Session) Live() bool { return !s.Is(Ended) && [SessionBytes]byte(s) != [SessionBytes]byte{} }

// Usable reports whether a session may deliver.
func (s Session) Usable() bool { return !s.Is(Ended|KeyConflict) && !s.Suspended() }

// Next returns the counter from which on none has been delivered.
func (s Session) Next() uint32 { return le.Uint32(s[NextAt:]) }

// WindowBits is how many counters below the next one a Session has a bit for.
const WindowBits = 128

// Window returns the bits, of which bit i is set if counter Next-1-i was delivered.
func (s Session) Window() (lo, hi uint64) { return le.Uint64(s[WindowAt:]), le.Uint64(s[WindowAt+8:]) }

// Tracked returns how many of the window's low bits count. The counters below
// those left it, or were used before the meter was registered.
func (s Session) Tracked() int { return min(int(s[TrackedAt]), WindowBits) }

// TrackedFromZero is stored for that if all bits count and every counter below the accounted ones is open.
const TrackedFromZero = WindowBits + 1

// LowestDelivered looks only in the window. It returns Next if it finds none.
func (s Session) LowestDelivered() (fcnt uint32, found bool) {
	lo, hi := s.Window()
	span := bits.Len64(lo)
	if hi != 0 {
		span = 64 + bits.Len64(hi)
	}
	return s.Next() - uint32(span), span > 0
}

// DeliveredInWindow counts the window's bits.
func (s Session) DeliveredInWindow() int {
	lo, hi := s.Window()
	return bits.OnesCount64(lo) + bits.OnesCount64(hi)
}

// LastDay returns the day of its last reading, or 0.
func (s Session) LastDay() uint16 { return le.Uint16(s[LastDayAt:]) }

// HeardUnit is the step of a session's time of hearing, which wraps after 42 days.
const HeardUnit = 4 * time.Hour

// UnitsSinceHeard says how long ago its highest counter was delivered. It wraps too.
func (s Session) UnitsSinceHeard(clock time.Duration) byte { return byte(clock/HeardUnit) - s[HeardAt] }
