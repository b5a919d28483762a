package station

import (
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

func TestADamagedHeaderDoesNotHideAFrameOfTheFleetsLength(t *testing.T) {
	triage := Triage{Lengths: frame.Lengths{frame.DefaultReadingLen}, Prefixes: []Prefix{{0x26000000, 7}}}
	for _, at := range []int{0, 4} {
		data := onAir(t, frame.Plain, 0x26011f2a)
		data[at] ^= 0xf0
		if !triage.ours(&api.Report{Frame: data, Crc: api.RadioCRC_RADIO_CRC_BAD}) {
			t.Errorf("with byte %d damaged, it is not reported", at)
		}
		if triage.ours(&api.Report{Frame: data[:30], Crc: api.RadioCRC_RADIO_CRC_BAD}) || triage.ours(&api.Report{Frame: data, Crc: api.RadioCRC_RADIO_CRC_GOOD}) {
			t.Errorf("with byte %d changed, a foreign frame is reported", at)
		}
	}
}
