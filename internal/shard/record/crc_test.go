package record

import (
	"testing"

	"fernmoor.example/reweave/api"
)

func TestTheReceivedCRCIsStored(t *testing.T) {
	t.Parallel()
	details, _ := (&api.Radio{Chan: 3, Time: 1 << 50, Other: `"x":"\u0060"`}).MarshalVT()
	for _, radio := range [][]byte{nil, details} {
		r := &api.Report{Frame: []byte{0x40, 0x60, 1}, Crc: api.RadioCRC_RADIO_CRC_BAD, Radio: radio}
		if crc, found := Report(AppendReport(nil, r, 1, 2)).ReceivedCRC(); found {
			t.Errorf("a report with no CRC has %#x", crc)
		}
		for _, want := range []uint16{0, 0x7f, 0x80, 0xffff} {
			r.Radio = radio[:len(radio):len(radio)]
			r.AddReceivedCRC(want)
			got, found := Report(AppendReport(nil, r, 1, 2)).ReceivedCRC()
			if decoded := r.DecodeRadio().Crc; !found || got != want || decoded == nil || *decoded != uint32(want) {
				t.Errorf("%#x came back as %#x, %v", want, got, found)
			}
		}
	}
	tooLarge, _ := (&api.Radio{Crc: new(uint32(1 << 16))}).MarshalVT()
	for _, radio := range [][]byte{tooLarge, {0x60}, {0x60, 0x80}, {0x60, 1, 0xff}} {
		if crc, found := api.ReceivedCRC(radio); found {
			t.Errorf("%x has the CRC %#x", radio, crc)
		}
	}
}
