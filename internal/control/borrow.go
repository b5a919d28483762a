package control

import "google.golang.org/protobuf/encoding/protowire"

// These are fields of a Command.
const enrolField, putField, eraseField, recallField protowire.Number = 1, 4, 70, 160

// Borrow decodes into an empty command, as UnmarshalVT does. But the thousands of meters in an
// import's command go into memory that is used again, so none may be kept past Return.
func (c *Command) Borrow(data []byte) error {
	for rest := data; c.Op == nil && len(rest) > 0; {
		field, _, size := protowire.ConsumeField(rest)
		switch {
		case size < 0:
			return protowire.ParseError(size)
		case field == enrolField:
			c.Op = &Command_Enrol{Enrol: SessionRefsFromVTPool()}
		case field == putField:
			c.Op = &Command_Put{Put: PutFromVTPool()}
		}
		rest = rest[size:]
	}
	return c.UnmarshalVT(data)
}

// Return ends the use of a command that Borrow filled.
func (c *Command) Return() {
	c.GetEnrol().ReturnToVTPool()
	c.GetPut().ReturnToVTPool()
	c.Op = nil
}

// ErasedBy returns the meters that an encoded command erases. It decodes no other command.
func ErasedBy(data []byte) []uint64 {
	for rest := data; len(rest) > 0; {
		field, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			break
		}
		if c := new(Command); field == eraseField && c.UnmarshalVT(data) == nil {
			return c.GetErase().GetDevEuis()
		}
		rest = rest[size:]
	}
	return nil
}

// CutRecall takes a Recall off the front of some encoded commands, if they begin with one.
func CutRecall(data []byte) (recall, rest []byte) {
	if field, _, size := protowire.ConsumeField(data); field == recallField && size > 0 {
		return data[:size], data[size:]
	}
	return nil, data
}
