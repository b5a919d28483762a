//go:build !amd64 || purego

package trellis

func weighValues(weights, chances *row, sights *[mostCopies]sight, needed float32) uint16 {
	return weighPortably(weights, chances, sights, needed)
}
