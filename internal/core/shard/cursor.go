package shard

// cursor reads fields off the front of some bytes. Past their end it returns
// zeros and sets short, so a decoder checks once, when it has read them all.
type cursor struct {
	data  []byte
	short bool
}

var zeros [reportHeader + 255]byte

// take returns the next n bytes. n is at most len(zeros).
func (c *cursor) take(n int) []byte {
	if n > len(c.data) {
		c.data, c.short = nil, true
		return zeros[:n:n]
	}
	field := c.data[:n:n]
	c.data = c.data[n:]
	return field
}

func (c *cursor) u8() uint8 {
	if len(c.data) == 0 {
		c.short = true
		return 0
	}
	b := c.data[0]
	c.data = c.data[1:]
	return b
}

func (c *cursor) u32() uint32 { return le.Uint32(c.take(4)) }
func (c *cursor) u64() uint64 { return le.Uint64(c.take(8)) }

// counted reads a count (8), and calls read that often.
func (c *cursor) counted(read func()) {
	for n := c.u64(); n > 0 && !c.short; n-- {
		read()
	}
}

// small reads what appendSmall wrote.
func (c *cursor) small() []byte { return c.take(int(c.u8())) }

// large reads what appendLarge wrote.
func (c *cursor) large() []byte {
	n := c.u32()
	if uint64(n) > uint64(len(c.data)) {
		c.data, c.short = nil, true
		return nil
	}
	field := c.data[:n:n]
	c.data = c.data[n:]
	return field
}

func (c *cursor) report() Report {
	size := reportSize(c.data)
	if size > len(c.data) {
		c.data, c.short = nil, true
		return zeros[:reportHeader:reportHeader]
	}
	r := c.data[:size:size]
	c.data = c.data[size:]
	return r
}

// reportSize measures the report that data begins with. One that is cut short is longer than data.
func reportSize(data []byte) int {
	if len(data) < reportHeader {
		return reportHeader
	}
	size := reportHeader + int(data[0])
	switch {
	case data[1]&hasRadio == 0:
		return size
	case size >= len(data):
		return size + 1
	}
	return size + 1 + int(data[size])
}

// appendSmall appends up to 255 bytes, after their length.
func appendSmall(dst, field []byte) []byte { return append(append(dst, byte(len(field))), field...) }

// appendLarge appends bytes after their length as 4 bytes.
func appendLarge(dst, field []byte) []byte {
	return append(le.AppendUint32(dst, uint32(len(field))), field...)
}
