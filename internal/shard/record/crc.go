package record

import (
	"google.golang.org/protobuf/encoding/protowire"

	"fernmoor.example/reweave/api"
)

// ReceivedCRC returns the bits that the station's radio received as the frame's CRC, if it passes them on.
// They lie among the radio details, which every level stores and passes on whole.
func (r Report) ReceivedCRC() (crc uint16, found bool) { return api.ReceivedCRC(r.Radio()) }

// DropReceivedCRC cuts those bits out of a signed report, and leaves its other radio details byte for byte as they came.
// Only a field that would then come first, and so pass for a node's note of a shared agent, goes too.
func DropReceivedCRC(r *api.Report) {
	rest, kept := r.Radio, r.Radio[:0]
	for first := true; len(rest) > 0; first = false {
		number, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			size = len(rest)
		}
		if poses := !first && len(kept) == 0 && rest[0] == agentTag; number != api.RadioCRCField && !poses {
			kept = append(kept, rest[:size]...)
		}
		rest = rest[size:]
	}
	r.Radio = kept
}
