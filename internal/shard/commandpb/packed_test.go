package commandpb

import (
	"bytes"
	"math"
	"testing"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
)

func keyed(m *api.Meter) *api.Meter {
	m.NwkSKey, m.AppSKey = bytes.Repeat([]byte{byte(m.DevEui)}, keyBytes), bytes.Repeat([]byte{byte(m.DevAddr)}, keyBytes)
	return m
}

func putOf(meters ...*api.Meter) *Command {
	put := &Put{Meters: meters, OneIn: 12}
	for bit, flags := range put.flags() {
		for _, m := range meters {
			*flags = append(*flags, m.DevAddr>>bit&1 == 1)
		}
	}
	return &Command{Op: &Command_Put{Put: put}, UnixMs: 7}
}

func packable() []*Command {
	full := keyed(&api.Meter{DevEui: math.MaxUint64, DevAddr: 21, NextFcnt: math.MaxUint32, Type: new("water"), Pending: true, OtherFormats: []*api.UplinkFormat{{Fport: 2}}})
	gas := keyed(&api.Meter{DevEui: 1 << 63, DevAddr: 21, Type: new("gas")})
	return []*Command{
		putOf(full, full, gas, full, keyed(&api.Meter{DevAddr: 10}), gas),
		putOf(keyed(&api.Meter{DevEui: 2})),
		putOf(&api.Meter{DevEui: 2, NwkSKey: []byte{1}}),
		{Op: &Command_Enrol{Enrol: &SessionRefs{Refs: []*SessionRef{{DevEui: 9, ShortId: 1<<31 - 1, Pending: true}, {DevAddr: 3}}}}},
		{Op: &Command_CheckAlone{CheckAlone: &SessionRefs{Refs: []*SessionRef{{DevEui: 2}}}}, Ticket: &Ticket{Clocks: map[uint32]uint64{1: 2}}},
		{Op: &Command_Enrol{Enrol: &SessionRefs{}}},
		{Op: &Command_List{List: &Meters{DevEuis: []uint64{5, 4, math.MaxUint64, 0}, WithRemovals: true}}},
		{Op: &Command_ReadIds{ReadIds: &ReadIDs{DevEuis: []uint64{5}, Hashes: []uint32{6}}}},
		{Op: &Command_Describe{Describe: &SessionRefs{Refs: []*SessionRef{{DevEui: 3}}}}},
	}
}

func TestAPackedCommandIsBorrowedAsItWasWithNothingOfAnEarlierOne(t *testing.T) {
	for _, command := range packable() {
		want := proto.CloneOf(command)
		var got Command
		err := got.Borrow(Encode(command.Pack()))
		packed := got.Packed
		if got.Packed = nil; err != nil || !proto.Equal(&got, want) || !proto.Equal(command, want) {
			t.Errorf("got %v (%v) from %v, want %v", &got, err, command, want)
		}
		got.Packed = packed
		got.Return()
	}
}

func TestAPackedPutIsLittleMoreThanItsKeys(t *testing.T) {
	var meters []*api.Meter
	for i := range uint64(1000) {
		meters = append(meters, keyed(&api.Meter{DevEui: 0x70b3d57e00000000 + 12*i, NextFcnt: 9000, Type: new("water"), Fport: uint32(i % 3), ReadingBytes: 40}))
	}
	if size := putOf(meters...).Pack().SizeVT(); size > 41*len(meters) {
		t.Errorf("%d meters take %d bytes", len(meters), size)
	}
}

func FuzzBorrow(f *testing.F) {
	for _, command := range packable() {
		f.Add(Encode(command.Pack()))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Command
		defer first.Return()
		defer second.Return()
		if first.Borrow(data) != nil || len(first.Packed) == 0 {
			return
		}
		if err := second.Borrow(Encode(first.Pack())); err != nil || len(second.GetPut().GetMeters()) != len(first.GetPut().GetMeters()) {
			t.Errorf("%v is packed again as %v: %v", &first, &second, err)
		}
	})
}
