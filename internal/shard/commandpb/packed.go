package commandpb

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"fernmoor.example/reweave/api"
)

// An import's commands are lists of thousands of meters that differ in little but their keys. From the seventh level on, such
// a list leaves its operation for Command.packed, where it takes a third of the bytes, and is read without an allocation for each meter:
//
//	list, read_ids       | EUI |
//	enrol, check_alone   | EUI | address (4) | short id (31 bits), pending (1 bit) |
//	put                  | EUI | address (4) | NwkSKey (16) | AppSKey (16) | next counter (uvarint) | settings (uvarint) |
//
// An EUI is the step from the one before, as a varint. Settings are numbered as they first appear, and are then spelt out:
//
//	| a bit for each of Put.flags (1) | length (uvarint) | an api.Meter without the fields above |

const (
	keyBytes   = 16
	pendingBit = 1 << 31
)

var (
	le           = binary.LittleEndian
	errBadPacked = errors.New("a command's packed list is malformed")
)

// Pack returns a command that means the same to Borrow, and is smaller. It changes nothing of the original.
func (c *Command) Pack() *Command {
	packed := shallowCopy(c)
	switch op := c.Op.(type) {
	case *Command_List:
		rest := shallowCopy(op.List)
		packed.Op, packed.Packed, rest.DevEuis = &Command_List{List: rest}, packEUIs(rest.DevEuis), nil
	case *Command_ReadIds:
		rest := shallowCopy(op.ReadIds)
		packed.Op, packed.Packed, rest.DevEuis = &Command_ReadIds{ReadIds: rest}, packEUIs(rest.DevEuis), nil
	case *Command_Enrol:
		packed.Op, packed.Packed = &Command_Enrol{Enrol: &SessionRefs{}}, packRefs(op.Enrol.GetRefs())
	case *Command_CheckAlone:
		packed.Op, packed.Packed = &Command_CheckAlone{CheckAlone: &SessionRefs{}}, packRefs(op.CheckAlone.GetRefs())
	case *Command_Put:
		if slices.ContainsFunc(op.Put.GetMeters(), func(m *api.Meter) bool { return len(m.NwkSKey) != keyBytes || len(m.AppSKey) != keyBytes }) {
			return c
		}
		rest := shallowCopy(op.Put)
		packed.Op, packed.Packed, rest.Meters = &Command_Put{Put: rest}, packMeters(op.Put), nil
		for _, flags := range rest.flags() {
			*flags = nil
		}
	}
	return packed
}

func shallowCopy[M any](message *M) *M {
	if message == nil {
		return new(M)
	}
	return new(*message)
}

// overwrite is an assignment of a message that nothing else is using.
func overwrite[M any](to, from *M) { *to = *from }

// flags are those that every meter has.
func (p *Put) flags() [5]*[]bool {
	return [...]*[]bool{&p.KeepSettings, &p.KeepType, &p.KeepLength, &p.Replaces, &p.SetInterval}
}

// euiSteps writes or reads the EUIs of one list.
type euiSteps struct{ last uint64 }

func (s *euiSteps) append(data []byte, eui uint64) []byte {
	data, s.last = binary.AppendVarint(data, int64(eui-s.last)), eui
	return data
}

// cut fails unless so many more bytes follow.
func (s *euiSteps) cut(data []byte, more int) (eui uint64, rest []byte, ok bool) {
	step, size := binary.Varint(data)
	if size <= 0 || len(data) < size+more {
		return 0, nil, false
	}
	s.last += uint64(step)
	return s.last, data[size:], true
}

func packEUIs(euis []uint64) []byte {
	var steps euiSteps
	data := make([]byte, 0, 2*len(euis)+binary.MaxVarintLen64)
	for _, eui := range euis {
		data = steps.append(data, eui)
	}
	return data
}

func unpackEUIs(data []byte) ([]uint64, error) {
	var steps euiSteps
	euis := make([]uint64, 0, len(data))
	for len(data) > 0 {
		eui, rest, ok := steps.cut(data, 0)
		if !ok {
			return nil, errBadPacked
		}
		euis, data = append(euis, eui), rest
	}
	return euis, nil
}

func packRefs(refs []*SessionRef) []byte {
	var steps euiSteps
	data := make([]byte, 0, 10*len(refs)+binary.MaxVarintLen64)
	for _, ref := range refs {
		id := ref.ShortId &^ pendingBit
		if ref.Pending {
			id |= pendingBit
		}
		data = le.AppendUint32(le.AppendUint32(steps.append(data, ref.DevEui), ref.DevAddr), id)
	}
	return data
}

func unpackRefs(data []byte) ([]*SessionRef, error) {
	var steps euiSteps
	refs := spareRefs.take()
	for len(data) > 0 {
		eui, rest, ok := steps.cut(data, 8)
		if !ok {
			return nil, errBadPacked
		}
		id := le.Uint32(rest[4:])
		*extend(&refs) = SessionRef{DevEui: eui, DevAddr: le.Uint32(rest), ShortId: id &^ pendingBit, Pending: id&pendingBit != 0}
		data = rest[8:]
	}
	return refs, nil
}

