package frame

import "slices"

// Field says what a bit of a frame carries, in any profile but Plain.
type Field uint8

const (
	// FieldAddr is a bit of the NwkAddr.
	FieldAddr Field = iota
	// FieldReading is a bit of the encrypted reading.
	FieldReading
	// FieldHeader is a bit of a full frame's cargo that is neither its reading nor sure to be a check.
	FieldHeader
	// FieldTag is a bit of the tag.
	FieldTag
	// FieldParity is computed from all the rest, to give the frame its HeaderSyndrome.
	FieldParity
)

// Field returns what frame bit i carries. The bits of the NwkAddr, of the
// reading and of the tag each come in their own order.
func (l *Layout) Field(i int) Field { return l.fields[i] }

// ReadingBit returns the frame bit that carries bit i of the encrypted reading.
func (l *Layout) ReadingBit(i int) int { return int(l.readingBits[i]) }

// AppendCipher appends to dst the encrypted reading in a frame of the right
// length, damaged or not. The layout must not be Plain.
func (l *Layout) AppendCipher(dst, frame []byte) []byte {
	return l.reading.gather(dst, l.sized(frame))
}

// PutCipher is the reverse of AppendCipher. It leaves frame's other bits as they are.
func (l *Layout) PutCipher(frame, cipher []byte) {
	var reading bitString
	copy(reading[:], cipher)
	whole := l.sized(frame)
	l.reading.scatter(whole, &reading)
	copy(frame, whole)
}

// PutNwkAddr sets those bits of a frame of the right length.
func (l *Layout) PutNwkAddr(frame []byte, addr NwkAddr) { l.addr.putNumber(frame, uint64(addr)) }

// sized returns frame, or a copy that ends in zeros if it is too short.
func (l *Layout) sized(frame []byte) []byte {
	if len(frame) >= l.size {
		return frame
	}
	return slices.Concat(frame, make([]byte, l.size-len(frame)))
}

// layFields gives each bit of a lean or strong frame its field.
func (l *Layout) layFields() {
	l.fields = slices.Repeat([]Field{FieldParity}, 8*l.size)
	body := l.bodyBits()
	for field, n := range [...]int{FieldAddr: nwkAddrBits, FieldReading: 8 * l.readingLen, FieldTag: l.spec.TagBits} {
		for _, at := range body[:n] {
			l.fields[at] = Field(field)
		}
		body = body[n:]
	}
	l.indexFields()
}

// bodyBits returns the frame bits that are not chunk checks.
func (l *Layout) bodyBits() (body []int) {
	for k := range l.spec.Chunks {
		from, to := l.Chunk(k)
		body = append(body, span(8*from, 8*(to-from)-l.spec.ChunkCheckBits)...)
	}
	return body
}

// indexFields derives from l.fields what is needed to read and write them.
func (l *Layout) indexFields() {
	l.addr, l.reading, l.tagBits = selectField(l.fields, FieldAddr), selectField(l.fields, FieldReading), selectField(l.fields, FieldTag)
	l.readingBits = nil
	for at, field := range l.fields {
		if field == FieldReading {
			l.readingBits = append(l.readingBits, uint16(at))
		}
	}
}
