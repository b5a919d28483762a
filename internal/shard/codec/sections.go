package codec

// Section is a part of a head that is known by its tag: | tag (1) | its bytes, after their length (4) |.
type Section struct {
	Tag byte
	// Append may append nothing. The section is then left out, and Read is not called.
	Append func([]byte) []byte
	// Read must take all of the section's bytes.
	Read func(*Cursor)
}

// Sections are in the order of their tags.
type Sections []Section

// Append appends those that have any bytes.
func (all Sections) Append(head []byte) []byte {
	for _, s := range all {
		if body := s.Append(nil); len(body) > 0 {
			head = AppendLarge(append(head, s.Tag), body)
		}
	}
	return head
}

// Read takes the rest of a head. It fails at a tag that is unknown or out of order, since skipping one would lose state.
func (all Sections) Read(c *Cursor) {
	for _, s := range all {
		if len(c.Data) > 0 && c.Data[0] == s.Tag {
			c.U8()
			body := Cursor{Data: c.Large()}
			if s.Read(&body); body.Short || len(body.Data) > 0 {
				c.Fail()
			}
		}
	}
	if len(c.Data) > 0 {
		c.Fail()
	}
}