func packMeters(put *Put) []byte {
	var (
		steps         euiSteps
		bare          api.Meter
		settings, was []byte
		number        int
	)
	data, numbers := make([]byte, 0, 44*len(put.Meters)+64), map[string]int{}
	for i, m := range put.Meters {
		data = le.AppendUint32(steps.append(data, m.DevEui), m.DevAddr)
		data = binary.AppendUvarint(append(append(data, m.NwkSKey...), m.AppSKey...), uint64(m.NextFcnt))
		overwrite(&bare, m)
		bare.DevEui, bare.DevAddr, bare.NwkSKey, bare.AppSKey, bare.NextFcnt = 0, 0, nil, nil, 0
		was, settings = settings, appendSettings(was[:0], put, i, &bare)
		known := string(settings) == string(was)
		if !known {
			number, known = numbers[string(settings)]
		}
		if !known {
			number = len(numbers)
			numbers[string(settings)] = number
		}
		if data = binary.AppendUvarint(data, uint64(number)); !known {
			data = append(data, settings...)
		}
	}
	return data
}

func appendSettings(data []byte, put *Put, i int, bare *api.Meter) []byte {
	var bits byte
	for bit, flags := range put.flags() {
		if i < len(*flags) && (*flags)[i] {
			bits |= 1 << bit
		}
	}
	size := bare.SizeVT()
	data = slices.Grow(binary.AppendUvarint(append(data, bits), uint64(size)), size)
	encodeInto(data[len(data):][:size], bare)
	return data[:len(data)+size]
}

// unpackMeters gives them keys that lie in data, and settings that they share.
func unpackMeters(data []byte, put *Put) error {
	const fixedBytes = 4 + 2*keyBytes
	var (
		steps    euiSteps
		settings []*api.Meter
		bits     []byte
	)
	put.Meters = spareMeters.take()
	flags, most := put.flags(), len(data)/fixedBytes
	room := make([]bool, len(flags)*most)
	for i, one := range flags {
		*one = room[i*most:][:0:most]
	}
	for len(data) > 0 {
		eui, fixed, ok := steps.cut(data, fixedBytes)
		if !ok {
			return errBadPacked
		}
		data = fixed[fixedBytes:]
		next, hasNext := cutUvarint(&data)
		number, hasNumber := cutUvarint(&data)
		if !hasNext || !hasNumber || number > uint64(len(settings)) {
			return errBadPacked
		}
		if number == uint64(len(settings)) {
			own, bare, err := cutSettings(&data)
			if err != nil {
				return err
			}
			bits, settings = append(bits, own), append(settings, bare)
		}
		m := extend(&put.Meters)
		overwrite(m, settings[number])
		m.DevEui, m.DevAddr, m.NextFcnt = eui, le.Uint32(fixed), uint32(next)
		m.NwkSKey, m.AppSKey = fixed[4:][:keyBytes:keyBytes], fixed[4+keyBytes:][:keyBytes:keyBytes]
		for bit, one := range flags {
			*one = append(*one, bits[number]>>bit&1 == 1)
		}
	}
	return nil
}

func cutSettings(data *[]byte) (bits byte, bare *api.Meter, _ error) {
	if len(*data) == 0 {
		return 0, nil, errBadPacked
	}
	bits, *data = (*data)[0], (*data)[1:]
	size, ok := cutUvarint(data)
	if !ok || size > uint64(len(*data)) {
		return 0, nil, errBadPacked
	}
	encoded := (*data)[:size]
	bare, *data = &api.Meter{}, (*data)[size:]
	return bits, bare, bare.UnmarshalVT(encoded)
}

func cutUvarint(data *[]byte) (value uint64, ok bool) {
	value, size := binary.Uvarint(*data)
	*data = (*data)[max(size, 0):]
	return value, size > 0
}

// unpack puts the packed list back into its operation.
func (c *Command) unpack() (err error) {
	switch op := c.Op.(type) {
	case *Command_List:
		op.List.DevEuis, err = unpackEUIs(c.Packed)
	case *Command_ReadIds:
		op.ReadIds.DevEuis, err = unpackEUIs(c.Packed)
	case *Command_Enrol:
		op.Enrol.Refs, err = unpackRefs(c.Packed)
	case *Command_CheckAlone:
		op.CheckAlone.Refs, err = unpackRefs(c.Packed)
	case *Command_Put:
		err = unpackMeters(c.Packed, op.Put)
	default:
		err = errBadPacked
	}
	return err
}

// spares are lists whose messages are used again, also those past their ends.
type spares[M any] struct{ pool sync.Pool }

var (
	spareRefs   spares[SessionRef]
	spareMeters spares[api.Meter]
)

func (s *spares[M]) take() []*M {
	if list, has := s.pool.Get().(*[]*M); has {
		return (*list)[:0]
	}
	return nil
}

func (s *spares[M]) give(list []*M) {
	if cap(list) > 0 {
		s.pool.Put(&list)
	}
}

// extend adds a message, which must be overwritten.
func extend[M any](list *[]*M) *M {
	if used := len(*list); used == cap(*list) {
		*list = slices.Grow(*list, max(used, 4))
		more := make([]M, cap(*list)-used)
		for i := range more {
			(*list)[:cap(*list)][used+i] = &more[i]
		}
	}
	*list = (*list)[:len(*list)+1]
	return (*list)[len(*list)-1]
}
