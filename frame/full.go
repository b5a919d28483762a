package frame

// A full frame is a word of lean's code too, so a station marks it, and a node
// reads its address and counter, as for a lean frame of the same size. Where
// that has its reading, a full frame has its cargo, in one of two forms:
//
//	usual     encrypted reading | 0 to 4 check bytes
//	explicit  encrypted payload | port | FOpts | control | 0 to 4 check bytes
//
// LoRa pads a frame to a whole block of 3.5 to 5 bytes. The check bytes take the
// place of that padding, so they cost no airtime.
//
// One CRC runs over the NwkAddr, the tag and the cargo. A byte's residue is the
// byte XOR the register's low byte, and is zero for a check byte. So each check
// byte is eight more equations, which hold whatever the form and however many
// other check bytes come before it. The control byte is sent as a residue, and
// is never zero, which is how an explicit frame shows where its checks begin.

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sync/atomic"
)

// Form says how the cargo of a full frame is to be read. Forms 0 to MaxFill
// are a reading with a usual header, and then that many check bytes.
type Form uint8

const (
	// MaxFill is the most check bytes that a block has room for.
	MaxFill = 4
	// Explicit is the Form that spells out the uplink's header.
	Explicit Form = MaxFill + 1
	// MaxTrailer is the most bytes that follow the payload in a full frame's cargo.
	MaxTrailer = 2 + ctrlFOptsLen + MaxFill
)

