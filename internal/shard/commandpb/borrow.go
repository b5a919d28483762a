package commandpb

import (
	"cmp"

	"google.golang.org/protobuf/encoding/protowire"
)

// These are fields of a Command.
const eraseField, recallField, packedField protowire.Number = 70, 160, 341

// Borrow decodes into an empty command, and undoes Pack. The thousands of meters in an
// import's command go into memory that is used again, and their keys lie in data, so none may be changed, or kept past Return.
func (c *Command) Borrow(data []byte) error {
	before, packed, after := cutPacked(data)
	err := cmp.Or(c.UnmarshalVT(before), c.UnmarshalVT(after))
	if c.Packed = packed; err == nil && len(packed) > 0 {
		err = c.unpack()
	}
	if err != nil {
		c.Op = nil // its lists are not fit to be used again
	}
	return err
}

// cutPacked spares that field a copy.
func cutPacked(data []byte) (before, packed, after []byte) {
	for at := 0; at < len(data); {
		field, kind, size := protowire.ConsumeField(data[at:])
		if size < 0 {
			break
		} else if field == packedField && kind == protowire.BytesType {
			packed, _ = protowire.ConsumeBytes(data[at+protowire.SizeTag(field):])
			return data[:at], packed, data[at+size:]
		}
		at += size
	}
	return data, nil, nil
}

// Return ends the use of a command that Borrow filled.
func (c *Command) Return() {
	if len(c.Packed) > 0 {
		spareRefs.give(cmp.Or(c.GetEnrol(), c.GetCheckAlone()).GetRefs())
		spareMeters.give(c.GetPut().GetMeters())
	}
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
