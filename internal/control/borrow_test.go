package control

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
)

func TestABorrowedCommandHasNothingOfAnEarlierOne(t *testing.T) {
	fields := (&Command{}).ProtoReflect().Descriptor().Fields()
	if fields.ByName("enrol").Number() != enrolField || fields.ByName("put").Number() != putField {
		t.Fatal("the fields' numbers are not the protocol's")
	}
	full := &api.Meter{DevEui: 1, NwkSKey: []byte{1}, Type: proto.String("water"), Pending: true, OtherFormats: []*api.UplinkFormat{{Fport: 2}}}
	for _, want := range []*Command{
		{Op: &Command_Put{Put: &Put{Meters: []*api.Meter{full, full}, KeepType: []bool{true, true}}}},
		{Op: &Command_Put{Put: &Put{Meters: []*api.Meter{{DevEui: 2}}}}},
		{Op: &Command_Enrol{Enrol: &SessionRefs{Refs: []*SessionRef{{DevEui: 1, Pending: true}, {DevAddr: 3}}}}},
		{Op: &Command_Enrol{Enrol: &SessionRefs{Refs: []*SessionRef{{DevEui: 2}}}}},
		{Op: &Command_Describe{Describe: &SessionRefs{Refs: []*SessionRef{{DevEui: 3}}}}},
	} {
		var got Command
		if err := got.Borrow(Encode(want)); err != nil || !proto.Equal(&got, want) {
			t.Errorf("got %v (%v), want %v", &got, err, want)
		}
		got.Return()
	}
}
