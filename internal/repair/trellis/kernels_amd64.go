//go:build !purego

package trellis

import "golang.org/x/sys/cpu"

// weighValues gives the same bits as weighPortably.
func weighValues(weights, chances *row, sights *[mostCopies]sight, needed float32) uint16 {
	if cpu.X86.HasAVX2 {
		return weigh256(weights, chances, sights, needed)
	}
	return weighPortably(weights, chances, sights, needed)
}

//go:noescape
func weigh256(weights, chances *row, sights *[mostCopies]sight, needed float32) uint16
