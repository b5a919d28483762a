package frame

import (
	"crypto/subtle"
	"encoding/binary"
)

// Marks returns the chunks whose checks fail. Plain has none.
func (l *Layout) Marks(frame []byte) (m Marks) {
	if !l.HasChecks() {
		return 0
	}
	if len(frame) != l.size {
		return Marks(uint(1)<<l.spec.Chunks - 1)
	}
	checks, width := l.lo.sum(frame), uint(l.spec.ChunkCheckBits)
	for k := range l.spec.Chunks {
		m |= Marks(min(checks&(1<<width-1), 1)) << k
		checks >>= width
	}
	return m
}

// Intact reports whether frame passes its chunk checks and checksum. For Plain
// it reports whether frame is a well-formed data uplink; whether the radio CRC
// passed is for the caller to know.
func (l *Layout) Intact(frame []byte) bool {
	if l.IsStandard() {
		return isDataUplink(frame)
	}
	return len(frame) == l.size && l.lo.sum(frame)&l.checks.Lo == 0 && (l.checks.Hi == 0 || l.hi.sum(frame)&l.checks.Hi == 0)
}

// fits reports whether frame is long enough to read its fields.
func (l *Layout) fits(frame []byte) bool {
	return len(frame) == l.size || l.IsStandard() && len(frame) >= minPlainSize
}

// NwkAddr returns the low bits of the address. They are right in a damaged
// frame too, unless the damage hit them, so this is what to route and group by.
func (l *Layout) NwkAddr(frame []byte) NwkAddr {
	if !l.fits(frame) {
		return 0
	}
	if l.IsStandard() {
		return DevAddr(binary.LittleEndian.Uint32(frame[addrAt:])).NwkAddr()
	}
	return NwkAddr(l.addr[0].get(frame))
}

// Addr returns the address of an intact frame. Damage anywhere in a lean or
// strong frame scrambles the prefix, and leaves only the NwkAddr readable.
func (l *Layout) Addr(frame []byte) DevAddr {
	addr, _ := l.AddrAndCounter(frame)
	return addr
}

// Counter returns the low CounterBits of an intact frame's counter. Damage
// anywhere in a lean or strong frame scrambles them.
func (l *Layout) Counter(frame []byte) uint32 {
	_, counter := l.AddrAndCounter(frame)
	return counter
}

// AddrAndCounter returns both for the price of one.
func (l *Layout) AddrAndCounter(frame []byte) (DevAddr, uint32) {
	if !l.fits(frame) {
		return 0, 0
	}
	if l.IsStandard() {
		return DevAddr(binary.LittleEndian.Uint32(frame[addrAt:])), uint32(binary.LittleEndian.Uint16(frame[fcntAt:]))
	}
	s := Syndrome{Hi: l.hi.sum(frame)}
	return s.prefix() | DevAddr(l.addr[0].get(frame)), s.counter()
}

// Verify reports whether an intact frame bears the tag that session s gives it
// with counter fcnt. Each call is a tag trial, which a wrong frame passes with
// probability 2^-TagBits: callers must count and limit those that fail.
//
// Among Lean, Spread and Full the session's profile decides, here and in Decrypt
// and AppendPHYPayload, so any of their layouts of one size gives the same answer.
func (l *Layout) Verify(frame []byte, s *Session, fcnt uint32) bool {
	return l.Match(frame, s, fcnt) == WholeTag
}

// TagMatch says how much of a tag is right.
type TagMatch uint8

const (
	// NoMatch is for a frame whose MIC is wrong.
	NoMatch TagMatch = iota
	// OnlyMIC suggests another AppSKey or version. A wrong frame gets it once in
	// 2^32 trials, so it may explain why a frame failed, and must never deliver one.
	OnlyMIC
	// WholeTag is what Verify demands.
	WholeTag
)

// Match is Verify, and tells two kinds of failure apart.
func (l *Layout) Match(frame []byte, s *Session, fcnt uint32) TagMatch {
	if l.IsStandard() {
		if l.verifyPlain(frame, s, fcnt) {
			return WholeTag
		}
		return NoMatch
	}
	if len(frame) != l.size || l.NwkAddr(frame) != s.Addr.NwkAddr() {
		return NoMatch
	}
	l = l.SentBy(s)
	var buf [MaxSize]byte
	msg, tag, ok := l.appendMessage(buf[:0], frame, s, fcnt)
	if !ok {
		return NoMatch
	}
	switch difference := tag ^ l.tag(messageMAC(s, fcnt, msg)); {
	case uint32(difference) != 0:
		return NoMatch
	case difference != s.tagMask():
		return OnlyMIC
	}
	return WholeTag
}

func (l *Layout) verifyPlain(frame []byte, s *Session, fcnt uint32) bool {
	if !isDataUplink(frame) || l.Addr(frame) != s.Addr || l.Counter(frame) != fcnt&0xffff {
		return false
	}
	msg, mic := frame[:len(frame)-micLen], frame[len(frame)-micLen:]
	mac := messageMAC(s, fcnt, msg)
	return subtle.ConstantTimeCompare(mac[:micLen], mic) == 1
}

