package intake

import (
	"math/bits"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
)

func TestAStationsCRCsAreUsedOnlyOnceItsCleanFramesBearThemOut(t *testing.T) {
	asReceived := func(sent, _ []byte) uint16 { return frame.RadioCRC(sent) }
	for name, c := range map[string]struct {
		value       func(sent, heard []byte) uint16
		cleanFrames int
		used        bool
	}{
		"as received":         {asReceived, trustAfter, true},
		"with too few frames": {asReceived, trustAfter - 1, false},
		"always zero":         {func(_, _ []byte) uint16 { return 0 }, 100, false},
		"swapped":             {func(sent, _ []byte) uint16 { return bits.ReverseBytes16(frame.RadioCRC(sent)) }, 100, false},
		"computed afresh":     {func(_, heard []byte) uint16 { return frame.RadioCRC(heard) }, 100, false},
		"zero after an update": {func(sent, _ []byte) uint16 {
			if sent[6] >= 50 {
				return 0
			}
			return frame.RadioCRC(sent)
		}, 50 + checkOneIn, false},
	} {
		r, stored := newRig(t, 1e9), record.Report(nil)
		r.cfg.Store = func(_ int, reports []byte, done func(Outcome)) {
			stored = record.Report(reports[:len(reports)-len(record.Dating{}.Append(nil))])
			done(Outcome{})
		}
		s := r.connect(1)
		for i := range c.cleanFrames + 1 {
			batch, sent := r.batch(1, 0), []byte{0x40, 1, 2, 3, 4, 0, byte(i), 0, 1, 9, 9, 9, 9, 9}
			report := batch.Reports[0]
			report.Frame, report.Crc = append([]byte(nil), sent...), api.RadioCRC_RADIO_CRC_GOOD
			if i == c.cleanFrames {
				report.Frame[9], report.Crc = 8, api.RadioCRC_RADIO_CRC_BAD
			}
			report.AddReceivedCRC(c.value(sent, report.Frame))
			r.offer(s, batch)
		}
		if _, used := stored.ReceivedCRC(); used != c.used || (r.CRCsDropped() == 0) != c.used || stored.CRC() != api.RadioCRC_RADIO_CRC_BAD {
			t.Errorf("%s: used is %t, and %d were dropped", name, used, r.CRCsDropped())
		}
	}
}
