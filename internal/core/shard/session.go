package shard

import (
	"math"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// session is a row of the session table: one meter at one address under one
// network key. The row outlives the session, without its keys, and a tombstone
// outlives the row, so that adding the session again cannot reopen a counter.
//
//	 0 address (4)       24 window (16)        73 flags (1)
//	 4 next counter (4)  40 network key (16)   74 usual header (2)
//	 8 meter EUI (8)     56 app key (16)       76 tracked (1)
//	16 session id (8)    72 profile (1)        77 recoveries (1)
//	                                           78 digests of counters 0, 1 (2)
//	                                           80 kind (2)
//	                                           82 accounted (2)
//	                                           84 last reading's day (2)
//	                                           86 when last heard (1)
//
// The first level stores only the first 80 bytes.
//
// Bit i of the window is set if counter next-1-i was delivered. Only its low
// `tracked` bits count: counters below those left the window, and are closed
// unless a gap has them, or were used before the meter was registered. Of the
// `accounted` counters just below those, every closed one is known to have been delivered.
type session []byte

const (
	sessionBytes = 87
	windowBits   = 128

	flagEnded      = 1 << 0
	flagSuperseded = 1 << 1
	flagReset      = 1 << 2 // the meter began counting again
	flagLastUsed   = 1 << 3 // the highest counter, which next cannot pass, was delivered
	// flagCounterUnknown says that next is only a lower bound.
	flagCounterUnknown = 1 << 4
	// flagHeardEarlier says that a delivered counter has left the window.
	flagHeardEarlier = 1 << 5
	// flagMoved says that the row is only a signpost to its session's new one.
	flagMoved = 1 << 6
	// flagTwin says that another live session has its address and network key.
	flagTwin = 1 << 7

	kindAt, accountedAt, lastDayAt, heardAt = 80, 82, 84, 86

	profileAt, flagsAt, usualAt, trackedAt, recoveriesAt, digestsAt = 72, 73, 74, 76, 77, 78
)

// A reading changes the next counter, the window, and the bytes from the flags on.
var (
	sessionShape      = newShape(sessionBytes, stretch{4, 8}, stretch{24, 40}, stretch{flagsAt, sessionBytes})
	firstSessionShape = newShape(kindAt, stretch{4, 8}, stretch{24, 40}, stretch{flagsAt, kindAt})
)

func sessionKey(row []byte) uint64 { return uint64(le.Uint32(row)) }

func (s session) addr() frame.DevAddr { return frame.DevAddr(le.Uint32(s)) }
func (s session) next() uint32        { return le.Uint32(s[4:]) }
func (s session) eui() uint64         { return le.Uint64(s[8:]) }
func (s session) id() uint64          { return le.Uint64(s[16:]) }
func (s session) kind() uint16        { return le.Uint16(s[kindAt:]) }
func (s session) lastDay() day        { return day(le.Uint16(s[lastDayAt:])) }
func (s session) nwkSKey() []byte     { return s[40:56] }
func (s session) is(flag byte) bool   { return s[flagsAt]&flag != 0 }

func (s session) profile() frame.Profile { return frame.Profile(s[profileAt] &^ suspendedBit) }

func (s session) init(m *api.Meter, id uint64) {
	le.PutUint32(s, m.DevAddr)
	le.PutUint32(s[4:], m.NextFcnt)
	le.PutUint64(s[8:], m.DevEui)
	le.PutUint64(s[16:], id)
}

func (s session) configure(m *api.Meter) {
	s[profileAt] = byte(m.Profile - api.Profile_PROFILE_PLAIN)
	s[usualAt], s[usualAt+1] = s[usualAt]&^headerMask|headerFlags(m.Confirmed, m.Adr), byte(m.Fport)
}

// rekey sets the keys, and the counter, which it can only move forward. The
// counters that it passes stay open, for the frames that are on their way.
func (s session) rekey(m *api.Meter) {
	copy(s[40:56], m.NwkSKey)
	copy(s[56:72], m.AppSKey)
	s.advance(m.NextFcnt)
}

// noteCounterUnknown takes a put's word on the counter, unless a reading has shown it.
func (s session) noteCounterUnknown(unknown bool) {
	s[flagsAt] &^= flagCounterUnknown
	if unknown && isFree(s[24:40]) {
		s[flagsAt] |= flagCounterUnknown
	}
}

func (s session) end() {
	clear(s[40:72])
	s.resume()
	s[flagsAt] = s[flagsAt]&(flagLastUsed|flagHeardEarlier) | flagEnded
}

// advance raises next, and slides the window after it.
func (s session) advance(next uint32) {
	if next <= s.next() {
		return
	}
	by := uint(min(next-s.next(), windowBits))
	lo, hi := le.Uint64(s[24:]), le.Uint64(s[32:])
	if by >= 64 {
		lo, hi = 0, lo<<(by-64)
	} else {
		lo, hi = lo<<by, hi<<by|lo>>(64-by)
	}
	le.PutUint64(s[24:], lo)
	le.PutUint64(s[32:], hi)
	s[trackedAt] = byte(min(uint(s[trackedAt])+by, windowBits))
	if next/windowBits != s.next()/windowBits {
		s[recoveriesAt] /= 2
	}
	le.PutUint32(s[4:], next)
}

type counterState uint8

const (
	counterOpen counterState = iota
	counterDelivered
	counterClosed
)

func (s session) counter(fcnt uint32) counterState {
	back := s.next() - 1 - fcnt
	switch {
	case fcnt == math.MaxUint32 && s.is(flagLastUsed):
		return counterDelivered
	case fcnt >= s.next():
		return counterOpen
	case back >= uint32(s[trackedAt]):
		return counterClosed
	case s[24+back/8]>>(back%8)&1 == 1:
		return counterDelivered
	}
	return counterOpen
}

// deliver marks an open counter. digest is any byte that depends on the frame.
func (s session) deliver(fcnt uint32, digest byte, recovered bool) {
	if fcnt == math.MaxUint32 {
		s[flagsAt] |= flagLastUsed
		return
	}
	if fcnt >= s.next() {
		s.advance(fcnt + 1)
		s[flagsAt] &^= flagReset | flagCounterUnknown
	}
	if back := s.next() - 1 - fcnt; back < windowBits {
		s[24+back/8] |= 1 << (back % 8)
	}
	if fcnt < 2 {
		s[digestsAt+fcnt] = digest
	}
	if recovered && s[recoveriesAt] < math.MaxUint8 {
		s[recoveriesAt]++
	}
}

// looksReset guesses whether a verified frame whose counter is not open comes
// from a meter that began counting again, and is not just late. It is the
// first level's guess, and only chooses a verdict's reason.
func (s session) looksReset(fcnt uint32, digest byte) bool {
	const small = 16
	if s.counter(fcnt) == counterDelivered {
		return fcnt < 2 && s[digestsAt+fcnt] != digest || fcnt >= 2 && fcnt < windowBits && s.is(flagReset)
	}
	return s.is(flagReset) || fcnt < 2 || fcnt < small && s.next()-fcnt > windowBits
}
