package shard

import (
	"bytes"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

func TestACorrectedConformantReadingLeavesOutItsTag(t *testing.T) {
	s, reading := frame.Session{Addr: 7, AppSKey: frame.Key{2}, Usual: frame.Header{Port: 2}}, bytes.Repeat([]byte{9}, 70)
	phy, _ := frame.AppendPHYPayload(nil, &s, frame.Uplink{FCnt: 5, Header: s.Usual, Payload: new(frame.TagKey).AppendPayload(nil, s.Usual, reading)})
	wrong := &api.Reading{Session: 1, DevAddr: 7, Fcnt: 5, Fport: new(uint32(2)), Profile: api.Profile_PROFILE_CONFORMANT, PhyPayload: phy, Payload: make([]byte, 70)}
	if got := (AppKeys{1: s.AppSKey}).Correct([]*api.Reading{wrong}).Readings; len(got) != 1 || !bytes.Equal(got[0].Payload, reading) {
		t.Errorf("got %v", got)
	}
}
