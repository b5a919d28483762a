package verify

import (
	"fernmoor.example/reweave/frame"
)

// ShortenMIC makes plain's checks look at only the low bits of the MIC, for frames
// with no payload. A failed trial keeps its price, so the buckets last as long.
func (b *Budget) ShortenMIC(bits int) {
	b.plain.matches = func(_ *frame.Layout, data []byte, s *frame.Session, fcnt uint32) bool {
		signed, _ := frame.AppendPHYPayload(nil, s, frame.Uplink{FCnt: fcnt, NoPort: true})
		return (signed[len(signed)-1]^data[len(data)-1])&(1<<bits-1) == 0
	}
}