const (
	// The control byte is LoRaWAN's FCtrl, with the message type in place of the class B bit.
	controlConfirmed = ctrlClassB
	// Its residue is XORed with the one value that cannot be sent: 15 bytes of FOpts
	// with ACK, and with ADRACKReq although ADR is off, which no stack does.
	controlMask = ctrlADRACKReq | ctrlACK | ctrlFOptsLen
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// cargoCRC is the register of the CRC that runs through a full frame's cargo.
type cargoCRC uint32

func newCargoCRC(addr NwkAddr, tag uint64) cargoCRC {
	var start [12]byte
	binary.LittleEndian.PutUint32(start[:], uint32(addr))
	binary.LittleEndian.PutUint64(start[4:], tag)
	return cargoCRC(1).over(start[:11])
}

// over is after for many bytes.
func (c cargoCRC) over(data []byte) cargoCRC {
	if nativeCRC {
		return cargoCRC(crc32c(uint32(c), data))
	}
	return c.after(data...)
}

func (c cargoCRC) after(data ...byte) cargoCRC {
	table := castagnoli
	for _, b := range data {
		c = cargoCRC(table[byte(c)^b]) ^ c>>8
	}
	return c
}

// FormOf returns the form in which a full frame of some size has a usual reading, if it can.
func FormOf(size, readingLen int) (_ Form, ok bool) {
	fill := size - leanOverhead - readingLen
	return Form(fill), fill >= 0 && fill <= MaxFill
}

// fullLayouts is the full layouts whose cargo has a format's reading length. They
// are built on demand, since most formats never need one.
type fullLayouts struct {
	// whole takes all of the cargo for the reading.
	whole    func() *Layout
	parts    [][MaxFill + 1]atomic.Pointer[Layout] // by the fields of a cargoSplit
	signings signings
}

type cargoSplit struct{ readingLen, checkBytes int }

// FullLayout returns the layout of full frames of some size that begin with a
// reading of some length, and end with at least so many check bytes. It takes
// nothing for granted of the bytes between. It returns nil if there are no such frames.
// Like every other that is not asked for by version, the layout is that of the versions before EarlyVersion.
func FullLayout(size, readingLen, checkBytes int) *Layout {
	f := FormatOf(size - leanOverhead)
	if f == nil || readingLen < 1 || checkBytes < 0 || checkBytes > MaxFill || readingLen+checkBytes > f.readingLen {
		return nil
	}
	split, part := cargoSplit{readingLen, checkBytes}, &f.full.parts[readingLen][checkBytes]
	if part.Load() == nil {
		late := f.full.whole().split(split)
		early := *late // it has the same equations
		early.divide(f.full.whole().twin, split)
		part.CompareAndSwap(nil, pairVersions(late, &early))
	}
	return part.Load()
}

// CheckBytes returns how many of those a full layout takes its frames to end with. Other layouts have none.
func (l *Layout) CheckBytes() int { return l.spec.Overhead - l.code.spec.Overhead }

// At returns l, unless it is a full layout whose size no usual frame has at a spreading factor.
// The frame is then explicit, and the result takes no check byte for granted.
func (l *Layout) At(sf int) *Layout {
	if l.CheckBytes() > 0 && l.size > BlockEnd(l.readingLen+leanOverhead, sf) {
		return l.Unchecked()
	}
	return l
}

// Unchecked returns a full layout in the same version, but with no check byte taken for granted.
func (l *Layout) Unchecked() *Layout {
	unchecked := FullLayout(l.size, l.readingLen, 0)
	if l.early {
		return unchecked.twin
	}
	return unchecked
}

// divide gives l the fields of a whole layout, with the parts of the cargo told apart.
func (l *Layout) divide(whole *Layout, s cargoSplit) {
	l.readingLen, l.format, l.fields = s.readingLen, FormatOf(s.readingLen), slices.Clone(whole.fields)
	for i, at := range whole.readingBits[8*s.readingLen:] {
		l.fields[at] = FieldParity
		if s.readingLen+i/8 < whole.readingLen-s.checkBytes {
			l.fields[at] = FieldHeader
		}
	}
	l.indexFields()
}

// split returns the layout that tells the parts of the cargo apart. l must be whole, and not early.
func (l *Layout) split(s cargoSplit) *Layout {
	part := *l
	part.divide(l, s)
	if s.checkBytes == 0 {
		return &part
	}
	// The check bytes' residues lengthen the checksum. They are linear in the frame's bits.
	part.spec.Overhead += s.checkBytes
	frame := make([]byte, l.size)
	residues := func() Syndrome {
		return SyndromeField(l.residues(frame)&(1<<(8*s.checkBytes)-1), l.spec.CheckBits())
	}
	ofZeros, columns := residues(), make([]Syndrome, 8*l.size)
	for i := range columns {
		frame[i/8] = 1 << (i % 8)
		columns[i] = l.Column(i).Xor(residues()).Xor(ofZeros)
		frame[i/8] = 0
	}
	part.tabulate(columns, l.Syndrome(frame).Xor(ofZeros))
	return &part
}

// whole returns the full layout of l's size that takes all of the cargo for the reading.
func (l *Layout) whole() *Layout { return l.code.format.full.whole() }

// residues returns those of the cargo's last bytes, with the very last in the low byte.
func (l *Layout) residues(frame []byte) uint64 {
	var space [MaxSize]byte
	l, frame = l.whole(), l.sized(frame)
	return residuesOf(l.NwkAddr(frame), l.tagBits.number(frame), l.reading.gather(space[:0], frame))
}

func residuesOf(addr NwkAddr, tag uint64, cargo []byte) (residues uint64) {
	from := max(0, len(cargo)-MaxFill-1)
	crc := newCargoCRC(addr, tag).over(cargo[:from])
	for _, b := range cargo[from:] {
		residues, crc = residues<<8|uint64(b^byte(crc)), crc.after(b)
	}
	return residues
}

// trailer is what follows the payload in a full frame's cargo.
type trailer struct {
	control    byte // of an explicit frame
	payloadLen int  // -1 if there is no port
	residues   int  // the check bytes, and any control byte
}

// trailer reads a frame's residues in some form, and reports whether it has that form. Form 0 needs none. l must be whole.
func (l *Layout) trailer(residues uint64, form Form) (t trailer, ok bool) {
	if form != Explicit {
		t.payloadLen, t.residues = l.readingLen-int(form), int(form)
		return t, form <= MaxFill && t.payloadLen > 0 && residues&(1<<(8*form)-1) == 0
	}
	if residues == 0 {
		return t, false
	}
	controlAt := l.readingLen - 1
	for ; byte(residues) == 0; residues >>= 8 {
		controlAt--
	}
	t.control, t.residues = byte(residues)^controlMask, l.readingLen-controlAt
	t.payloadLen = controlAt - int(t.control&ctrlFOptsLen) - 1
	return t, t.payloadLen >= -1
}

// appendFullMessage is appendMessage for a whole layout.
func (l *Layout) appendFullMessage(dst, frame []byte, s *Session, fcnt uint32) (_ []byte, tag uint64, ok bool) {
	var space [MaxReadingLen]byte
	var residues uint64
	cargo, u := l.AppendCipher(space[:0], frame), Uplink{FCnt: fcnt, Header: s.Usual}
	if !l.early {
		tag = l.tagBits.number(frame)
	}
	if s.Form != 0 && l.early {
		residues = l.residues(frame)
	} else if s.Form != 0 {
		residues = residuesOf(l.NwkAddr(frame), tag, cargo)
	}
	t, ok := l.trailer(residues, s.Form)
	if !ok {
		return dst, 0, false
	}
	if l.early {
		tag = l.signing(t.residues).tagBits.number(frame)
	}
	if s.Form == Explicit {
		u.Header = Header{Confirmed: t.control&controlConfirmed != 0, ADR: t.control&ctrlADR != 0, ACK: t.control&ctrlACK != 0}
		u.ADRACKReq, u.NoPort = t.control&ctrlADRACKReq != 0, t.payloadLen < 0
		u.FOpts = cargo[t.payloadLen+1:][:t.control&ctrlFOptsLen]
		if !u.NoPort {
			u.Header.Port = cargo[t.payloadLen]
		}
	}
	return append(appendHeader(dst, s.Addr, u), cargo[:max(0, t.payloadLen)]...), tag, true
}

// control returns the residue of an explicit frame's control byte.
func (u *Uplink) control() byte {
	return (u.ctrl() | flag(u.Header.Confirmed, controlConfirmed)) ^ controlMask
}

// fullSize returns the size of u's full frame, or false if it has none that is short enough.
func (u *Uplink) fullSize(usual bool) (size int, ok bool) {
	size = leanOverhead + len(u.Payload)
	if !usual {
		size += int(flag(!u.NoPort, 1)) + len(u.FOpts) + 1
	}
	most := min(u.maxOnAir(), leanOverhead+MaxReadingLen)
	return min(BlockEnd(size, u.SF), most), !u.ClassB && u.control() != 0 && size <= most
}

// appendFull appends u's full frame, of the size that fullSize gave.
func appendFull(dst []byte, s *Session, u Uplink, size int, usual bool) []byte {
	var buf [MaxSize]byte
	var cargo bitString
	l := FormatOf(size - leanOverhead).full.whole()
	msg := appendMessage(buf[:0], s, u)
	tag := l.tag(messageMAC(s, u.FCnt, msg)) ^ s.tagMask()

	filled := append(cargo[:0], msg[len(msg)-len(u.Payload):]...)
	if !usual && !u.NoPort {
		filled = append(filled, u.Header.Port)
	}
	filled = append(filled, u.FOpts...)
	if residues := l.readingLen - len(filled); s.Version >= EarlyVersion {
		header := HeaderSyndrome(s.Addr, u.FCnt)
		if !usual {
			header = header.Xor(SyndromeField(uint64(u.control()), l.spec.CheckBits()+8*(residues-1)))
		}
		return l.twin.signing(residues).assemble(dst, s.Addr.NwkAddr(), header, &cargo, tag)
	}
	crc, residue := newCargoCRC(s.Addr.NwkAddr(), tag).after(filled...), flag(!usual, u.control())
	for i := len(filled); i < l.readingLen; i++ {
		cargo[i] = byte(crc) ^ residue
		crc, residue = crc.after(cargo[i]), 0
	}
	return l.assemble(dst, s.Addr.NwkAddr(), HeaderSyndrome(s.Addr, u.FCnt), &cargo, tag)
}
