package explain

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

func TestHistoryIsCreditedOnlyWithWhatItHadRight(t *testing.T) {
	session, payload := frame.Session{Addr: 0x26000001, Profile: frame.Lean, Usual: frame.Header{Port: 1}}, bytes.Repeat([]byte{7}, 40)
	sent, _, err := frame.Default().Encode(nil, &session, frame.Uplink{Header: session.Usual, Payload: payload})
	if err != nil {
		t.Fatal(err)
	}
	heard, expected := slices.Clone(sent), slices.Clone(payload)
	for _, i := range []int{5, 6, 7, 8, 50} {
		heard[i] ^= 0xff
	}
	expected[3] ^= 1 // the reading begins at bit 25, so this lies in byte 6
	p := Delivered(frame.Lengths{40}, &api.Reading{
		Profile: api.Profile_PROFILE_LEAN, Recovered: true, Payload: payload, ExpectedPayload: expected, RebuiltFrame: sent,
		Receptions: []*api.Reception{{Report: &api.Report{Frame: heard}}},
	}, nil)
	if want := "AAAAA~*~~" + strings.Repeat("A", 41) + "*AAAA"; p.Origins != want {
		t.Errorf("the origins are %s, want %s", p.Origins, want)
	}
	if text := p.String(); !strings.Contains(text, "3 given by the meter's history, and 2 solved") || !strings.Contains(text, "History expected 07070706") {
		t.Error(text)
	}
}

func TestARepairedPlainFrameNamesItsHistoryAndItsMIC(t *testing.T) {
	session, payload := frame.Session{Addr: 0x26000001}, bytes.Repeat([]byte{7}, 6)
	sent, err := frame.AppendPHYPayload(nil, &session, frame.Uplink{Header: frame.Header{Port: 1}, FOpts: []byte{3, 7}, Payload: payload})
	if err != nil {
		t.Fatal(err)
	}
	heard, expected := slices.Clone(sent), slices.Clone(payload)
	for _, i := range []int{6, 11, 12} {
		heard[i] ^= 0xff
	}
	expected[1] ^= 1
	p := Delivered(frame.Lengths{40}, &api.Reading{
		Profile: api.Profile_PROFILE_PLAIN, Recovered: true, Payload: payload, ExpectedPayload: expected, RebuiltFrame: sent,
		Receptions: []*api.Reception{{Report: &api.Report{Frame: heard, Crc: api.RadioCRC_RADIO_CRC_BAD}}},
	}, nil)
	if want := "AAAAAA*AAAA~*AAAAAAAA"; p.Origins != want {
		t.Errorf("the origins are %s, want %s", p.Origins, want)
	}
	if text := p.String(); !strings.Contains(text, "The 32-bit MIC verified") || strings.Contains(text, "chunk") || strings.Contains(text, "checks") {
		t.Error(text)
	}
}