// HasForm reports whether an intact frame can be read as session s sends its frames.
// That needs no key. If it cannot, Verify fails for every key, and is no tag trial.
func (l *Layout) HasForm(frame []byte, s *Session) bool {
	if l = l.SentBy(s); l.profile != Full || s.Form == 0 {
		return true
	}
	_, ok := l.trailer(l.residues(frame), s.Form)
	return ok
}

// SentBy returns the layout in which session s sends the frames of l's code.
// For Full it is the one that takes all of the cargo for the reading.
func (l *Layout) SentBy(s *Session) *Layout {
	switch {
	case l.code.profile != Lean:
		return l
	case s.Profile == Lean || s.Profile == Spread:
		return l.code.format.layouts[s.Profile]
	case s.Profile == Full || l.profile == Full:
		return l.whole().InVersion(s.Version)
	}
	return l
}

// Decrypt returns the uplink in a frame that Verify accepted for the same
// session and counter. Its Payload is appended to dst, and is the appended part
// only; a plain frame's FOpts point into it.
func (l *Layout) Decrypt(dst, frame []byte, s *Session, fcnt uint32) Uplink {
	u, start := Uplink{FCnt: fcnt, Header: s.Usual}, len(dst)
	if !l.fits(frame) || l.IsStandard() && !isDataUplink(frame) {
		return u
	}
	switch l = l.SentBy(s); l.profile {
	case Plain, Conformant:
		u = parseMessage(frame[:len(frame)-micLen], fcnt)
		u.Payload = u.Payload[min(l.profile.PayloadTagLen(), len(u.Payload)):]
	case Full:
		msg, _, ok := l.appendMessage(nil, frame, s, fcnt) // on the heap, since the FOpts point into it
		if !ok {
			return u
		}
		u = parseMessage(msg, fcnt)
	default:
		dst = l.AppendCipher(dst, frame)
	}
	dst = append(dst, u.Payload...)
	u.Payload = dst[start:]
	s.KeyStream(u.Header.Port).ForReadings(l.profile).XOR(u.Payload, fcnt)
	return u
}

// AppendPHYPayload appends to dst the standard LoRaWAN frame that a verified
// frame stands for, byte for byte what an unmodified meter would have sent.
func (l *Layout) AppendPHYPayload(dst, frame []byte, s *Session, fcnt uint32) []byte {
	if l.IsStandard() || !l.fits(frame) {
		return append(dst, frame...)
	}
	l = l.SentBy(s)
	dst, tag, ok := l.appendMessage(dst, frame, s, fcnt)
	if !ok {
		return append(dst, frame...)
	}
	return binary.LittleEndian.AppendUint32(dst, uint32(tag))
}

// appendMessage appends the standard frame that frame stands for, less its MIC, and returns the tag that it bears.
// It reports false if the frame does not have the session's form.
func (l *Layout) appendMessage(dst, frame []byte, s *Session, fcnt uint32) (_ []byte, tag uint64, ok bool) {
	if l.profile == Full {
		return l.appendFullMessage(dst, frame, s, fcnt)
	}
	return l.AppendCipher(appendHeader(dst, s.Addr, Uplink{FCnt: fcnt, Header: s.Usual}), frame), l.tagBits.number(frame), true
}

// tag returns the first TagBits of mac as body bits: its whole bytes, then the
// high bits of the next.
func (l *Layout) tag(mac block) uint64 {
	whole, rest := l.spec.TagBits/8, l.spec.TagBits%8
	mac[whole] >>= 8 - rest
	return binary.LittleEndian.Uint64(mac[:]) & (1<<l.spec.TagBits - 1)
}

// HeaderSyndrome returns the syndrome of every intact frame with this address
// prefix and counter.
func HeaderSyndrome(addr DevAddr, fcnt uint32) Syndrome {
	return SyndromeField(uint64(addr>>nwkAddrBits)|uint64(fcnt)<<PrefixBits, SyndromePrefixAt)
}

func (l *Layout) encode(dst []byte, s *Session, u Uplink) []byte {
	var buf [MaxSize]byte
	msg := appendMessage(buf[:0], s, u)
	var reading bitString
	copy(reading[:], msg[len(msg)-l.readingLen:])
	return l.assemble(dst, s.Addr.NwkAddr(), HeaderSyndrome(s.Addr, u.FCnt), &reading, l.tag(messageMAC(s, u.FCnt, msg))^s.tagMask())
}

// assemble appends the frame that has these fields and this syndrome, and computes its other bits.
func (l *Layout) assemble(dst []byte, addr NwkAddr, syndrome Syndrome, reading *bitString, tag uint64) []byte {
	dst = append(dst, make([]byte, l.size)...)
	frame := dst[len(dst)-l.size:]
	l.addr.putNumber(frame, uint64(addr))
	l.reading.scatter(frame, reading)
	l.tagBits.putNumber(frame, tag)
	wrong := l.Syndrome(frame).Xor(syndrome)
	for _, p := range l.parity {
		frame[p.frameBit/8] |= p.of.And(wrong).parity() << (p.frameBit % 8)
	}
	for _, step := range l.steps {
		i, flip := step.frameBit/8, byte(wrong.Bit(step.syndromeBit))<<(step.frameBit%8)
		frame[i] ^= flip
		wrong = wrong.Xor(l.ByteColumn(i, flip))
	}
	return dst
}
