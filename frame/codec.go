package frame

import (
	"crypto/subtle"
	"encoding/binary"
)

// Marks returns the chunks whose checks fail. Plain has none.
func (l *Layout) Marks(frame []byte) (m Marks) {
	if l.profile == Plain {
		return 0
	}
	if len(frame) != l.size {
		return Marks(uint(1)<<l.spec.Chunks - 1)
	}
	checks, width := l.Syndrome(frame).Lo, uint(l.spec.ChunkCheckBits)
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
	if l.profile == Plain {
		return isDataUplink(frame)
	}
	return len(frame) == l.size && l.Syndrome(frame).And(l.checks).IsZero()
}

// fits reports whether frame is long enough to read its fields.
func (l *Layout) fits(frame []byte) bool {
	return len(frame) == l.size || l.profile == Plain && len(frame) >= minPlainSize
}

// NwkAddr returns the low bits of the address. They are right in a damaged
// frame too, unless the damage hit them, so this is what to route and group by.
func (l *Layout) NwkAddr(frame []byte) NwkAddr {
	if !l.fits(frame) {
		return 0
	}
	if l.profile == Plain {
		return DevAddr(binary.LittleEndian.Uint32(frame[addrAt:])).NwkAddr()
	}
	return NwkAddr(l.addr[0].compress(binary.LittleEndian.Uint64(frame)))
}

// Addr returns the address of an intact frame. Damage anywhere in a lean or
// strong frame scrambles the prefix, and leaves only the NwkAddr readable.
func (l *Layout) Addr(frame []byte) DevAddr {
	if !l.fits(frame) {
		return 0
	}
	if l.profile == Plain {
		return DevAddr(binary.LittleEndian.Uint32(frame[addrAt:]))
	}
	return l.Syndrome(frame).prefix() | DevAddr(l.NwkAddr(frame))
}

// Counter returns the low CounterBits of an intact frame's counter. Damage
// anywhere in a lean or strong frame scrambles them.
func (l *Layout) Counter(frame []byte) uint32 {
	if !l.fits(frame) {
		return 0
	}
	if l.profile == Plain {
		return uint32(binary.LittleEndian.Uint16(frame[fcntAt:]))
	}
	return l.Syndrome(frame).counter()
}

// Verify reports whether an intact frame bears the tag that session s gives it
// with counter fcnt. Each call is a tag trial, which a wrong frame passes with
// probability 2^-TagBits: callers must count and limit those that fail.
//
// Between Lean and Spread the session's profile decides, here and in Decrypt
// and AppendPHYPayload, so either layout gives the same answer.
func (l *Layout) Verify(frame []byte, s *Session, fcnt uint32) bool {
	if l.profile == Plain {
		if !isDataUplink(frame) || l.Addr(frame) != s.Addr || l.Counter(frame) != fcnt&0xffff {
			return false
		}
		msg, mic := frame[:len(frame)-micLen], frame[len(frame)-micLen:]
		mac := messageMAC(s, fcnt, msg)
		return subtle.ConstantTimeCompare(mac[:micLen], mic) == 1
	}
	if len(frame) != l.size || l.NwkAddr(frame) != s.Addr.NwkAddr() {
		return false
	}
	l = l.SentBy(s)
	var buf [MaxSize]byte
	return l.sentTag(frame) == l.tag(messageMAC(s, fcnt, l.appendMessage(buf[:0], frame, s, fcnt)))
}

// SentBy returns the layout in which session s sends the frames of l's code.
func (l *Layout) SentBy(s *Session) *Layout {
	if s.Profile.Valid() && l.format.layouts[s.Profile].code == l.code {
		return l.format.layouts[s.Profile]
	}
	return l
}

func (l *Layout) sentTag(frame []byte) uint64 {
	var padded bitString
	copy(padded[:], frame)
	return l.tagBits.number(&padded)
}

// Decrypt returns the uplink in a frame that Verify accepted for the same
// session and counter. Its Payload is appended to dst, and is the appended part
// only; its FOpts point into frame.
func (l *Layout) Decrypt(dst, frame []byte, s *Session, fcnt uint32) Uplink {
	u, start := Uplink{FCnt: fcnt, Header: s.Usual}, len(dst)
	if !l.fits(frame) || l.profile == Plain && !isDataUplink(frame) {
		return u
	}
	if l.profile == Plain {
		u = parseMessage(frame[:len(frame)-micLen], fcnt)
		dst = append(dst, u.Payload...)
	} else {
		dst = l.SentBy(s).AppendCipher(dst, frame)
	}
	u.Payload = dst[start:]
	s.KeyStream(u.Header.Port).XOR(u.Payload, fcnt)
	return u
}

// AppendPHYPayload appends to dst the standard LoRaWAN frame that a verified
// frame stands for, byte for byte what an unmodified meter would have sent.
func (l *Layout) AppendPHYPayload(dst, frame []byte, s *Session, fcnt uint32) []byte {
	if l.profile == Plain || !l.fits(frame) {
		return append(dst, frame...)
	}
	l = l.SentBy(s)
	return binary.LittleEndian.AppendUint32(l.appendMessage(dst, frame, s, fcnt), uint32(l.sentTag(frame)))
}

// appendMessage appends the standard frame that frame stands for, less its MIC.
func (l *Layout) appendMessage(dst, frame []byte, s *Session, fcnt uint32) []byte {
	return l.AppendCipher(appendHeader(dst, s.Addr, Uplink{FCnt: fcnt, Header: s.Usual}), frame)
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
	var padded, reading bitString
	copy(reading[:], msg[len(msg)-l.readingLen:])
	l.addr.putNumber(&padded, uint64(s.Addr.NwkAddr()))
	l.reading.scatter(&padded, &reading)
	l.tagBits.putNumber(&padded, l.tag(messageMAC(s, u.FCnt, msg)))

	dst = append(dst, padded[:l.size]...)
	frame := dst[len(dst)-l.size:]
	wrong := l.Syndrome(frame).Xor(HeaderSyndrome(s.Addr, u.FCnt))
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
