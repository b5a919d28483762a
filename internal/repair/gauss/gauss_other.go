//go:build !amd64 || purego

package gauss

import "fernmoor.example/reweave/frame"

var widest = portable

func (width) reduce(c *Columns, pivots *Pivots, n int, wide bool) frame.Syndrome {
	return reducePortably(c, pivots, n, wide)
}
