package verify

import (
	"math/bits"

	"fernmoor.example/reweave/frame"
)

// Heard is what one damaged copy shows of a plain frame's MIC.
type Heard struct {
	MIC    uint32 // with the first byte lowest
	CRC    uint16 // as it was received
	HasCRC bool
}

// NearMICs is a set of MICs that resemble those of some copies. A wrong body's MIC is uniform, so it is in the set
// at most once in 64 times, whatever the copies are. The refund's proof rests on that.
type NearMICs struct {
	heard []Heard
	// Each way of resembling a copy holds for at most one MIC in 2^agree.
	agree int
}

// NewNear returns the set for some copies.
func NewNear(heard []Heard) NearMICs {
	const oneIn = 64
	ways := 0
	for _, h := range heard {
		if ways += 3; h.HasCRC {
			ways++
		}
	}
	return NearMICs{heard, bits.Len(uint(oneIn*max(ways, 1) - 1))}
}

// farthest[n] is the largest distance within which lies at most one MIC in 2^n.
var farthest = func() (distance [33]int) {
	for n := range distance {
		for at, within := uint64(32), uint64(33); distance[n] < 32 && within <= 1<<(32-n); within += at {
			distance[n]++
			at = at * uint64(32-distance[n]) / uint64(distance[n]+1)
		}
	}
	return distance
}()

// Has reports whether a body's MIC is as some copy has it in its first bits, in its last, or in enough anywhere, or gives the end of its CRC.
func (n NearMICs) Has(body []byte, mic uint32) bool {
	for _, h := range n.heard {
		if wrong := h.MIC ^ mic; bits.TrailingZeros32(wrong) >= n.agree || bits.LeadingZeros32(wrong) >= n.agree || bits.OnesCount32(wrong) <= farthest[n.agree] {
			return true
		}
		var space [frame.MaxSize]byte
		if h.HasCRC && bits.LeadingZeros16(frame.RadioCRC(le.AppendUint32(append(space[:0], body...), mic))^h.CRC) >= n.agree {
			return true
		}
	}
	return false
}

// append gives different bytes for different sets.
func (n NearMICs) append(dst []byte) []byte {
	for _, h := range n.heard {
		if dst = le.AppendUint16(le.AppendUint32(dst, h.MIC), h.CRC); h.HasCRC {
			dst = append(dst, 1)
		} else {
			dst = append(dst, 0)
		}
	}
	return dst
}
