package trellis

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
)

// Shown is what a damaged copy shows.
type Shown struct {
	Frame []byte
	Addr  frame.NwkAddr
	Plain bool
}

// MayJoin reports whether two copies seem to be of one transmission. Different meters' plain
// frames have much the same header, so of that only the address and the counter count, and only together.
func MayJoin(a, b Shown) bool {
	if !a.Plain || !b.Plain {
		return a.Plain == b.Plain && repair.WorthJoining(a.Frame, b.Frame)
	}
	return repair.Similar(a.Frame, b.Frame) || a.Addr == b.Addr && len(a.Frame) == len(b.Frame) && ShowsSameCounter(a.Frame, b.Frame)
}
