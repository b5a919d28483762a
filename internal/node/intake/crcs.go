package intake

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
)

// crcCheck learns from a station's clean frames whether the CRCs that it passes on are the radio's. Values in the wrong byte
// order, or left over from another frame, would mislead each search that its copies join. The cap on risk does not rest on them.
type crcCheck struct {
	right uint8 // the last clean frames, in a row
	clean uint8 // counts them, for sampling
}

const (
	// A value with its bytes swapped is right once in 256 times.
	trustAfter = 3
	checkOneIn = 8
)

// vet takes a damaged report's CRC away, and reports false, if it should not be used.
func (c *crcCheck) vet(r *api.Report) (kept bool) {
	if r.Crc == api.RadioCRC_RADIO_CRC_GOOD {
		if c.clean++; c.right >= trustAfter && c.clean%checkOneIn != 0 {
			return true
		}
	}
	crc, found := r.ReceivedCRC()
	if !found || r.Crc == api.RadioCRC_RADIO_CRC_ABSENT {
		return true
	}
	switch fits := crc == frame.RadioCRC(r.Frame); {
	case r.Crc == api.RadioCRC_RADIO_CRC_GOOD && fits:
		c.right = min(c.right+1, trustAfter)
	case r.Crc == api.RadioCRC_RADIO_CRC_GOOD:
		c.right = 0
	case fits || c.right < trustAfter: // a radio would have passed one that fits, so it was computed, and not received
		record.DropReceivedCRC(r)
		return false
	}
	return true
}

// CRCsDropped counts the damaged reports whose received CRC was not used.
func (in *Intake) CRCsDropped() uint64 { return in.crcsDropped.Load() }
