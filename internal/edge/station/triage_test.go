package station

import (
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/station/semtech"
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

func TestNoFrameOfTheFleetPassesForAStandardOne(t *testing.T) {
	triage := Triage{Lengths: frame.Lengths{frame.DefaultReadingLen}}
	passes := func(data []byte) bool {
		return triage.standard(&api.Report{Frame: data, Crc: api.RadioCRC_RADIO_CRC_ABSENT})
	}
	for _, length := range []int{8, 24, frame.DefaultReadingLen, 49} {
		for _, profile := range []frame.Profile{frame.Lean, frame.Spread, frame.Strong} {
			firsts := map[byte]bool{}
			for addr := range frame.DevAddr(4096) {
				session := &frame.Session{Addr: 0x26000000 + addr, Profile: profile}
				data, _, err := frame.FormatOf(length).Encode(nil, session, frame.Uplink{Payload: make([]byte, length)})
				if err != nil {
					t.Fatal(err)
				}
				firsts[data[0]] = true
				if passes(data) {
					t.Fatalf("the %v frame %x passes", profile, data)
				}
			}
			if !firsts[unconfirmedUp] || !firsts[proprietary] {
				t.Errorf("no %v frame of %d bytes began like a standard one", profile, length)
			}
		}
	}
	damaged := onAir(t, frame.Lean, 0x26011f2a)
	damaged[0] = proprietary
	if passes(damaged) {
		t.Error("a damaged frame passes as a proprietary one")
	}
	if !passes(damaged[:30]) || !passes(onAir(t, frame.Plain, 0x26011f2a)) {
		t.Error("a standard frame with no radio CRC does not pass")
	}
}

func TestADamagedHeaderDoesNotHideAFrameWithMACCommands(t *testing.T) {
	for fopts, want := range map[int]int{-1: 0, 0: 1, 3: 1, 15: 1, 16: 0} {
		r := &api.Report{Frame: make([]byte, 13+40+fopts), Crc: api.RadioCRC_RADIO_CRC_BAD}
		if got := (Triage{Lengths: frame.Lengths{40}}).Sort([]semtech.Uplink{{Report: r}}); len(got.Reports) != want {
			t.Errorf("with %d more bytes: %+v", fopts, got)
		}
	}
}
